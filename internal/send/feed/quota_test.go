package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/send/feed"
)

func TestAFeedProbesOnlyWhileItsRelayHasTheCPU(t *testing.T) {
	var quota probe.Quota
	r := newRig(t, link(10_000*kbps), func(c *feed.Config) { c.Trains = &quota })

	quota.Refill(0, false)
	if r.run(5 * second); r.Counts.Padding != 0 {
		t.Errorf("with no quota it sent %v of padding", r.Counts.Padding)
	}
	quota.Refill(1, false)
	if r.run(5 * second); r.Counts.Padding == 0 || !quota.Spent() {
		t.Errorf("with a quota of one cluster it sent %v of padding, and the quota is spent: %v", r.Counts.Padding, quota.Spent())
	}
}
