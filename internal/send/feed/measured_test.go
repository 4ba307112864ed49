package feed_test

import (
	"encoding/json"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/netem"
)

// statusReader keeps the last Status that a feed sends.
type statusReader struct {
	*rig
	into *control.Status
}

func (s statusReader) Send(_ session.ID, head, _ []byte) {
	if kind, body, _ := control.Parse(head); kind == control.KindStatus {
		json.Unmarshal(body, s.into)
	}
}

func TestOperatorsAreToldTheRoundTripOfALongerRoute(t *testing.T) {
	spec := link(8000 * kbps)
	spec.Routes = []netem.Route{{At: 10 * second, Delay: 220 * ms, ReverseDelay: 220 * ms}}
	r := newRig(t, spec)
	r.run(36 * second)
	var asked control.Status
	r.Out = statusReader{r, &asked}
	r.tell(control.AppendJSON(nil, control.KindStatus, control.Query{}))
	for whom, got := range map[string]float32{"operators": r.AsMeasured(r.Status()).RTTMs, "the viewer": asked.RTTMs} {
		if got < 440 || got > 480 {
			t.Errorf("a round trip of 440 ms is given to %s as %.0f", whom, got)
		}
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
