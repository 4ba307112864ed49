package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAPlayerWithoutTransportWideFeedbackClimbs(t *testing.T) {
	if testkit.KnownBug(t, `it is not on the top layer`) {
		return
	}
	r := newRig(t, link(8000*kbps), withoutTransportCC)
	r.run(30 * second)
	if got := r.watch(20 * second); !got.steadyOn(top) {
		t.Errorf("it is not on the top layer: saw %+v", got)
	}
}
