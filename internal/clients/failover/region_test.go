package failover

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestTwoRelaysAreDialledAtOnceOnlyIfACrowdedRegionMayBeNext(t *testing.T) {
	for crowded, want := range map[bool]time.Duration{true: ms, false: hedge} {
		w := settled(20 * ms)
		w.tell(w.Active.Session, control.AppendJSON(nil, control.KindRoute, control.Route{Version: 1, Relays: relays[1:], Regional: true, Tight: crowded}))
		before := len(w.run(time.Second).dials)
		w.dead[relays[0]], w.dead[relays[1]], w.dead[relays[2]] = true, true, true
		dials := w.run(2 * time.Second).dials[before:]
		if got := dials[1].at.Sub(dials[0].at); got != want {
			t.Errorf("if it is crowded (%v), the second dial came after %v, not %v", crowded, got, want)
		}
		if w.Active.Relay != relays[3] {
			t.Errorf("it is on %s", w.Active.Relay)
		}
	}
}

func TestARelayThatARefusalNamesIsDialledNextWhereThereAreRegions(t *testing.T) {
	w := settled(20 * ms)
	w.tell(w.Active.Session, control.AppendJSON(nil, control.KindRoute, control.Route{Version: 1, Relays: []session.Address{relays[1], relays[2], "far", "e"}, Regional: true, Tight: true}))
	before := len(w.run(time.Second).dials)
	w.dead[relays[0]], w.dead[relays[1]], w.dead[relays[2]] = true, true, true
	w.refusals["far"] = session.Refusal{Reason: session.Busy, Relay: relays[3]}
	if dials := w.run(2 * time.Second).dials[before:]; dials[1].relay != "far" || dials[2].relay != relays[3] {
		t.Errorf("it dialled %v", dials)
	}
}
