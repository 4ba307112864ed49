package cluster

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestWordThatWaitedInASocketUndoesNoRemoval(t *testing.T) {
	beatOf := func(relay session.Address) []byte {
		return testkit.Must(json.Marshal(announcement{Load: Load{Address: relay, Ready: true}}))
	}
	for _, tc := range []struct {
		story   string
		removed session.Address
		paused  bool
		wake    func(a, b *member)
	}{
		{"a beat", "c", true, func(_, b *member) { b.Heard(b.world.now, beatOf("c")) }},
		{"a beat of one that came and went", "d", true, func(_, b *member) { b.Heard(b.world.now, beatOf("d")) }},
		{"a request", "c", true, func(_, b *member) { b.AskedBy(b.world.now, "c", time.Second) }},
		{"a beat from beyond a cut", "c", false, func(_, b *member) { b.Heard(b.world.now, beatOf("c")) }},
		{"one that word of the removal overtook", "c", false, func(a, b *member) { b.toldOfMembers("a", a); b.Heard(b.world.now, beatOf("c")) }},
	} {
		w := newWorld("a", "b", "c")
		a, b, c := w.members[0], w.members[1], w.members[2]
		b.dead, c.dead = tc.paused, true
		w.run(5 * time.Second)
		a.Merge(w.now, w.now, []Record{{Address: tc.removed, Standing: Removed}})
		w.run(5 * time.Second)
		b.dead = false
		tc.wake(a, b)
		for range 3 {
			w.run(gossipEvery)
			a.toldOfMembers("b", b)
			b.toldOfMembers("a", a)
		}
		if a.Standing(tc.removed) != Removed || b.Standing(tc.removed) != Removed {
			t.Errorf("after %s, one relay holds it to be %q, and the other %q", tc.story, a.Standing(tc.removed), b.Standing(tc.removed))
		}
	}
}

func TestAMemberThatAnswersAfterALongSplitIsDialledAgain(t *testing.T) {
	w := newWorld("a", "b", "beyond", "removed")
	a := w.members[0]
	w.members[2].dead, w.members[3].dead = true, true
	w.run(forgetAfter + time.Minute)
	a.remove("removed")
	if a.finding("beyond", Unknown); a.Knows("beyond") {
		t.Fatal("it is dialled while it is silent")
	}
	a.finding("beyond", SomeRelay)
	a.finding("removed", SomeRelay)
	if w.run(time.Minute); !a.Knows("beyond") || a.Knows("removed") {
		t.Errorf("the member is dialled: %t, and the relay that was removed: %t", a.Knows("beyond"), a.Knows("removed"))
	}
}
