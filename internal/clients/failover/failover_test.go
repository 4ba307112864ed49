package failover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const ms = time.Millisecond

// relays are in the camera's order.
var relays = placement.Order("cam", []session.Address{"a", "b", "c", "d"})

// world is a client, its link, and relays that answer offers and Pings. It is
// the client's shell, and an owner that takes any line that is Better.
type world struct {
	*Lines
	now      units.Instant
	rtt      time.Duration
	heldTill units.Instant // the link queues everything until then
	dead     map[session.Address]bool
	cutOff   map[session.Address]bool
	refusals map[session.Address]session.Refusal

	dials  []dial
	events []event
	moves  int
}

type dial struct {
	relay   session.Address
	insist  bool
	purpose session.Purpose
	at      units.Instant
	closed  bool
}

type event struct {
	at units.Instant
	do func()
}

func newWorld(rtt time.Duration) *world {
	w := &world{
		now: units.Instant(time.Hour), rtt: rtt, dead: map[session.Address]bool{}, cutOff: map[session.Address]bool{},
		refusals: map[session.Address]session.Refusal{},
	}
	w.Lines = New(session.Request{Camera: "cam"}, relays, w, rand.New(rand.NewPCG(1, 1)))
	return w
}

func settled(rtt time.Duration) *world { return newWorld(rtt).run(5 * time.Second) }

func (w *world) reply(id session.ID, after time.Duration, do func()) {
	if relay := w.dials[id-1].relay; !w.dead[relay] {
		w.events = append(w.events, event{max(w.now, w.heldTill).Add(after), func() {
			if !w.dials[id-1].closed {
				do()
			}
		}})
	}
}

func (w *world) Dial(relay session.Address, request session.Request) session.ID {
	w.dials = append(w.dials, dial{relay: relay, insist: request.Insist, purpose: request.Purpose, at: w.now})
	id := session.ID(len(w.dials))
	if why, ok := w.refusals[relay]; ok {
		w.reply(id, 3*w.rtt, func() { w.Closed(w.now, id, why) })
	} else {
		w.reply(id, 6*w.rtt, func() { w.Opened(w.now, id, session.Terms{}) })
	}
	return id
}

func (w *world) Stalled(id session.ID) time.Duration {
	d := w.dials[id-1]
	if w.dead[d.relay] || w.now < w.heldTill {
		return w.now.Sub(d.at)
	}
	return w.now.Sub(d.at) % w.rtt
}

func (w *world) Close(id session.ID) { w.dials[id-1].closed = true }

func (w *world) Send(id session.ID, datagram, _ []byte) {
	if kind, body, _ := control.Parse(datagram); kind == control.KindPing {
		ping, _ := control.ParsePing(body)
		w.reply(id, w.rtt, func() {
			w.tell(id, control.Pong{Sent: control.StampAt(w.now), Echo: ping.Sent, CutOff: w.cutOff[w.dials[id-1].relay]}.Append(nil))
		})
	}
}

func (w *world) tell(id session.ID, datagram []byte) {
	kind, body, _ := control.Parse(datagram)
	w.Receive(w.now, w.Line(id), kind, body)
}

func (w *world) run(d time.Duration) *world {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(ms) {
		due := slices.DeleteFunc(slices.Clone(w.events), func(e event) bool { return e.at > w.now })
		w.events = slices.DeleteFunc(w.events, func(e event) bool { return e.at <= w.now })
		for _, e := range due {
			e.do()
		}
		if w.Active != nil && w.Better(w.now) != nil {
			w.Shun(w.now, w.Active.Relay)
			w.Drop(w.Active)
			w.moves++
		}
		if l := w.Spare(func(l *Line) bool { return l.Fresh(w.now) }); w.Active == nil && l != nil {
			w.Activate(l)
		}
		w.Advance(w.now)
	}
	return w
}

func (w *world) has(t *testing.T, active, standby session.Address) {
	t.Helper()
	var got [2]session.Address
	for i, l := range []*Line{w.Active, w.Standby()} {
		if l != nil {
			got[i] = l.Relay
		}
	}
	if want := [2]session.Address{active, standby}; got != want {
		t.Errorf("active and standby are %q, want %q", got, want)
	}
}

func TestALongPathIsDialledOnceForEachLine(t *testing.T) {
	w := settled(200 * ms)
	w.has(t, relays[0], relays[1])
	if len(w.dials) != 2 || w.dials[0].insist || !w.dials[1].insist {
		t.Errorf("dials: %+v; want one that may be redirected, and one that insists", w.dials)
	}
}

func TestADeadFirstChoiceCostsOneHedge(t *testing.T) {
	w := newWorld(100 * ms)
	w.dead[relays[0]] = true
	w.run(hedge+7*w.rtt+10*ms).has(t, relays[1], "")
}

func TestAJoinFollowsOneRedirectOnly(t *testing.T) {
	w := newWorld(50 * ms)
	w.refusals[relays[0]] = session.Refusal{Reason: session.Elsewhere, Relay: "unheard-of"}
	w.run(600*ms).has(t, "unheard-of", "")
	if !w.dials[1].insist {
		t.Error("the second offer could be redirected again")
	}
}

func TestAJoinIsStillAJoinAfterARedirect(t *testing.T) {
	w := newWorld(20 * ms)
	w.refusals[relays[0]] = session.Refusal{Reason: session.Elsewhere, Relay: relays[1]}
	if w.run(4 * time.Second); w.dials[0].purpose != session.Join || w.dials[1].purpose != session.Join || w.dials[2].purpose != session.Standby {
		t.Errorf("dials: %+v; want two joins and then a standby", w.dials)
	}
}

func TestABadTokenIsNotTriedAgain(t *testing.T) {
	w := newWorld(50 * ms)
	for _, relay := range relays {
		w.refusals[relay] = session.Refusal{Reason: session.Denied}
	}
	w.run(10 * time.Second)
	eachOnce := slices.EqualFunc(w.dials, relays, func(d dial, relay session.Address) bool { return d.relay == relay })
	if !eachOnce || w.Refusal().Reason != session.Denied {
		t.Errorf("%d dials, and the refusal is %v", len(w.dials), w.Refusal())
	}
}

func TestAStandbyThatRejectsTheTokenIsSkipped(t *testing.T) {
	w := newWorld(50 * ms)
	w.refusals[relays[1]] = session.Refusal{Reason: session.Denied}
	w.run(4*time.Second).has(t, relays[0], relays[2])
}

func TestAStandbyIsReplacedOnceUsed(t *testing.T) {
	w := settled(100 * ms)
	w.dead[relays[0]] = true
	w.run(time.Second).has(t, relays[1], "")
	w.run(3*time.Second).has(t, relays[1], relays[2])
}

func TestADeadStandbyIsReplacedWithoutAMove(t *testing.T) {
	w := settled(100 * ms)
	w.dead[relays[1]] = true
	w.run(6*time.Second).has(t, relays[0], relays[2])
}

func TestWithBothDeadAThirdIsFound(t *testing.T) {
	w := settled(100 * ms)
	w.dead[relays[0]], w.dead[relays[1]] = true, true
	if w.run(1800 * ms); w.Active == nil || w.Active.Relay != relays[2] {
		t.Errorf("active is %+v, want %s", w.Active, relays[2])
	}
}

func TestOfRelaysThatHaveAllFailedTheLatestIsDialledLast(t *testing.T) {
	w := newWorld(40 * ms)
	for _, i := range []int{2, 3, 1, 0} {
		w.now = w.now.Add(ms)
		w.Shun(w.now, relays[i])
	}
	if got := w.run(ms).dials[0].relay; got != relays[2] {
		t.Errorf("dialled %s first, want %s", got, relays[2])
	}
}

func TestTheClientsOwnOutageIsNotARelaysDeath(t *testing.T) {
	for gap := 100 * ms; gap < 8*time.Second; gap = gap * 3 / 2 {
		w := settled(80 * ms)
		w.heldTill = w.now.Add(gap)
		if w.run(gap + 5*time.Second); w.moves != 0 {
			t.Errorf("moved after a gap of %v", gap)
		}
		w.has(t, relays[0], relays[1])
	}
}

func TestTheStandbyFollowsTheCamera(t *testing.T) {
	w := settled(100 * ms)
	w.tell(w.Active.Session, control.AppendJSON(nil, control.KindRoute, control.Route{Version: 1, Relays: relays[3:]}))
	for range 300 {
		if w.run(10 * ms); w.Standby() == nil {
			t.Fatal("the old standby was closed before the new one answered")
		}
	}
	w.has(t, relays[0], relays[3])
	if !w.dials[1].closed {
		t.Error("the old standby is still open")
	}
}

func TestAStandbyThatIsCutOffIsReplaced(t *testing.T) {
	w := settled(100 * ms)
	w.cutOff[relays[1]] = true
	w.run(4*time.Second).has(t, relays[0], relays[2])
}

// It says that it is cut off because the others have stopped, which the active line's Pings have yet to show.
func TestAStandbyOnTheLastRelayLeftIsKept(t *testing.T) {
	for after := time.Duration(0); after < standbyEvery; after += 20 * ms {
		w := settled(200 * ms)
		w.run(after)
		w.dead[relays[0]] = true
		w.run(w.rtt) // for answers that are on their way
		w.cutOff[relays[1]] = true
		if w.run(time.Second); w.dials[1].closed {
			t.Errorf("with the others stopped after %v, it was closed", after)
		}
	}
}

func TestARelayThatIsCutOffIsLeftOnlyForOneThatIsNot(t *testing.T) {
	w := settled(50 * ms)
	w.cutOff[relays[0]], w.cutOff[relays[1]] = true, true
	w.tell(w.Active.Session, control.AppendJSON(nil, control.KindRoute, control.Route{Version: 1, CutOff: true}))
	if l := w.run(200 * ms).Refuge(w.now); l != nil {
		t.Errorf("%s is a refuge, though it is cut off too", l.Relay)
	}
	if l := w.run(400 * ms).Refuge(w.now); l == nil || l.Relay != relays[2] {
		t.Errorf("the refuge is %+v, want %s", l, relays[2])
	}
}

// A relay whose peers are all down takes itself for cut off. The first of them to come back ends that.
func TestARelayThatHasJustComeBackIsNotYetARefuge(t *testing.T) {
	w := settled(50 * ms)
	for _, relay := range relays[1:] {
		w.dead[relay] = true
	}
	w.tell(w.Active.Session, control.AppendJSON(nil, control.KindRoute, control.Route{Version: 1, CutOff: true}))
	w.run(10 * time.Second)
	w.dead[relays[1]] = false
	for end := w.now.Add(time.Minute); w.Spare(func(l *Line) bool { return l.Fresh(w.now) }) == nil; w.run(ms) {
		if w.now > end {
			t.Fatal("it was not dialled again")
		}
	}
	if w.Refuge(w.now) != nil {
		t.Error("it is a refuge at its first answer")
	}
	w.Doubt = true
	if w.run(allLate).Refuge(w.now) == nil {
		t.Error("it is no refuge, though the active relay has had time to hear from it")
	}
}
