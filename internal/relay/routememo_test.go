package relay

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// beatingFleet is a relay with one watched camera, among peers that beat on time.
type beatingFleet struct {
	*bench
	loads  []Load
	silent map[int]bool
	viewer session.ID
	owed   float64 // beats
	turn   int
}

func newBeatingFleet(relays int) *beatingFleet {
	f := &beatingFleet{silent: map[int]bool{}}
	f.bench, _ = newFleet(0)
	for i := range relays - 1 {
		load := Load{Address: session.Address(fmt.Sprint("peer-", i)), Ready: true, Capacity: 1000, Weight: 1000, Room: 100, Zone: placement.Zone(fmt.Sprint("eu/", i%3))}
		if i < 2 {
			load.Address = order[1+i]
		}
		f.loads = append(f.loads, load)
		f.say(load)
	}
	f.viewer, _ = f.offer(insister)
	return f
}

func (f *beatingFleet) say(load Load, claims ...cluster.Claim) {
	message, _ := json.Marshal(struct {
		Load
		Claims []cluster.Claim `json:"claims"`
	}{load, claims})
	f.Heard(f.now, cluster.Subject, message)
}

// step lets the time between two reviews pass. Each peer whose beat is due may first change its load.
func (f *beatingFleet) step(change func(*Load)) {
	for f.owed += float64(len(f.loads)) * reviewEvery.Seconds() / f.cluster.Beat().Seconds(); f.owed >= 1; f.owed-- {
		if f.turn = (f.turn + 1) % len(f.loads); !f.silent[f.turn] {
			change(&f.loads[f.turn])
			f.say(f.loads[f.turn])
		}
	}
	f.ping(f.viewer, 1, f.now)
	f.run(reviewEvery)
}

// lookedAt returns how many relays the camera looks at in a second, once it has spent what it had saved.
func (f *beatingFleet) lookedAt(change func(*Load)) float64 {
	const span = 30 * time.Second
	c := f.cameras["cam"]
	for range 2 {
		c.looks = 0
		for range span / reviewEvery {
			f.step(change)
		}
	}
	return float64(c.looks*len(c.order())) / span.Seconds()
}

func TestACameraLooksAtNoRelayWhileLoadsOnlyDrift(t *testing.T) {
	for _, relays := range []int{6, 20, 160} {
		random := rand.New(rand.NewPCG(1, 1))
		drift := func(l *Load) { l.Viewers, l.Room = random.IntN(900), 1+random.IntN(100) }
		if n := newBeatingFleet(relays).lookedAt(drift); n != 0 {
			t.Errorf("among %d relays it looks at %.0f a second", relays, n)
		}
	}
}

func TestARestlessFleetCostsACameraNoMoreForBeingLarge(t *testing.T) {
	cost := func(relays int) float64 {
		f := newBeatingFleet(relays)
		return f.lookedAt(func(l *Load) {
			if !slices.Contains(f.cameras["cam"].viewerRoute.Relays, l.Address) {
				l.Ready, l.Room = l.Room == 0, 100-l.Room
			}
		})
	}
	for _, relays := range []int{160, 600} {
		if small, large := cost(20), cost(relays); small == 0 || large > 1.2*small {
			t.Errorf("a camera looks at %.0f relays a second among 20, and %.0f among %d", small, large, relays)
		}
	}
}

func TestARelayOfARouteIsReplacedAtOnceHoweverRestlessTheFleet(t *testing.T) {
	for trouble, befall := range map[string]func(*Load){
		"drains":     func(l *Load) { l.Ready, l.Draining = false, true },
		"is full":    func(l *Load) { l.Viewers, l.Room = l.Capacity, 0 },
		"is cut off": func(l *Load) { l.CutOff = true },
	} {
		f := newBeatingFleet(160)
		c := f.cameras["cam"]
		f.lookedAt(func(l *Load) { l.ShortOfCPU = !l.ShortOfCPU && !slices.Contains(c.viewerRoute.Relays, l.Address) })
		for range 5 {
			standby := &f.loads[slices.IndexFunc(f.loads, func(l Load) bool { return l.Address == c.standby })]
			befall(standby)
			f.say(*standby)
			if f.step(func(*Load) {}); c.viewerRoute.Relays[0] == standby.Address {
				t.Errorf("viewers are still sent to %s, which %s", standby.Address, trouble)
			}
		}
	}
}

func TestAKeptRouteIsTheOneThatWouldBeChosenAfresh(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newBeatingFleet(4+int(seed)%16), rand.New(rand.NewPCG(seed, 1))
		c, kept := f.cameras["cam"], 0
		change := func(l *Load) {
			switch random.IntN(60) {
			case 0:
				l.Ready = !l.Ready
			case 1:
				l.ShortOfCPU = !l.ShortOfCPU
			case 2:
				l.Viewers = 998 + random.IntN(3)
			case 3, 4, 5:
				l.Room = random.IntN(7) - 3
			case 6:
				f.silent[random.IntN(len(f.loads))] = random.IntN(3) == 0
			case 7, 8:
				f.cluster.Promise(l.Address)
			case 9:
				l.Zone = placement.Zone([]string{"eu/0", "eu/1", "us/0"}[random.IntN(3)])
			}
		}
		for step := range 600 {
			f.step(change)
			looks := c.looks
			c.memo.paidAt = min(c.memo.paidAt, f.now) // these looks are more than reviews would make
			route := c.routeAcrossZones(f.now, "", "", true)
			if c.looks != looks {
				continue
			}
			kept++
			if fresh := c.acrossZones(f.now, []session.Address{"", ""}, true); !slices.Equal(route, fresh) {
				t.Fatalf("seed %d, step %d: the route is %v, and would now be %v", seed, step, route, fresh)
			}
		}
		if kept < 100 {
			t.Errorf("seed %d: only %d routes were kept", seed, kept)
		}
	}
}

func TestThePeersOutOfReachAreFoundAmongTheFewInDoubt(t *testing.T) {
	f, random, found := newBeatingFleet(12), rand.New(rand.NewPCG(1, 1)), 0
	for step := range 3000 {
		i := random.IntN(len(f.loads))
		switch relay := f.loads[i].Address; random.IntN(20) {
		case 0:
			f.silent[i] = random.IntN(3) == 0
		case 1:
			f.mute[relay] = random.IntN(3) == 0
		case 2, 3, 4:
			f.neighbour(f.now, relay)
		}
		f.step(func(*Load) {})
		want := slices.DeleteFunc(f.Peers(), func(relay session.Address) bool { return !f.outOfReach(f.now, relay) })
		slices.Sort(want)
		if got := f.cluster.OutOfReach(f.now); !slices.Equal(got, want) {
			t.Fatalf("step %d: %v are out of reach, and not %v", step, want, got)
		}
		found += len(want)
	}
	if found == 0 {
		t.Error("none ever was")
	}
}
