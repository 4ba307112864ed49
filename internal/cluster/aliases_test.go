package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// told gives a relay an Answer from some address.
func (m *member) told(from session.Address, a Answer) {
	a.Peer, a.asked, a.to = from, m.world.now, m.byAddress[from]
	a.to.asking[a.Topic].pending++
	m.Answered(m.world.now, a)
}

func (m *member) toldOfMembers(from session.Address, by *member) {
	m.told(from, Answer{Question: Question{Topic: AboutMembers}, OK: true, Records: by.Records(m.world.now)})
}

func (m *member) finding(at session.Address, l Listener) {
	m.told(at, Answer{Question: Question{Topic: AboutAddress}, Listener: l})
}

func TestARelayWithTwoNamesIsOneMember(t *testing.T) {
	retire := func(w *world, a, b *member) {
		b.load.Draining = true
		w.run(2 * time.Second)
		b.dead = true
		w.run(5 * time.Second)
		a.finding("b", Nobody)
	}
	for rule, tc := range map[string]struct {
		then func(w *world, a, b *member)
		want []session.Address
	}{
		"while it is dead":   {func(w *world, _, b *member) { b.dead = true; w.run(time.Minute) }, []session.Address{"b"}},
		"once it is removed": {func(w *world, a, b *member) { b.dead = true; w.run(time.Minute); a.remove("b") }, nil},
		"once it is retired": {func(w *world, a, b *member) { retire(w, a, b); a.finding("inner-b", Nobody) }, []session.Address{"b"}},
		"unless the name may be another relay's by then": {
			func(w *world, a, b *member) { retire(w, a, b); a.finding("inner-b", Unknown) }, []session.Address{"b", "inner-b"},
		},
		"or a relay is heard by that name": {
			func(w *world, _, _ *member) { w.run(gather); w.join("inner-b"); w.run(time.Second) }, []session.Address{"b", "inner-b"},
		},
	} {
		w := newWorld("b")
		a, b := w.join("a", "inner-b"), w.members[0]
		w.run(time.Second)
		a.toldOfMembers("inner-b", b)
		if tc.then(w, a, b); !slices.Equal(a.Members(), tc.want) {
			t.Errorf("%s: the members are %v, want %v", rule, a.Members(), tc.want)
		}
	}
}

func TestAnAliasOfARemovedRelayIsNoMemberAfterARestart(t *testing.T) {
	w := newWorld("b")
	a, b := w.join("a", "inner-b"), w.members[0]
	w.run(time.Second)
	a.toldOfMembers("inner-b", b)
	b.dead = true
	w.run(time.Minute)
	a.remove("b")
	next := w.join("a", "inner-b")
	next.Merge(w.now, w.now, a.Records(w.now))
	if next.RecallTrueNames(w.now, a.TrueNames()); len(next.Members()) > 0 || next.Standings()["inner-b"] != "" {
		t.Errorf("the members are %v", next.Members())
	}
}
