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
	remove := func(w *world, a, b *member) { b.dead = true; w.run(time.Minute); a.remove("b") }
	for rule, tc := range map[string]struct {
		then func(w *world, a, b *member)
		want []session.Address
	}{
		"while it is dead":   {func(w *world, _, b *member) { b.dead = true; w.run(time.Minute) }, []session.Address{"b"}},
		"once it is removed": {func(w *world, a, b *member) { remove(w, a, b); a.finding("inner-b", Nobody) }, nil},
		"or both names are":  {func(w *world, a, b *member) { remove(w, a, b); a.remove("inner-b") }, nil},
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
	next.RecallTrueNames(w.now, a.TrueNames())
	if next.finding("inner-b", Nobody); len(next.Members()) > 0 || next.Standings()["inner-b"] != "" {
		t.Errorf("the members are %v", next.Members())
	}
}

func TestTheSilentAliasOfARemovedRelayMayBeItsReplacement(t *testing.T) {
	for _, before := range []Listener{Nobody, Unknown} {
		w := newWorld("b")
		a, b := w.join("a", "inner-b"), w.members[0]
		w.run(time.Second)
		a.toldOfMembers("inner-b", b)
		b.dead = true
		w.run(time.Minute)
		a.finding("inner-b", before)
		a.remove("b")
		w.run(time.Minute)
		if a.finding("inner-b", Unknown); a.denies("drone") || a.listsAll() || a.Standings()["inner-b"] != Member {
			t.Errorf("after listener %d, it speaks for a name that is silent: the members are %v", before, a.Members())
		}
		if a.finding("inner-b", Nobody); !a.denies("drone") || !a.listsAll() {
			t.Errorf("after listener %d, it waits for a name that refuses connections: the members are %v", before, a.Members())
		}
	}
}
