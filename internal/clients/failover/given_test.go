package failover

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// The relays that a client is given are the stable names. Those that it learns may all be replaced.
func TestTheRelaysGivenAtTheStartAreNeverForgotten(t *testing.T) {
	w := settled(40 * ms)
	for version := range 10 { // as when it hops among the cameras of a large cluster
		route := control.Route{Version: uint32(version + 1)}
		for i := range 3 {
			relay := session.Address(fmt.Sprint("learnt-", 3*version+i))
			route.Relays = append(route.Relays, relay)
		}
		w.tell(w.Active.Session, control.AppendJSON(nil, control.KindRoute, route))
		w.run(3 * time.Second)
	}
	for i := range 30 {
		w.dead[session.Address(fmt.Sprint("learnt-", i))] = true
	}
	w.dead[w.Active.Relay] = true
	before := len(w.dials)
	if w.run(2 * time.Minute); w.dead[w.Active.Relay] {
		t.Errorf("three of the four relays that it was given are well, and none was among its %d dials", len(w.dials)-before)
	}
}

func TestOneRelayWithTheWrongKeyDoesNotEndAClientThatIsBetweenRelays(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		deny    []session.Address
		givesUp bool
	}{
		{"one that never took the token", relays[2:3], false},
		{"two such", relays[2:], true},
		{"one that did", relays[:1], true},
	} {
		w := settled(50 * ms)
		w.Drop(w.Standby())
		w.Drop(w.Active)
		for _, relay := range relays {
			w.dead[relay] = true
		}
		for _, relay := range tc.deny {
			w.dead[relay], w.refusals[relay] = false, session.Refusal{Reason: session.Denied}
		}
		w.run(3 * time.Second)
		w.dead[relays[1]] = false
		w.dialer.cancel() // what was sent to the dead is lost
		gaveUp := w.Refusal().Reason == session.Denied
		if w.run(5 * time.Second); gaveUp != tc.givesUp || (w.Active == nil) != tc.givesUp {
			t.Errorf("%s: it gave up: %v, and is on %+v", tc.rule, gaveUp, w.Active)
		}
	}
}

func TestAJoinThatIsSentToARelayWithTheWrongKeyGoesElsewhere(t *testing.T) {
	w := newWorld(50 * ms)
	first, wrong := w.dialer.order[0].relay, w.dialer.order[3].relay
	w.refusals[first], w.refusals[wrong] = session.Refusal{Reason: session.Elsewhere, Relay: wrong}, session.Refusal{Reason: session.Denied}
	if w.run(3 * time.Second); w.Active == nil {
		t.Errorf("it gave up, though the relay that sent it there took its token: %+v", w.Refusal())
	}
}

func TestABadTokenEndsAJoinThoughAGivenRelayIsDead(t *testing.T) {
	w := newWorld(50 * ms)
	for _, relay := range relays {
		w.refusals[relay] = session.Refusal{Reason: session.Denied}
	}
	w.dead[relays[1]] = true
	if w.run(denialPatience + 2*time.Second); w.Refusal().Reason != session.Denied {
		t.Errorf("it goes on: %+v", w.Refusal())
	}
}

// It is refused just as a bad token is.
func TestAJoinOutlivesOneGivenRelayWithTheWrongKey(t *testing.T) {
	w := newWorld(50 * ms)
	w.refusals[w.dialer.order[0].relay] = session.Refusal{Reason: session.Denied}
	if w.run(3 * time.Second); w.Active == nil {
		t.Errorf("it gave up, though it was given other relays: %+v", w.Refusal())
	}
}

func TestAHopForgetsWhyAnEarlierOfferFailed(t *testing.T) {
	w := newWorld(50 * ms)
	for _, c := range w.dialer.order {
		w.refusals[c.relay] = session.Refusal{Reason: session.Unreachable}
	}
	if w.run(time.Second); w.Refusal() == nil {
		t.Fatal("no offer failed")
	}
	if w.Retarget("mast"); w.Refusal() != nil {
		t.Errorf("before any offer for the new camera, it says %+v", w.Refusal())
	}
}
