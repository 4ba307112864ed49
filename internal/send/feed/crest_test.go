package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestOnlyADownloadThatJustMakesFramesLateIsSentABurst(t *testing.T) {
	const now, ms = units.Instant(time.Hour), time.Millisecond
	for _, tc := range []struct {
		rule  string
		spare time.Duration
		amend func(*Feed)
		want  units.Bytes
	}{
		{"a frame is a little late", -10 * ms, func(*Feed) {}, units.Mbps.In(nudgeLasts)},
		{"it is on time", 10 * ms, func(*Feed) {}, 0},
		{"it is far too late", -200 * ms, func(*Feed) {}, 0},
		{"the queue is no download's", -10 * ms, func(f *Feed) { f.plan.decision.Elastic = false }, 0},
		{"distance makes it late", -10 * ms, func(f *Feed) { f.link.Gauge.Queue = 20 * ms }, 0},
		{"the last burst has yet to act", -10 * ms, func(f *Feed) { f.track.crest.nudged = now.Add(-time.Second) }, 0},
	} {
		f := withPolicy(measured{})
		f.plan.decision.Elastic, f.link.Gauge.Queue = true, 250*ms
		tc.amend(f)
		if f.track.noteCrest(now, tc.spare); f.track.crest.owed != tc.want {
			t.Errorf("%s: the burst is %v, want %v", tc.rule, f.track.crest.owed, tc.want)
		}
	}
}
