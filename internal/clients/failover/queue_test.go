package failover

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// crowded is a world with queues, in which a handshake is six round trips, each of them a step.
type crowded struct {
	*world
	up, down time.Duration
	reads    map[session.Address]time.Duration // how late a relay reads its Pings
	// takes says how long a dial's nth step takes, in place of a round trip.
	takes   func(n int) time.Duration
	stepped map[session.ID]units.Instant
	pings   int
}

const never = time.Hour

func newCrowded(role session.Role, seed uint64) *crowded {
	w := &crowded{world: newWorld(40 * ms), reads: map[session.Address]time.Duration{}, stepped: map[session.ID]units.Instant{}}
	w.Lines = New(session.Request{Role: role, Camera: "cam"}, relays, w, rand.New(rand.NewPCG(seed, 1)))
	return w
}

func calmCrowded(seed uint64) *crowded {
	w := newCrowded(session.Watch, seed)
	w.run(5 * time.Second)
	return w
}

// jammed has seen a queue on the way to the relays, which has just gone.
func jammed(t *testing.T, seed uint64) *crowded {
	w := calmCrowded(seed)
	w.up = 300 * ms
	if w.run(3 * time.Second); !w.Jammed(w.now) {
		t.Fatal("a queue of 300 ms is no jam")
	}
	w.up = 0
	w.run(time.Second)
	return w
}

func (w *crowded) Dial(relay session.Address, request session.Request) session.ID {
	w.dials = append(w.dials, dial{relay: relay, purpose: request.Purpose, at: w.now})
	id := session.ID(len(w.dials))
	var step func(n int)
	step = func(n int) {
		w.stepped[id] = w.now
		takes := w.rtt + w.up + w.down
		if n == 6 {
			w.Opened(w.now, id, session.Terms{WebSocket: true})
			return
		} else if w.takes != nil {
			takes = w.takes(n + 1)
		}
		w.reply(id, takes, func() { step(n + 1) })
	}
	step(0)
	return id
}

func (w *crowded) Stalled(id session.ID) time.Duration { return w.now.Sub(w.stepped[id]) }

func (w *crowded) Send(id session.ID, datagram, _ []byte) {
	if kind, body, _ := control.Parse(datagram); kind == control.KindPing {
		ping, _ := control.ParsePing(body)
		down := w.down
		w.pings++
		w.reply(id, w.rtt+w.up+down+w.reads[w.dials[id-1].relay], func() {
			w.tell(id, control.Pong{Sent: control.StampAt(w.now.Add(-down)), Echo: ping.Sent}.Append(nil))
		})
	}
}

func (w *crowded) kill(dead bool, which ...session.Address) {
	for _, relay := range which {
		w.dead[relay] = dead
	}
}

// lost closes all lines.
func (w *crowded) lost() *crowded {
	w.closeSpares(nil)
	w.Drop(w.Active)
	return w
}

func (w *crowded) stepsTake(each ...time.Duration) *crowded {
	w.takes = func(n int) time.Duration { return each[n-1] }
	return w
}

// until runs the world until something holds, and returns how long that took.
func (w *crowded) until(holds func() bool) time.Duration {
	began := w.now
	for !holds() && w.now.Sub(began) < time.Minute {
		w.run(ms)
	}
	return w.now.Sub(began)
}

func (w *crowded) open() (n int) {
	return len(slices.DeleteFunc(slices.Clone(w.dials), func(d dial) bool { return d.closed }))
}

func (w *crowded) hasActive() bool  { return w.Active != nil }
func (w *crowded) hasStandby() bool { return w.Standby() != nil }

func TestOnlyAViewersStandingQueueOnTheWayBackIsAJam(t *testing.T) {
	for _, tc := range []struct {
		rule string
		role session.Role
		do   func(w *crowded)
		want bool
	}{
		{"a queue on the way back", session.Watch, func(w *crowded) { w.up = 200 * ms }, true},
		{"a short one", session.Watch, func(w *crowded) { w.up = 100 * ms }, false},
		{"one on the video's way", session.Watch, func(w *crowded) { w.down = 300 * ms }, false},
		{"a publisher's", session.Publish, func(w *crowded) { w.up = 300 * ms }, false},
		{"one relay that reads late", session.Watch, func(w *crowded) { w.reads[relays[0]] = 200 * ms }, false},
		{"a pause", session.Watch, func(w *crowded) { w.heldTill = w.now.Add(time.Second) }, false},
		{"a queue after a long outage", session.Watch, func(w *crowded) {
			w.kill(true, relays...)
			w.run(time.Minute)
			w.kill(false, relays...)
			w.up = 200 * ms
		}, true},
	} {
		w := newCrowded(tc.role, 1)
		w.run(5 * time.Second)
		tc.do(w)
		if got := w.until(func() bool { return w.Jammed(w.now) }) < 3*time.Second; got != tc.want {
			t.Errorf("%s: a jam is %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestAViewerThatJoinsAJamNoticesIt(t *testing.T) {
	w := newCrowded(session.Watch, 1)
	w.up = 390 * ms
	if w.run(4 * time.Second); !w.Jammed(w.now) {
		t.Error("it took the queue for the length of its path")
	}
}

func TestAPathThatHasGrownLongerIsNoJamForEver(t *testing.T) {
	w := jammed(t, 1)
	w.up = 300 * ms
	if w.run(time.Minute); w.Jammed(w.now) {
		t.Error("it is still a jam after a minute")
	}
}

func TestAClientInAJamNeitherHurriesItsPingsNorDialsAroundTheQueue(t *testing.T) {
	w := jammed(t, 1)
	dials, pings := len(w.dials), w.pings
	for w.Doubt = true; w.up < 2*time.Second; w.up += 2 * ms {
		w.run(2 * ms)
	}
	if dials, pings = len(w.dials)-dials, w.pings-pings; dials > 0 || pings > 18 {
		t.Errorf("%d dials and %d Pings in the 2 s in which the queue grew", dials, pings)
	}
}

func TestAHandshakeThatGoesOnSlowlyIsLeftAloneToEnd(t *testing.T) {
	for _, queue := range []time.Duration{700 * ms, 1200 * ms, 1900 * ms} {
		w := newCrowded(session.Watch, 1)
		w.kill(true, relays...)
		w.run(10 * time.Second)
		w.kill(false, relays...)
		w.up = queue
		w.until(func() bool { return w.Jammed(w.now) })
		dials := len(w.dials)
		if w.open() != 1 {
			t.Errorf("behind %v, %d dials go on in a jam", queue, w.open())
		}
		if took := w.until(w.hasActive); took > 5*(queue+w.rtt)+ms || len(w.dials) > dials {
			t.Errorf("behind %v, the last four steps and a Ping took %v, and %d more dials", queue, took, len(w.dials)-dials)
		}
	}
}

func TestTheFirstDialToBeAnsweredAfterAnOutageEndsTheOthers(t *testing.T) {
	w := newCrowded(session.Watch, 1)
	w.kill(true, relays...)
	w.run(10 * time.Second)
	w.kill(false, relays...)
	dials := len(w.dials)
	w.until(func() bool { return len(w.dials) > dials })
	if w.run(w.rtt + probeEvery + ms); w.open() != 1 {
		t.Errorf("%d dials are open, and each will send its hello", w.open())
	}
}

func TestTheDialThatIsFurthestOnIsSpared(t *testing.T) {
	w := newCrowded(session.Watch, 1)
	w.kill(true, relays[1:]...)
	w.takes = func(n int) time.Duration {
		if len(w.dials) > 1 && n == 1 {
			return never
		} else if n == 2 {
			return 5 * time.Second
		}
		return w.rtt
	}
	if w.run(6 * time.Second); w.Active == nil {
		t.Error("it was given up for dials that had made no step")
	}
}

func TestDialsThatStickInAJamComeEverSlower(t *testing.T) {
	lasts := map[units.Instant]bool{}
	for seed := range uint64(10) {
		w := jammed(t, seed).lost().stepsTake(40*ms, never)
		dials := len(w.dials)
		if w.run(15 * time.Second); len(w.dials)-dials < 3 || len(w.dials)-dials > 5 {
			t.Errorf("seed %d: %d dials in 15 s, want 3 to 5", seed, len(w.dials)-dials)
		}
		lasts[w.dials[len(w.dials)-1].at] = true
	}
	if len(lasts) < 3 {
		t.Error("a crowd would dial in step")
	}
}

func TestASlowStepEarlyInARaceIsALostPacketUnlessThereIsAJam(t *testing.T) {
	w := calmCrowded(1).lost().stepsTake(40*ms, 500*ms, never)
	if w.run(700 * ms); w.Jammed(w.now) {
		t.Error("one lost packet is a jam")
	}
	w = jammed(t, 1).lost().stepsTake(40*ms, 3*time.Second, never)
	until := w.dialer.jam.until
	if w.run(3100 * ms); w.dialer.jam.until == until || w.open() != 1 {
		t.Errorf("in a jam it was no sign that the jam goes on, and %d dials are open", w.open())
	}
}

func TestInAJamTheFirstDialToBeAnsweredEndsThoseThatWereNot(t *testing.T) {
	w := jammed(t, 1).lost().stepsTake(time.Second, never)
	if w.run(1100 * ms); w.open() != 1 {
		t.Errorf("%d dials are open", w.open())
	}
	if due := w.Advance(w.now).Sub(w.now); due > probeEvery {
		t.Errorf("the next step would go unseen for %v", due)
	}
	if w.run(4 * time.Second); w.open() != 2 {
		t.Errorf("%d dials are open, want the stuck one and another, which may be to the only relay that is awake", w.open())
	}
}

func TestAPausedRelaysKernelDoesNotKeepEndingTheOtherDials(t *testing.T) {
	w := newCrowded(session.Watch, 1).stepsTake(40*ms, never)
	w.kill(true, relays[1:]...)
	for w.run(5 * time.Second); w.now < w.dials[0].at.Add(12*time.Second); w.run(10 * ms) {
		if w.open() < maxDials {
			t.Fatalf("only %d dials are open", w.open())
		}
	}
}

func TestAJamGoesOnWhileHalfItsQueueStands(t *testing.T) {
	w := jammed(t, 1)
	w.up = 130 * ms
	until := w.dialer.jam.until
	if w.run(2 * time.Second); w.dialer.jam.until == until {
		t.Error("the queue was no sign of it")
	}
}

func TestALineThatOpensIntoAQueueKeepsTheJam(t *testing.T) {
	w := newCrowded(session.Publish, 1) // which has only its dials and its round trip to go by
	w.kill(true, relays...)
	w.run(10 * time.Second)
	w.kill(false, relays...)
	w.stepsTake(40*ms, time.Second, 40*ms, 40*ms, 40*ms, 40*ms).up = 450 * ms
	w.until(w.hasActive)
	dials := len(w.dials)
	if w.run(5 * time.Second); !w.Jammed(w.now) || len(w.dials) > dials {
		t.Errorf("a jam is %v, and there were %d more dials", w.Jammed(w.now), len(w.dials)-dials)
	}
}

func TestAJamDoesNotHoldUpTheEndOfAnOutage(t *testing.T) {
	for outage := time.Second; outage < 25*time.Second; outage += 1700 * ms {
		w := jammed(t, 1)
		w.kill(true, relays...)
		w.lost().run(outage)
		w.kill(false, relays...)
		if took := w.until(w.hasActive); took > slowestHedge+8*w.rtt {
			t.Errorf("after an outage of %v, a line took %v", outage, took)
		}
	}
}

func TestAJamDoesNotHoldUpAFailoverWithoutAStandby(t *testing.T) {
	w := jammed(t, 1)
	w.Drop(w.Standby())
	w.kill(true, relays[:2]...)
	if took := w.until(func() bool { return w.moves > 0 }); took > 2*time.Second {
		t.Errorf("with two relays dead, the move took %v", took)
	}
}

func TestStandbysWaitForTheQueueToGoAndThenComeOneByOne(t *testing.T) {
	var waits []time.Duration
	for seed := range uint64(20) {
		w := jammed(t, seed)
		w.up = 300 * ms
		w.run(time.Second)
		w.Drop(w.Standby())
		dials := len(w.dials)
		if w.run(8 * time.Second); len(w.dials) > dials {
			t.Fatalf("seed %d: a standby was dialled into the queue", seed)
		}
		w.up = 0
		waits = append(waits, w.until(w.hasStandby))
	}
	if first, last := slices.Min(waits), slices.Max(waits); last-first < jamSpread/2 || last > jamSpread+2*time.Second {
		t.Errorf("twenty standbys came after %v to %v", first, last)
	}
}

func TestAQueueThatStaysDoesNotKeepTheStandbyAway(t *testing.T) {
	w := jammed(t, 1)
	for ; w.up < 800*ms; w.up += ms { // too long for a handshake in standbyTimeout
		w.run(5 * ms)
	}
	w.run(2 * time.Second)
	w.closeSpares(nil)
	if took := w.until(w.hasStandby); took > jamLasts+jamSpread+longestDial {
		t.Errorf("no standby for %v", took)
	}
}

func TestSessionsThatKeepFailingAreAJamWhereNoQueueShows(t *testing.T) {
	w := calmCrowded(1)
	for lost := 1; lost <= 3; lost++ {
		w.dials[w.Active.Session-1].closed = true
		w.Closed(w.now, w.Active.Session, session.Refusal{Reason: session.Ended})
		if w.run(2 * time.Second); w.Jammed(w.now) != (lost == 3) {
			t.Errorf("after %d WebSockets were reset, a jam is %v", lost, w.Jammed(w.now))
		}
	}
	for second, want := range map[time.Duration]bool{time.Second: true, never: false} { // a resent hello, or a paused relay
		w := calmCrowded(1).stepsTake(40*ms, second, never)
		w.Drop(w.Standby())
		if w.run(15 * time.Second); w.Jammed(w.now) != want {
			t.Errorf("standbys whose second step takes %v, and the third for ever: a jam is %v", second, !want)
		}
	}
}

// pauses has relays stop, whose kernels still answer a SYN.
type pauses struct {
	*crowded
	paused []session.Address
}

func (w pauses) Stalled(id session.ID) time.Duration {
	if d := w.dials[id-1]; slices.Contains(w.paused, d.relay) {
		if answered := d.at.Add(w.rtt + w.up); w.now >= answered {
			return w.now.Sub(answered)
		}
	}
	return w.crowded.Stalled(id)
}

func TestAnUploadDoesNotMakeEachPausedRelayCostSeconds(t *testing.T) {
	for _, queue := range []time.Duration{0, 200 * ms, 300 * ms} {
		for paused := 3; paused <= 4; paused++ {
			w := newCrowded(session.Watch, 1)
			w.Learn([]session.Address{"e"})
			w.dialer.shell = pauses{w, relays[2:paused]}
			w.run(5 * time.Second)
			w.up = 300 * ms
			w.run(3 * time.Second)
			w.up = queue
			w.run(time.Second)
			w.kill(true, relays[:paused]...)
			// Each relay that is asked in vain may cost three of the upload's round trips.
			trip := w.rtt + 300*ms
			within := time.Second + time.Duration(3*(paused-2))*trip + 7*(w.rtt+queue)
			if took := w.until(func() bool { return !w.dead[w.Active.Relay] }); took > within {
				t.Errorf("behind %v, with %d relays paused, it took %v to find another; want %v", queue, paused, took, within)
			}
		}
	}
}

// blind is a browser's shell.
type blind struct{ *crowded }

func (blind) StepsBlindly() {}

func TestALongRaceOfDialsThatAreTakenAndLeftWaitingSlowsDown(t *testing.T) {
	fleet := []session.Address{"a", "b", "c", "d", "e", "f", "g", "h"}
	for _, tc := range []struct {
		rule        string
		relays      []session.Address
		blind       bool
		least, most int // dials in a minute
	}{
		{"a fleet that is overloaded gets far fewer", fleet, false, 15, 40},
		{"three relays may only be paused", fleet[:3], false, 80, 90},
		{"a browser may only be in an outage", fleet, true, 80, 90},
	} {
		w := newCrowded(session.Watch, 1).stepsTake(40*ms, never)
		var shell session.Shell = w
		if tc.blind {
			shell = blind{w}
		}
		w.Lines = New(session.Request{Role: session.Watch, Camera: "cam"}, tc.relays, shell, rand.New(rand.NewPCG(1, 1)))
		if dials := len(w.run(time.Minute).dials); dials < tc.least || dials > tc.most {
			t.Errorf("%s: %d dials", tc.rule, dials)
		}
	}
}
