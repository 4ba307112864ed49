package denylist

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// world runs replicas in virtual time. One that is down is nil.
type world struct {
	now        units.Instant
	names      []session.Address
	up         map[session.Address]*Replica
	cut        func(from, to session.Address) bool
	retired    []session.Address
	carried    int // entries
	incomplete bool
	exchanges  int
}

func newWorld(names ...session.Address) *world {
	return &world{names: names, up: map[session.Address]*Replica{}, cut: func(_, _ session.Address) bool { return false }}
}

func key(id string) revocation.Entry { return revocation.Entry{Kind: revocation.StreamKey, ID: id} }

var (
	empty   = State{List: revocation.Of()}
	old     = State{List: revocation.Of(), Founded: true}
	current = State{List: revocation.Of(key("k")), Founded: true}
)

func (w *world) start(name session.Address, disk State) { w.up[name] = New(w.now, name, disk) }

func (w *world) run(d time.Duration, each func()) {
	for end := w.now.Add(d); w.now < end; w.now = w.now.Add(250 * time.Millisecond) {
		for i, name := range w.names {
			r := w.up[name]
			if r == nil {
				continue
			}
			r.SetMembers(Members{All: slices.Delete(slices.Clone(w.names), i, i+1), Retired: w.retired, Complete: !w.incomplete})
			due := r.Advance(w.now)
			if each != nil {
				each()
			}
			for _, to := range due {
				if w.exchanges++; w.up[to] == nil || w.cut(name, to) {
					r.Failed(to)
				} else {
					w.exchange(r, to)
				}
			}
		}
	}
}

func (w *world) exchange(r *Replica, to session.Address) {
	answer := w.up[to].Asked(r.Summary())
	if answer.Digest != r.Summary().Digest {
		answer = w.up[to].Asked(r.Fetch())
		w.carried += answer.List.Len()
	}
	if rest, lacks := r.Answered(to, answer); lacks {
		w.carried += rest.List.Len()
		w.up[to].Asked(rest)
	}
}

// awaits runs a world in which the first relay must admit nobody until the last is back with a revocation, and then must.
func (w *world) awaits(t *testing.T) {
	t.Helper()
	first := w.up[w.names[0]]
	if w.run(time.Minute, nil); first.CaughtUp() {
		t.Error("it admits clients, and lacks the revocation")
	}
	w.start(w.names[len(w.names)-1], current)
	if w.run(2*time.Second, nil); !first.CaughtUp() || !first.State().List.RevokesStreamKey("k") {
		t.Errorf("with all there, caught up is %v, with %v", first.CaughtUp(), first.State().List.Entries())
	}
}

// An old disk may be a snapshot, which nothing tells from the relay's own.
func TestBackupsOfMostRelaysUndoNothingThatOneWhichHadSaidGoodbyeKnows(t *testing.T) {
	for _, disks := range [][]State{{old, old}, {old, empty}, {empty, old}, {empty, empty}} {
		w := newWorld("a", "b", "c")
		w.retired = w.names[2:]
		w.start("a", disks[0])
		w.start("b", disks[1])
		w.awaits(t)
	}
}

func TestOneThatSaidGoodbyeIsAwaitedUntilAPeerHasTheOperatorsWord(t *testing.T) {
	w := newWorld("a", "b", "c")
	w.retired = w.names
	w.start("a", old)
	w.start("b", current)
	if w.run(time.Minute, nil); w.up["a"].CaughtUp() || w.up["b"].CaughtUp() {
		t.Error("two of three have started")
	}
	w.up["b"].Start()
	if w.run(2*time.Second, nil); !w.up["a"].CaughtUp() || !w.up["a"].State().List.RevokesStreamKey("k") {
		t.Error("it waits, beside one that has caught up")
	}
}

func TestARelayThatKnowsOfNoOtherStartsOnlyIfItHasBefore(t *testing.T) {
	for _, disk := range []State{empty, old} {
		r := New(0, "a", disk)
		r.SetMembers(Members{All: []session.Address{"alias"}, Complete: true})
		r.Answered("alias", r.Summary())
		if r.Advance(units.Instant(Listen)); r.CaughtUp() != disk.Founded {
			t.Errorf("founded: %v, and caught up: %v", disk.Founded, r.CaughtUp())
		}
	}
}

func TestADiskFromBeforeThereWerePeersIsNotEnoughWhileTheBusLeadsToSome(t *testing.T) {
	for _, busAnswers := range []bool{false, true} {
		r := New(0, "a", old)
		r.SetMembers(Members{Expected: true, Complete: busAnswers})
		if r.Advance(units.Instant(time.Hour)); r.CaughtUp() != busAnswers {
			t.Errorf("the bus answers: %v, and caught up: %v", busAnswers, r.CaughtUp())
		}
	}
}

func TestARemovalThatAnOldDiskMayHaveExcusesNoRelayThatTheSettingsName(t *testing.T) {
	for _, others := range [][]session.Address{nil, {"b"}} {
		r := New(0, "a", old)
		r.SetMembers(Members{All: others, Removed: []session.Address{"gone"}, Complete: true})
		r.Failed("gone")
		r.Answered("b", Message{Relay: "b", Digest: old.List.Digest()})
		if r.Advance(units.Instant(time.Hour)); r.CaughtUp() {
			t.Errorf("beside %v, it has started", others)
		}
		r.SetMembers(Members{All: others, Complete: true})
		if r.Advance(units.Instant(time.Hour)); !r.CaughtUp() {
			t.Errorf("beside %v, it waits for one that is removed and no longer named", others)
		}
	}
}

func TestARelayKnowsWhenItMayLackARevocation(t *testing.T) {
	w := fleet(3)
	r := w.up[w.names[0]]
	if !r.InTouch() {
		t.Error("it doubts, with all there")
	}
	w.up[w.names[2]] = nil
	if w.run(3*time.Second, nil); r.InTouch() {
		t.Error("it is sure, with one silent")
	}
	w.retired = w.names[2:]
	if w.run(time.Second, nil); !r.InTouch() {
		t.Error("it doubts, though that one said goodbye")
	}
}

func TestAnEdgesLostDiskUndoesNothingThatWasRevokedThereWithNoLink(t *testing.T) {
	for _, disk := range []State{empty, old} {
		w := newWorld("a", "b")
		w.start("a", disk)
		w.up["a"].Follow(empty.List)
		w.awaits(t)
	}
	r := New(0, "a", empty)
	r.Follow(empty.List)
	if r.Advance(units.Instant(time.Hour)); r.CaughtUp() {
		t.Error("it starts by the cluster's list, though the lost disk may have been all that named its partner")
	}
}

func TestALongListCrossesOnceAndThenOnlyWhereItDiffers(t *testing.T) {
	var entries []revocation.Entry
	for i := range 2000 {
		entries = append(entries, key(fmt.Sprint(i)))
	}
	for kept, most := range map[int]int{0: 2000, 1999: 100} {
		w := newWorld("a", "b", "c", "d")
		for _, name := range w.names {
			w.start(name, State{List: revocation.Of(entries...)})
		}
		w.run(time.Second, nil)
		w.start("a", State{List: revocation.Of(entries[:kept]...)})
		if w.run(3*time.Second, nil); w.up["a"].State().List.Len() != 2000 || w.carried > most {
			t.Errorf("with %d kept, %d entries were sent", kept, w.carried)
		}
	}
}

func TestWhenARelayThatHasStartedAdmitsClients(t *testing.T) {
	const never = time.Hour
	for _, tc := range []struct {
		rule       string
		disks      []State // a's, b's and c's; the rest are down
		incomplete bool
		after      time.Duration
		knows      bool
	}{
		{"a new cluster starts by itself", []State{empty, empty, empty}, false, 0, false},
		{"but not while a member is silent, which may know more", []State{empty, empty}, false, never, false},
		{"nor while it may have more members", []State{empty, empty, empty}, true, never, false},
		{"an empty relay that nobody answers waits", []State{empty}, false, never, false},
		{"having been told of one revocation does not make it less empty", []State{{List: current.List}}, false, never, true},
		{"nor is a list enough that may itself be old", []State{empty, old}, false, never, false},
		{"an old relay asks every peer, and not only the first", []State{old, old, current}, false, 0, true},
		{"so does an empty one", []State{empty, old, current}, false, 0, true},
		{"an old one that nobody answers waits", []State{old}, false, never, false},
		{"and so do two, while a third may know more", []State{old, old}, false, never, false},
	} {
		w := newWorld("a", "b", "c")
		for i, disk := range tc.disks {
			w.start(w.names[i], disk)
		}
		a, took := w.up["a"], never
		w.incomplete = tc.incomplete
		w.run(time.Minute, func() {
			if a.CaughtUp() && took == never {
				if took = w.now.Sub(0); a.State().List.RevokesStreamKey("k") != tc.knows {
					t.Errorf("%s: it began with %v", tc.rule, a.State().List.Entries())
				}
			}
		})
		if took < tc.after || took > tc.after+1500*time.Millisecond {
			t.Errorf("%s: it took %v, want %v", tc.rule, took, tc.after)
		}
	}
}

func fleet(n int) *world {
	w := newWorld()
	for i := range n {
		w.names = append(w.names, session.Address(fmt.Sprint("relay-", 100+i)))
		w.start(w.names[i], empty)
	}
	w.run(2*time.Second, nil)
	return w
}

func TestOneWorkingLinkInEitherDirectionIsEnough(t *testing.T) {
	for _, outward := range []bool{true, false} {
		w := fleet(60)
		far, bridge := w.names[59], w.names[31]
		w.cut = func(from, to session.Address) bool {
			return from == far && !(outward && to == bridge) || to == far && !(!outward && from == bridge)
		}
		w.run(2*time.Second, nil)
		w.up[w.names[0]].Merge(revocation.Of(key("k")))
		within := map[bool]time.Duration{false: 3 * time.Second, true: 60 * spotCheckEvery}[outward]
		if w.run(within, nil); !w.up[far].State().List.RevokesStreamKey("k") {
			t.Errorf("outward = %v: not known within %v", outward, within)
		}
	}
}

func TestAFleetAtRestCostsEachRelayTwoExchangesASecond(t *testing.T) {
	w := fleet(60)
	w.exchanges = 0
	if w.run(10*time.Second, nil); w.exchanges > 60*2*10 {
		t.Errorf("%d exchanges in 10 s", w.exchanges)
	}
}

// Relays die, are cut off, and come back with any disk that they have ever had. The first takes the revocations, and keeps its disk.
func TestNoRevocationIsLostOrMissedAtAStart(t *testing.T) {
	for seed := range uint64(200) {
		random, w := rand.New(rand.NewPCG(seed, 0)), fleet(5)
		keeper, disks, apart := w.names[0], []State{empty}, map[session.Address]bool{}
		w.cut = func(from, to session.Address) bool { return apart[from] != apart[to] }
		for step := range 40 {
			switch name := w.names[1+random.IntN(4)]; random.IntN(4) {
			case 0:
				w.up[keeper].Merge(revocation.Of(key(fmt.Sprint(step))))
			case 1:
				apart[name] = !apart[name]
			case 2:
				if r := w.up[name]; r != nil {
					disks, w.up[name] = append(disks, r.State()), nil
				}
			case 3:
				w.start(name, disks[random.IntN(len(disks))])
				w.run(2*Listen, func() {
					if r := w.up[name]; r.CaughtUp() && !apart[name] && r.State().List.Len() < w.up[keeper].State().List.Len() {
						t.Fatalf("seed %d: %s admits clients, and lacks what it could have asked for", seed, name)
					}
				})
			}
			w.run(time.Duration(random.IntN(3))*time.Second, nil)
		}
		clear(apart)
		w.run(2*time.Second, nil)
		for name, r := range w.up {
			if r != nil && (!r.CaughtUp() || r.State().List.Digest() != w.up[keeper].State().List.Digest()) {
				t.Fatalf("seed %d: %s has not caught up 2 s after the cuts healed", seed, name)
			}
		}
	}
}

func TestAMemberThatOnlyAPeerKnowsOfMustConfirmToo(t *testing.T) {
	p := NewPoll("a")
	p.Note("a", Message{Relay: "a", View: &View{Members: []session.Address{"b"}, KnowsAll: true}}, nil)
	p.Note("b", Message{Relay: "b", View: &View{Members: []session.Address{"a", "new"}}}, nil)
	for _, relay := range p.Unasked() {
		p.Note(relay, Message{}, errors.New("silent"))
	}
	if r := p.Receipt(nil); r.Confirmed || len(r.Unreached) != 1 || r.Unreached[0].Relay != "new" {
		t.Errorf("got %+v", r)
	}
}
