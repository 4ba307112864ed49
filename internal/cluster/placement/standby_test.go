package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// plainFallbacks is the rule as it reads, with a list for each step.
func plainFallbacks(f Fleet, primary, standby Relay) []session.Address {
	others := f.Where(func(r Relay) bool { return r.Open && r.Address != primary.Address })
	near := others.Near(primary.Zone)
	apart := near.Where(func(r Relay) bool { return !r.Zone.FailsWith(primary.Zone) })
	var spares Fleet
	for _, tier := range []Fleet{others, near, apart} {
		if len(tier) > 0 {
			spares = tier.Where(func(r Relay) bool { return r.Address != standby.Address })
		}
	}
	third := func(r Relay) bool { return !r.Zone.FailsWith(standby.Zone) }
	second := append(spares.Where(third), spares.Where(func(r Relay) bool { return !third(r) })...).WithRoom(1)
	first := Fleet{second}
	if second.Free <= 0 {
		first = append(first, near.First(func(r Relay) bool { return hasSeat(r) && r.Address != standby.Address }))
	}
	abroad := f.Where(func(r Relay) bool { return !r.Zone.Near(primary.Zone) }).First(hasRoom, hasSeat)
	return slices.Concat(first, Fleet{abroad}, spares.Where(hasRoom), spares.Where(hasSeat), spares, f).Addresses()
}

func routeOf(primary Relay, relays []session.Address) (route []session.Address) {
	for _, relay := range relays {
		if len(route) < control.RouteLength && relay != "" && relay != primary.Address && !slices.Contains(route, relay) {
			route = append(route, relay)
		}
	}
	return route
}

func TestFallbacksAreThoseOfThePlainRule(t *testing.T) {
	random, zones := rand.New(rand.NewPCG(1, 2)), []string{"eu/a", "eu/b", "eu/c", "us/a", "us/b", "ap/a", ""}
	for range 20_000 {
		random.Shuffle(len(zones), func(i, j int) { zones[i], zones[j] = zones[j], zones[i] })
		f := zonesOf(1+random.IntN(4), zones[:1+random.IntN(len(zones))]...)
		for i := range f {
			f[i].Open, f[i].Short, f[i].Free, f[i].Room = random.IntN(4) > 0, random.IntN(4) == 0, random.IntN(4)-1, random.IntN(5)-2
		}
		primary, standby := f[random.IntN(len(f))], f[random.IntN(len(f))]
		got, want := f.Fallbacks(primary, standby), plainFallbacks(f, primary, standby)
		if got[0] != want[0] || !slices.Equal(routeOf(primary, got), routeOf(primary, want)) {
			t.Fatalf("%v standing by on %v among %v: got %v, want %v", primary, standby, f, got, want)
		}
	}
}

func largeFleet() Fleet {
	return Rank("cam", zonesOf(20, "eu/a", "eu/b", "eu/c", "us/a", "us/b", "us/c", "ap/a", "ap/b"), []string{"eu", "us"})
}

// A relay asks this for each of its cameras ten times a second, while its other loops wait.
func TestFallbacksMakeNoCopyOfALargeFleet(t *testing.T) {
	f := largeFleet()
	if got := testing.AllocsPerRun(100, func() { f.Fallbacks(f[0], f[1]) }); got > 1 {
		t.Errorf("%v allocations, want only the answer's", got)
	}
}

func BenchmarkFallbacks(b *testing.B) {
	f := largeFleet()
	for b.Loop() {
		f.Fallbacks(f[0], f[1])
	}
}
