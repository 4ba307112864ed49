package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// world is relays on one Bus that takes no time.
type world struct {
	now     units.Instant
	members []*member
	busDown bool
}

type member struct {
	*Node
	world *world
	load  Load
	dead  bool
	heard traffic

	subjects []string
}

func newWorld(names ...session.Address) *world {
	w := &world{now: units.Instant(time.Hour)}
	for _, name := range names {
		w.join(name)
	}
	w.run(time.Second)
	return w
}

func (w *world) join(name session.Address, seeds ...session.Address) *member {
	m := &member{world: w, load: Load{Address: name, Ready: true, Room: 10}}
	m.Node = Join(w.now, Config{Self: name, Seeds: seeds, Bus: m, Load: func() Load { return m.load }, Hearing: func() Hearing { return Hearing{} }})
	w.members = append(w.members, m)
	return m
}

func (m *member) Subscribe(subject string) { m.subjects = append(m.subjects, subject) }
func (m *member) Unsubscribe(string)       {}

func (m *member) Publish(subject string, message []byte) {
	for _, other := range m.world.members {
		if other != m && !other.dead && !m.world.busDown && slices.Contains(other.subjects, subject) {
			other.heard.messages++
			other.heard.bytes += len(message)
			other.Heard(m.world.now, message)
		}
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(gather) {
		for _, m := range w.members {
			if !m.dead {
				m.Advance(w.now)
			}
		}
	}
}

func (m *member) suspects() []session.Address {
	return addresses(m.list, func(p *peer) bool { return m.state(m.world.now, p) == Suspect })
}

func (m *member) Members() []session.Address {
	return addresses(m.all, func(p *peer) bool { return m.counts(m.world.now, p) })
}

func (m *member) finds(t *testing.T, camera string, want session.Address, when string) {
	t.Helper()
	if got, _ := m.Locate(camera); got.Relay != want {
		t.Errorf("%s, %s has %s at %q, want %q", when, m.self, camera, got.Relay, want)
	}
}

func TestARelayThatStartsKnowsEveryCameraBeforeItIsReady(t *testing.T) {
	w := newWorld("a", "b")
	w.members[1].Claim(w.now, Claim{Camera: "cam", Epoch: 1})
	w.run(3 * time.Second)
	for _, seeds := range [][]session.Address{nil, {"a", "b"}, {"a", "dead"}} {
		c := w.join(session.Address(fmt.Sprint("new", len(w.members))), seeds...)
		for !c.CaughtUp() {
			w.run(gather)
		}
		c.finds(t, "cam", "b", fmt.Sprint("with seeds ", seeds))
	}
}

func TestARelayStartsWithoutTheBus(t *testing.T) {
	w := newWorld("a")
	w.busDown = true
	b := w.join("b", "a")
	if w.run(giveUp + recall); !b.CaughtUp() || !b.Usable("a") {
		t.Errorf("caught up: %v; its seed is usable: %v", b.CaughtUp(), b.Usable("a"))
	}
}

func TestWhatWasMissedIsAskedForWhenTheBusReturns(t *testing.T) {
	w := newWorld("a", "b")
	w.busDown = true
	w.members[1].Claim(w.now, Claim{Camera: "cam"})
	w.run(2 * time.Second)
	w.busDown = false
	w.run(leastBeat + 5*gather)
	w.members[0].finds(t, "cam", "b", "a beat later")
}

func TestSilenceIsDeathOnlyWhileOthersAreHeard(t *testing.T) {
	w := newWorld("a", "b", "c")
	a := w.members[0]
	w.busDown = true
	w.run(time.Minute)
	if _, current := a.Room(w.now, "b"); !a.Usable("b") || current || !a.Isolated(w.now) {
		t.Errorf("with the Bus down, b is usable: %v, and its load current: %v", a.Usable("b"), current)
	}
	w.busDown, w.members[2].dead = false, true
	w.run(5 * time.Second)
	if usable, rest := a.Peers(); !slices.Equal(usable, []session.Address{"b"}) || !slices.Equal(rest, []session.Address{"c"}) {
		t.Errorf("with c dead, %v are usable and %v are not", usable, rest)
	}
}

func TestWhoseClaimHolds(t *testing.T) {
	w := newWorld("a", "b", "c")
	a, b, c := w.members[0], w.members[1], w.members[2]
	claim := func(m *member, claim Claim, want session.Address, when string) {
		t.Helper()
		claim.Camera = "cam"
		m.Claim(w.now, claim)
		w.run(10 * time.Second)
		a.finds(t, "cam", want, when)
	}
	claim(b, Claim{Epoch: 1}, "b", "at first")
	claim(c, Claim{Epoch: 2}, "c", "after a move that b has not noticed")
	claim(c, Claim{Epoch: 2, Dry: true}, "b", "when only the lower epoch flows, as after an encoder restarts")
	b.Disclaim("cam")
	c.Disclaim("cam")
	w.run(2 * time.Second)
	a.finds(t, "cam", "", "when nobody claims it")
}

// The new run begins again at the lowest epoch, and is claimed before the old one's claim is withdrawn.
func TestARestartedCameraIsNeverUnlocated(t *testing.T) {
	for phase := time.Duration(0); phase < rosterEvery*leastBeat; phase += 130 * time.Millisecond {
		w := newWorld("a", "b", "c")
		a, b, c := w.members[0], w.members[1], w.members[2]
		b.Claim(w.now, Claim{Camera: "cam", Epoch: 2})
		w.run(time.Second + phase)
		b.Disclaim("cam")
		c.Claim(w.now, Claim{Camera: "cam", Epoch: 1})
		for range 2 * leastBeat / gather {
			w.run(gather)
			if _, ok := a.Locate("cam"); !ok {
				t.Fatalf("restarted at %v, it is nowhere", phase)
			}
		}
		a.finds(t, "cam", "c", "two beats later")
	}
}

func TestALostClaimIsRepeatedSoon(t *testing.T) {
	w := newWorld("a", "b")
	w.busDown = true
	w.members[1].Claim(w.now, Claim{Camera: "cam"})
	w.run(5 * gather)
	w.busDown = false
	w.run(leastBeat / 2)
	w.members[0].finds(t, "cam", "b", "half a second later")
}

func TestACrowdIsNotSentToOneRelayBetweenBeats(t *testing.T) {
	w := newWorld("a", "b")
	a := w.members[0]
	for range 10 {
		a.Promise("b")
	}
	if room, _ := a.Room(w.now, "b"); room != 0 {
		t.Errorf("b has room for %d more, want 0", room)
	}
}

func FuzzHeard(f *testing.F) {
	f.Add([]byte(`{"address":"b","ready":true,"roster":true,"call":true,"claims":[{"camera":"cam","epoch":2,"door":"c"}]}`))
	f.Fuzz(func(t *testing.T, message []byte) {
		w := newWorld("a", "b")
		a := w.members[0]
		a.Heard(w.now, message)
		w.run(2 * time.Second)
		a.Catalogue(w.now, Statement{}).Page("", 10, func(string) bool { return true })
	})
}

func TestAPeerThatIsHeardAgainIsDoubtedUntilItsRosterComes(t *testing.T) {
	for _, isNew := range []bool{false, true} {
		w := newWorld("near", "far")
		own, far := w.members[0], w.members[1]
		w.busDown, far.load.Cameras = true, 1
		far.Claim(w.now, Claim{Camera: "cam", Epoch: 1})
		w.run(3 * time.Second)
		if w.join("other"); isNew {
			own = w.join("new")
		}
		w.busDown, far.dead = false, true // its route comes up last, so it misses the call
		w.run(1500 * time.Millisecond)
		far.dead, far.subjects, far.beats, far.next = false, nil, 1, announcement{}
		for range 10 * time.Second / gather {
			w.run(gather)
			if _, found := own.Locate("cam"); !found && own.State(w.now, "far") != Suspect && own.Current(w.now, "far") {
				t.Fatalf("new %v: it is trusted, though its camera is unknown", isNew)
			}
		}
		if own.finds(t, "cam", "far", "in the end"); len(own.suspects()) > 0 {
			t.Errorf("new %v: %v are still doubted", isNew, own.suspects())
		}
	}
}

func TestACameraThatRestartsAsItsRelayDiesIsFoundOnceThatIsGone(t *testing.T) {
	for phase := range rosterEvery {
		w := newWorld("own", "dying", "new")
		own, dying, next := w.members[0], w.members[1], w.members[2]
		dying.Claim(w.now, Claim{Camera: "cam", Epoch: 2})
		w.run(time.Duration(phase+1) * leastBeat)
		dying.dead = true
		next.Claim(w.now, Claim{Camera: "cam", Epoch: 1})
		for !own.find("dying").gone {
			w.run(gather)
		}
		own.finds(t, "cam", "new", "as soon as its old relay is gone")
	}
}
