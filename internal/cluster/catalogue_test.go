package cluster

import (
	"encoding/json"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// amongMany returns a relay that has heard the rosters of 600 others.
func amongMany(camerasEach int) *member {
	m := newWorld("a").members[0]
	for i := range 600 {
		a := announcement{Load: Load{Address: session.Address(fmt.Sprint("relay-", i)), Ready: true}, Roster: true}
		for j := range camerasEach {
			a.Claims = append(a.Claims, Claim{Camera: fmt.Sprint("turbine-", j, "-", i)})
		}
		message, _ := json.Marshal(a)
		m.Heard(m.world.now, message)
	}
	return m
}

func TestTakingACatalogueCopiesNoCameraAndLaterNewsLeavesItAlone(t *testing.T) {
	cost := func(m *member) (Catalogue, uint64) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c := m.Catalogue(m.world.now, Statement{})
		runtime.ReadMemStats(&after)
		return c, after.TotalAlloc - before.TotalAlloc
	}
	m := amongMany(50)
	_, few := cost(amongMany(1))
	c, many := cost(m)
	if many > 2*few {
		t.Errorf("it takes %d bytes with 600 cameras, and %d with 30,000", few, many)
	}
	m.Heard(m.world.now, []byte(`{"address": "relay-0", "claims": [{"camera": "new"}, {"camera": "turbine-0-0", "dry": true}]}`))
	m.Heard(m.world.now, []byte(`{"address": "relay-1", "roster": true}`))
	if page, more := c.Page("", 30_000, func(string) bool { return true }); len(page) != 30_000 || more || page[0].Camera != "turbine-0-0" {
		t.Errorf("it has %d cameras, from %s, and more: %v", len(page), page[0].Camera, more)
	}
}

func TestPagesOfAFleetLeaveOutNoCamera(t *testing.T) {
	m, seen := amongMany(5), 0
	c := m.Catalogue(m.world.now, Statement{})
	for after, more := "", true; more; {
		var page []Location
		page, more = c.Page(after, 70, func(string) bool { return true })
		for _, at := range page {
			if at.Camera <= after {
				t.Fatalf("%s comes after %s", at.Camera, after)
			}
			after, seen = at.Camera, seen+1
		}
	}
	if seen != 3000 {
		t.Errorf("they have %d", seen)
	}
}

// BenchmarkCatalogue is what a list costs the video loop.
func BenchmarkCatalogue(b *testing.B) {
	m := amongMany(50)
	for b.Loop() {
		m.Refresh(m.world.now)
		m.Catalogue(m.world.now, Statement{})
	}
}

func TestARosterThatMayHaveWaitedOutAPauseMakesNoListComplete(t *testing.T) {
	for _, others := range [][]Claim{nil, {{Camera: "mast"}}} {
		w := newWorld("a", "b")
		a, b := w.members[0], w.members[1]
		for _, claim := range others {
			b.Claim(w.now, claim)
		}
		w.run(2 * ExpectedFor)
		if !a.Catalogue(w.now, Statement{}).Complete() {
			t.Fatal("the list is not complete before the pause")
		}
		waited, _ := json.Marshal(announcement{Load: a.byAddress["b"].Load, Roster: true, Claims: others})
		a.dead = true
		b.Claim(w.now, Claim{Camera: "moved"})
		w.run(20 * time.Second)
		a.dead = false
		a.Heard(w.now, waited)
		complete := false
		for range 10 * time.Second / gather {
			c := a.Catalogue(w.now, Statement{})
			page, _ := c.Page("", 1, func(name string) bool { return name == "moved" })
			if complete = c.Complete(); complete && len(page) == 0 {
				t.Fatalf("beside %v, a complete list that is %v old lacks a camera that has been live for 20 s", others, c.Age)
			}
			w.run(gather)
		}
		if !complete {
			t.Error("the list is not complete 10 s after the pause")
		}
	}
}

func TestACameraBetweenTwoClaimsIsStillListed(t *testing.T) {
	w := newWorld("a", "b")
	w.members[0].Claim(w.now, Claim{Camera: "drone"})
	w.run(2 * ExpectedFor)
	w.members[0].Disclaim("drone")
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 1}, {3 * time.Second, 1}, {ExpectedFor, 0}} {
		w.run(step.after)
		for _, m := range w.members {
			if page, _ := m.Catalogue(w.now, Statement{}).Page("", 9, func(string) bool { return true }); len(page) != step.want {
				t.Errorf("after %v more, %s lists %v", step.after, m.self, page)
			}
		}
	}
}

// A stock encoder cannot be handed over, so its relay ends with the claim.
func TestACameraThatARelayHadToItsEndIsListedAsOneBetweenTwoClaims(t *testing.T) {
	w := newWorld("a", "b")
	home, m := w.members[0], w.members[1]
	home.Claim(w.now, Claim{Camera: "drone"})
	w.run(2 * ExpectedFor)
	home.dead, m.list[0].standing = true, Retired
	for _, want := range []int{1, 0} {
		refused := Answer{Listener: Nobody}
		refused.asked = w.now
		m.identify(m.list[0], refused)
		if page, _ := m.Catalogue(w.now, Statement{}).Page("", 9, func(string) bool { return true }); len(page) != want {
			t.Errorf("it lists %v, and should have %d", page, want)
		}
		w.run(2 * ExpectedFor)
	}
}

func TestACameraIsListedForFiveSecondsHoweverSoonItsRelayIsBackWithoutIt(t *testing.T) {
	for away := time.Second; away < ExpectedFor; away += time.Second / 2 {
		w := newWorld("a", "b", "c")
		home, m := w.members[0], w.members[1]
		home.Claim(w.now, Claim{Camera: "drone"})
		w.run(2 * ExpectedFor)
		home.dead = true
		w.run(away)
		m.Heard(w.now, []byte(`{"address": "a", "roster": true}`))
		for _, want := range []int{1, 0} {
			if page, _ := m.Catalogue(w.now, Statement{}).Page("", 9, func(string) bool { return true }); len(page) != want {
				t.Errorf("away for %v, it lists %v, and should have %d", away, page, want)
			}
			w.run(2 * ExpectedFor)
		}
	}
}

// A stock encoder that dials again has a session for a second before it has a picture.
func TestACameraBetweenTwoClaimsIsListedThoughItsNextSessionIsIdle(t *testing.T) {
	w := newWorld("a", "b")
	w.members[0].Claim(w.now, Claim{Camera: "drone"})
	w.run(2 * ExpectedFor)
	w.members[0].Disclaim("drone")
	m := w.members[1]
	for _, want := range []int{1, 0} {
		w.run(4 * time.Second)
		m.takeStatement(w.now, m.list[0], w.now, Statement{Idle: []string{"drone"}})
		if page, _ := m.Catalogue(w.now, Statement{}).Page("", 9, func(string) bool { return true }); len(page) != want {
			t.Errorf("it lists %v, and should have %d", page, want)
		}
	}
}

func TestACameraThatDiedLongAgoIsNotListedAgainWhenWordOfThatComes(t *testing.T) {
	for rule, word := range map[string]func(w *world, home, other *member) (lister *member){
		"a cut heals": func(w *world, home, other *member) *member {
			w.busDown = true
			home.Disclaim("drone")
			w.run(time.Minute)
			w.busDown = false
			return other
		},
		"its relay is heard again": func(w *world, home, other *member) *member {
			w.busDown = true // for the roster that says so
			home.Disclaim("drone")
			w.run(home.Beat())
			w.busDown, home.dead = false, true
			w.run(time.Minute)
			home.dead = false
			return other
		},
		"its dead relay is removed": func(w *world, home, other *member) *member {
			home.dead = true
			w.run(time.Minute)
			other.remove(home.self)
			return other
		},
		"its relay wakes": func(w *world, home, _ *member) *member {
			home.dead = true
			w.run(time.Minute)
			home.dead = false
			w.run(gather)
			home.Disclaim("drone")
			return home
		},
	} {
		w := newWorld("a", "b", "c")
		w.members[0].Claim(w.now, Claim{Camera: "drone"})
		w.run(2 * ExpectedFor)
		lister := word(w, w.members[0], w.members[1])
		for range 2 * ExpectedFor / gather {
			c := lister.Catalogue(w.now, Statement{})
			if page, _ := c.Page("", 9, func(string) bool { return true }); c.Complete() && len(page) > 0 {
				t.Errorf("when %s, a complete list has %v", rule, page)
				break
			}
			w.run(gather)
		}
	}
}

func TestARosterThatWaitedOutAPauseListsNoCameraThatItsRelayHasSinceDenied(t *testing.T) {
	w := newWorld("a", "b")
	a, b := w.members[0], w.members[1]
	b.Claim(w.now, Claim{Camera: "drone"})
	w.run(2 * ExpectedFor)
	waited, _ := json.Marshal(announcement{Load: a.byAddress["b"].Load, Roster: true, Claims: b.roster()})
	a.dead = true
	b.Disclaim("drone")
	w.run(20 * time.Second)
	a.Heard(w.now, waited)
	a.told("b", Answer{OK: true, Statement: Statement{Address: "b"}})
	c := a.Catalogue(w.now, Statement{})
	if page, _ := c.Page("", 9, func(string) bool { return true }); !c.Complete() || len(page) > 0 {
		t.Errorf("it lists %v, and is complete: %v", page, c.Complete())
	}
}
