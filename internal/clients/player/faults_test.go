package player_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const second = time.Second

// watching returns a world that has run for 5 s, and for most of that on the top layer.
func watching() *world {
	w := newWorld(3).run(second)
	w.layer = 2
	return w.run(4 * second)
}

func want[T comparable](t *testing.T, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

// activation returns the first Ping that would start a relay other than a, and what that relay was sent before it.
func (w *world) activation() (ping control.Ping, before []message) {
	for _, m := range w.sent {
		if ping, _ = control.ParsePing(m.body); m.to != w.a && m.kind == control.KindPing && ping.Epoch != control.Standby {
			break
		} else if m.to != w.a {
			before = append(before, m)
		}
	}
	return ping, before
}

func TestAPageJoinsItsFirstRelayAndKeepsOneStandbyOnTheNext(t *testing.T) {
	w := newWorld(3).run(20 * second)
	want(t, "two offers, and only the second insists", len(w.lines) == 2 && !w.lines[0].insist && w.lines[1].insist, true)
	want(t, "senders", w.senders(), "a")
	want(t, "standby", w.state.Standby, "b")
	want(t, "the standby, if told of c alone", newWorld(1).run(3*second).state.Standby, "a")
}

func TestAPageWhoseOnlyRelayIsDeadJoinsOneThatItLearnsOf(t *testing.T) {
	w := newWorld(1)
	w.c.dead = true
	w.run(second).Learn([]session.Address{"a", "b", "c"})
	want(t, "senders", w.run(2*second).senders(), "a")
}

func TestAPageGoesWhereItIsSentAndInsistsThere(t *testing.T) {
	w := newWorld(3)
	w.a.refusal, w.a.better = 421, "c"
	want(t, "relay", w.run(second).state.Relay, "c")
	want(t, "insists", w.lines[1].insist, true)
}

func TestABadTokenIsShownAndNotTriedAgain(t *testing.T) {
	w := newWorld(3)
	w.a.refusal, w.b.refusal, w.c.refusal = 401, 401, 401
	want(t, "refusal", w.run(10*second).state.Refusal, "No.")
	want(t, "offers, one to each relay", len(w.lines), 3)
}

func TestAClusterThatRefusesIsAskedCalmlyAndWatchedWhenItCanBe(t *testing.T) {
	w := newWorld(3)
	w.a.refusal, w.b.refusal, w.c.refusal = 503, 503, 503
	if offers := len(w.run(30 * second).lines); offers >= 70 {
		t.Errorf("%d offers", offers)
	}
	w.a.refusal, w.b.refusal, w.c.refusal = 0, 0, 0
	want(t, "video comes", len(w.run(2*second).frames) > 0, true)
}

func TestADeadRelayGivesWayToTheStandbyAndADeadStandbyToAThird(t *testing.T) {
	for senders, limit := range map[string]time.Duration{"ab": 1500 * ms, "ac": 2000 * ms} {
		w := watching()
		w.a.dead, w.b.dead = true, senders == "ac"
		want(t, "senders", w.run(10*second).senders(), senders)
		if w.longestGap() > limit {
			t.Errorf("%s: a gap of %v", senders, w.longestGap())
		}
	}
}

func TestAPageThatNeedsASeatNowDoesNotAskThatOneBeKeptForLater(t *testing.T) {
	w := watching()
	w.a.dead, w.b.dead = true, true
	want(t, "senders", w.run(3*second).senders(), "ac")
	want(t, "c is told of a", slices.ContainsFunc(w.sent, func(m message) bool { return m.to == w.c && bytes.Contains(m.body, []byte(`"partner":"a"`)) }), false)
}

func TestTheStandbyDoesNotStartWhileTheOldRelayMayStillSend(t *testing.T) {
	w := watching()
	w.Ended(w.now, w.state.Connection) // the relay does not know, and sends until its lease ends
	want(t, "senders", w.run(5*second).senders(), "ab")
}

func TestTheStandbyIsGivenTheBondOfARelayThatHasJustPledgedItAndNoOther(t *testing.T) {
	for unheardFor, named := range map[time.Duration]control.Bond{0: bond, 2 * second: 0} {
		w := watching()
		w.a.dead, w.linkDown = true, true
		w.run(unheardFor).linkDown = false
		ping, _ := w.run(3 * second).activation()
		want(t, "the bond after "+unheardFor.String(), ping.Bond, named)
	}
}

func TestAnOutageOfThePagesOwnLinkIsNotTakenForARelaysDeath(t *testing.T) {
	for _, outage := range []time.Duration{300 * ms, second, 2040 * ms, 6 * second} {
		w := watching()
		w.linkDown = true
		w.run(outage).linkDown = false
		want(t, "senders after "+outage.String(), w.run(5*second).senders(), "a")
		want(t, "video flows", w.now.Sub(w.frames[len(w.frames)-1].at) < 50*ms, true)
	}
}

func TestADeadStandbyIsReplacedAndThePictureDoesNotNotice(t *testing.T) {
	w := watching()
	w.b.dead = true
	want(t, "standby", w.run(4800*ms).state.Standby, "c")
	want(t, "longest gap", w.longestGap(), frameTime)
}

func TestARelayThatIsLeavingHandsOverWithNoGap(t *testing.T) {
	w := watching()
	w.a.leaving = true
	want(t, "senders", w.run(5*second).senders(), "ab")
	want(t, "longest gap", w.longestGap(), frameTime)
	want(t, "standby", w.state.Standby, "c")
}

func TestARelayThatHasLostTheCameraIsLeftForOneThatHasItAndOnlyThen(t *testing.T) {
	w := watching()
	w.a.adrift, w.b.adrift, w.c.adrift = true, true, true
	want(t, "relay", w.run(5*second).state.Relay, "a")
	w.c.adrift = false
	want(t, "senders, once the standby can find it on c", w.run(3*second).senders(), "ab")

	w = watching()
	w.a.adrift, w.b.adrift, w.c.adrift, w.noCascade = true, true, true, true
	want(t, "relay", w.run(5*second).state.Relay, "a")
	w.c.adrift = false
	want(t, "senders, where no other relay can reach c", w.run(3*second).senders(), "ac")

	w = watching()
	w.a.adrift, w.b.dead = true, true
	want(t, "senders, with no standby to look for it", w.run(3*second).senders(), "ac")
}

func TestARelayThatIsCutOffIsLeftOnceItsCameraHasGoneAndIsNoPlaceToStandBy(t *testing.T) {
	w := watching()
	w.a.cutOff = true
	want(t, "relay while it has the camera", w.run(second).state.Relay, "a")
	w.a.adrift, w.b.adrift = true, true
	want(t, "relay afterwards", w.run(400*ms).state.Relay, "b")
	w.b.adrift = false
	want(t, "standby", w.run(12*second).state.Standby, "c")
}

func TestTheLayerThatWasProvedIsCarriedToTheNextRelay(t *testing.T) {
	w := watching()
	w.layer = 1
	w.run(500 * ms).a.dead = true
	_, before := w.run(3 * second).activation()
	i := slices.IndexFunc(before, func(m message) bool { return m.kind == control.KindProof })
	want(t, "a proof of layer 1 comes before the activation", i >= 0 && bytes.Contains(before[i].body, []byte(`"layer":1`)), true)
}

func TestALayerThatWasNotProvedIsRefusedAfterABreakAndTheRelayIsTold(t *testing.T) {
	for _, tc := range []struct {
		name    string
		fault   func(*world)
		refused bool
	}{
		{"a failover", func(w *world) { w.a.dead = true }, true},
		{"a handover that skips a frame", func(w *world) { w.a.leaving, w.b.skips = true, true }, true},
		{"a handover that skips none", func(w *world) { w.a.leaving = true }, false},
	} {
		w := newWorld(3).run(5 * second)
		w.layer = 2 // and these relays never step down
		tc.fault(w.run(500 * ms))
		before := w.run(2 * second).decoded
		want(t, tc.name+": senders", w.senders(), "ab")
		want(t, tc.name+": nothing more is decoded", w.run(second).decoded == before, tc.refused)
		told := slices.ContainsFunc(w.sent, func(m message) bool {
			proof, err := control.ParseProof(m.body)
			return m.to == w.b && m.kind == control.KindProof && err == nil && proof.Refused
		})
		want(t, tc.name+": the relay is told", told, tc.refused)
	}
}

func TestAChangeOfCameraKeepsTheLayerThatWasProved(t *testing.T) {
	for pause, kept := range map[time.Duration]bool{0: true, 5 * second: false} {
		w := watching()
		w.Close()
		w.sent, w.now = nil, w.now.Add(pause)
		w.start()
		told := slices.ContainsFunc(w.run(second).sent, func(m message) bool {
			return m.kind == control.KindProof && bytes.Contains(m.body, []byte(`"layer":2`))
		})
		want(t, "it is claimed after a pause of "+pause.String(), told, kept)
	}
}
