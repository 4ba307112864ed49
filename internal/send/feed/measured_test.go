package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/netem"
)

func TestOperatorsAreToldTheRoundTripOfALongerRoute(t *testing.T) {
	spec := link(8000 * kbps)
	spec.Routes = []netem.Route{{At: 10 * second, Delay: 220 * ms, ReverseDelay: 220 * ms}}
	r := newRig(t, spec)
	r.run(36 * second)
	if got := r.AsMeasured(r.Status()).RTTMs; got < 440 || got > 480 {
		t.Errorf("a round trip of 440 ms is given as %.0f", got)
	}
}

func TestNoCapacityIsToldThatIsLessThanWhatArrives(t *testing.T) {
	layer := middle
	r := newRig(t, link(8000*kbps), fixed(&layer))
	r.run(5 * second)
	stale := r.Status()
	stale.Capacity = 241 * kbps
	if got := r.AsMeasured(stale).Capacity; got < 1000*kbps {
		t.Errorf("a link that carries the middle layer is said to have %v", got)
	}
}
