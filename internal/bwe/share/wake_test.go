package share

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
)

// outbox keeps the number of members in each tally.
type outbox struct {
	port
	members []int
}

func (o *outbox) Publish(_ string, message []byte) {
	var t tally
	testkit.Must(0, json.Unmarshal(message, &t))
	o.members = append(o.members, t.Members)
}

func TestARelayThatWakesTellsOnlyOfViewersWhoAreStillThere(t *testing.T) {
	for _, stayed := range []int{0, 1, 4} {
		w, said := newWorld(), &outbox{}
		g := NewGroup("here", true, 10*units.Mbps, "relay-0", said)
		w.groups = []*Group{g}
		viewers := w.join(4, &link{rate: 10 * units.Mbps})
		w.run(10 * time.Second)

		w.now, said.members = w.now.Add(20*time.Second), nil
		for _, v := range viewers { // their reports have waited in its socket
			w.decide(v)
		}
		g.Wake(w.now)
		testkit.Must(0, g.Heard([]byte(`{"relay": "relay-1", "members": 4}`)))
		w.viewers = viewers[:stayed]
		if w.run(round); len(said.members) == 0 {
			t.Errorf("with %d still there, it said nothing", stayed)
		}
		for _, n := range said.members {
			if n != stayed {
				t.Errorf("with %d still there, it told of %d", stayed, n)
			}
		}
	}
}
