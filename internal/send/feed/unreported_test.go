package feed_test

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/netem"
)

func TestAPlayerWithoutTransportWideFeedbackClimbs(t *testing.T) {
	r := newRig(t, link(8000*kbps), withoutTransportCC)
	r.reportsEvery = second
	r.run(30 * second)
	if got := r.watch(20 * second); !got.steadyOn(top) {
		t.Errorf("it is not on the top layer: saw %+v", got)
	}
}

func TestSuchAPlayerClimbsInTimeThoughItReportsSeldom(t *testing.T) {
	if testkit.KnownBug(t, `not on the top layer after 30 s: saw \{layers:\[[01 ]+\] frozen:0`) {
		return
	}
	r := newRig(t, link(8000*kbps), withoutTransportCC)
	r.reportsEvery = 5 * second
	r.run(30 * second)
	if got := r.watch(5 * second); !got.steadyOn(top) {
		t.Errorf("it is not on the top layer after 30 s: saw %+v", got)
	}
}

func TestSuchAPlayerTakesNoMoreThanItsLinkCarries(t *testing.T) {
	for _, queue := range []time.Duration{30 * ms, second} {
		for capacity, want := range map[units.Bitrate]media.Layer{400 * kbps: media.Base, 1350 * kbps: media.Base, 2000 * kbps: middle, 3800 * kbps: middle, 4500 * kbps: top} {
			spec := link(capacity)
			spec.Queue.Size = queue
			r := newRig(t, spec, withoutTransportCC)
			r.reportsEvery = second
			got := r.watch(time.Minute)
			if !slices.Equal(got.layers, []media.Layer{media.Base, middle, top}[:want+1]) || got.frozen > media.Deadline {
				t.Errorf("on %v, with a queue of %v, it saw %+v", capacity, queue, got)
			}
		}
	}
}

func TestSuchAPlayerFollowsItsLinkDownAndUp(t *testing.T) {
	for _, options := range [][]option{{withoutTransportCC}, {withoutTransportCC, withoutRTX}, nil} {
		r := newRig(t, link(8000*kbps, netem.Step{At: 40 * second, Capacity: 700 * kbps}, netem.Step{At: 55 * second, Capacity: 8000 * kbps}), options...)
		r.reportsEvery, r.framesAreGivenUp = second, true
		r.forge = func([]byte) [][]byte { return nil } // it may have agreed to feedback, and yet send none
		r.run(34 * second)
		before := r.watch(5 * second)
		r.run(6 * second)
		low := r.watch(9 * second)
		r.run(2 * time.Minute)
		if after := r.watch(5 * second); !before.steadyOn(top) || !low.steadyOn(media.Base) || !after.steadyOn(top) {
			t.Errorf("with %d options it saw %+v, then %+v, and then %+v", len(options), before, low, after)
		}
	}
}
