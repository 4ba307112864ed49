package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func (m *member) fetchFrom(other *member, takes time.Duration) {
	asked := m.world.now
	records := other.Records(asked)
	m.world.run(takes)
	m.Merge(m.world.now, asked, records)
}

func (m *member) remove(relay session.Address) {
	m.Merge(m.world.now, m.world.now, []Record{{Address: relay, Standing: Removed}})
}

func TestOnlyAnOperatorEndsAMembership(t *testing.T) {
	w := newWorld("a", "b", "dead", "removed", "retired")
	a := w.members[0]
	w.members[4].load.Draining = true
	w.run(2 * time.Second)
	for _, m := range w.members[2:] {
		m.dead = true
	}
	w.run(2 * forgetAfter)
	a.remove("removed")
	a.remove("b") // which is heard
	if got := a.Members(); !slices.Equal(got, []session.Address{"b", "dead", "retired"}) {
		t.Errorf("the members are %v", got)
	}
}

func TestARelayThatStartsLearnsWhoIsSilentAndWhoHasLeft(t *testing.T) {
	w := newWorld("a", "removed", "retired", "silent")
	w.members[2].load.Draining = true
	w.run(2 * time.Second)
	for _, m := range w.members[1:] {
		m.dead = true
	}
	w.run(5 * time.Second)
	w.members[0].remove("removed")
	fresh := w.join("fresh", "a", "removed", "retired")
	if fresh.fetchFrom(w.members[0], gather); !slices.Equal(fresh.Members(), []session.Address{"a", "retired", "silent"}) || fresh.Standing("retired") != Retired {
		t.Errorf("its members are %v", fresh.Members())
	}
}

func TestTheLaterOfARemovalAndASignOfLifeHoldsHoweverOftenTheyArePassedOn(t *testing.T) {
	w := newWorld("a", "b", "c")
	a, b, c := w.members[0], w.members[1], w.members[2]
	c.Claim(w.now, Claim{Camera: "cam"})
	w.run(time.Second)
	agree := func(want Standing) {
		t.Helper()
		for range 50 {
			a.fetchFrom(b, 500*time.Millisecond)
			b.fetchFrom(a, 500*time.Millisecond)
		}
		if a.Standing("c") != want || b.Standing("c") != want {
			t.Errorf("it is %s and %s, not %s", a.Standing("c"), b.Standing("c"), want)
		}
	}
	c.dead = true
	agree(Member)
	a.remove("c")
	agree(Removed)
	b.finds(t, "cam", "", "once its relay is removed")

	c.dead, a.dead = false, true // so only b hears that it is back
	w.run(2 * time.Second)
	c.dead, a.dead = true, false
	agree(Member)
}

func TestMembersAreBoundedAndAnOverflowIsOwnedUpTo(t *testing.T) {
	w := newWorld("a")
	a := w.members[0]
	a.remove("old")
	hear := func(i int) { a.Heard(w.now, fmt.Appendf(nil, `{"address": "%d"}`, i)) }
	for i := range maxPeers {
		hear(i)
	}
	if len(a.Members()) != maxPeers || !a.KnowsAllMembers() {
		t.Errorf("one that had left did not make way: %d members", len(a.Members()))
	}
	if hear(maxPeers); len(a.Standings()) != maxPeers || a.KnowsAllMembers() {
		t.Errorf("it keeps %d, and claims to know all: %v", len(a.Standings()), a.KnowsAllMembers())
	}
}

func TestARelayThatWasCutOffLearnsWhoHasJoinedBeforeItAnswers(t *testing.T) {
	for how, round := range map[string]func(*Node, units.Instant) *Round{"an offer": (*Node).RollCall, "a list": (*Node).Refresh} {
		w := newWorld("a", "b")
		a, b := w.members[0], w.members[1]
		a.dead = true
		w.join("new")
		w.run(8 * time.Second)
		var asked []Question
		a.config.Ask = func(q Question) { asked = append(asked, q) }
		done := round(a.Node, w.now).Done()
		for _, q := range asked {
			a.Answered(w.now, Answer{Question: q, OK: true, Statement: Statement{Address: "b"}, Records: b.Records(w.now)})
		}
		if <-done; a.Standing("new") != Member {
			t.Errorf("for %s, it knows only %v", how, a.Members())
		}
	}
}
