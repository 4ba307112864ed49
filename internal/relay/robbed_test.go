package relay

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// robbed has the loop work for a share of its time and stall in each period, while its peers say that they have so much room.
func (b *bench) robbed(d, stalled time.Duration, share float64, room int) {
	for range d / (100 * ms) {
		b.run(100 * ms)
		b.hear(next, room)
		b.hear(third, room)
		if stalled > 0 {
			b.Delayed(b.now.Add(-stalled), b.now)
		}
		b.Worked(b.now, session.Work{Loop: share})
	}
}

func TestALoopThatIsIdleButStillStallsIsShutOnlyWhileAPeerHasRoom(t *testing.T) {
	b := newBench(1000)
	b.robbed(15*time.Second, 80*ms, 0.9, 100)
	if b.robbed(10*time.Second, 30*ms, 0.2, 100); b.lowered() > 0 {
		t.Errorf("it still takes %v layers, which saves it nothing", b.lowered())
	}
	for _, room := range []int{100, 0, 100} {
		b.robbed(200*ms, 30*ms, 0.2, room)
		if id, _ := b.offer(insister); id == 0 != (room > 0) {
			t.Errorf("with room for %d on each peer, admitting is %v", room, id != 0)
		}
	}
}

// Whatever a relay has been through, it has every viewer on every layer and takes more, within 10 s of an easing that no peer can help with.
func TestEveryGuardOfALoopLetsGoOnceItsLoadHasEased(t *testing.T) {
	for seed := range uint64(60) {
		random, b := rand.New(rand.NewPCG(seed, 0)), newBench(1000)
		var viewers []session.ID
		for range 20 {
			id, _ := b.offer(insister)
			viewers = append(viewers, id)
		}
		spell := func(seconds int, stalled time.Duration, share float64, room int) {
			for range 2 * seconds {
				for _, id := range viewers {
					b.ping(id, 1, b.now)
				}
				b.robbed(500*ms, stalled, share, room)
			}
		}
		for range 1 + random.IntN(4) {
			spell(1+random.IntN(10), time.Duration(30+random.IntN(200))*ms, 0.5+random.Float64()/2, 100*random.IntN(2))
		}
		spell(10, time.Duration(random.IntN(36))*ms, 0.45*random.Float64(), 0)
		if id, refusal := b.offer(insister); id == 0 || b.lowered() > 0 || b.suspended() > 0 {
			t.Errorf("seed %d: it takes %v layers, suspends %d viewers, and answers a newcomer with %+v", seed, b.lowered(), b.suspended(), refusal)
		}
	}
}

func TestALoopThatSeldomHasControlStillKeepsUpWithItsQueue(t *testing.T) {
	now := units.Instant(time.Hour)
	r := New(now, Config{Address: "http://a", Rand: rand.New(rand.NewPCG(1, 1)), Post: func(int, func(units.Instant)) {}}, nil, deafBus{})
	r.AddLoop(Loop{Rand: rand.New(rand.NewPCG(2, 2))})
	r.several = true
	for end := now.Add(20 * time.Second); now < end; now = now.Add(250 * ms) {
		for range 1000 {
			r.later(0, ownLoop, func(units.Instant) {})
		}
		if r.Control(now, nil); len(r.waiting.calls) > mostWaiting/4 {
			t.Fatalf("%d calls are waiting", len(r.waiting.calls))
		}
	}
}

// newFleet returns a relay that has so many more peers, in three zones, and a way to have one speak.
func newFleet(peers int) (b *bench, say func(Load)) {
	b = newBench(1000)
	b.config.Zone = "eu/0"
	say = func(load Load) {
		message, _ := json.Marshal(load)
		b.Heard(b.now, cluster.Subject, message)
	}
	for i := range peers {
		zone := placement.Zone(fmt.Sprint("eu/", i%3))
		say(Load{Address: session.Address(fmt.Sprint("peer-", i)), Ready: true, Capacity: 1000, Weight: 1000, Room: 100, Zone: zone})
	}
	return b, say
}

func TestOnlyASmallFleetIsToldOfADoorForWantOfRoom(t *testing.T) {
	for peers, names := range map[int]bool{30: true, 158: false} {
		b, _ := newFleet(peers)
		b.offer(insister)
		b.strain.at, b.strain.overload.depth = b.now, 1
		c := b.cameras["cam"]
		if door := c.claimedDoor(b.now); door != self != names {
			t.Errorf("among %d peers, a cold camera's door is %s", peers, door)
		}
		if c.seated = 1000 / hotShare; c.claimedDoor(b.now) == self {
			t.Errorf("among %d peers, a hot camera names no door", peers)
		}
	}
}

func TestACamerasOrderFollowsItsPeersWithoutRankingThemAgainWhenOneComesOrGoes(t *testing.T) {
	b, say := newFleet(30)
	b.offer(insister)
	c, random := b.cameras["cam"], rand.New(rand.NewPCG(1, 1))
	for range 200 {
		c.order()
		load, ranked := b.cluster.LastLoad(session.Address(fmt.Sprint("peer-", random.IntN(30)))), &c.ranked[0]
		resized := random.IntN(4) == 0
		if load.Ready = !load.Ready; resized {
			load.Weight += 500
		}
		if say(load); !slices.Equal(c.order(), b.order("cam")) || ranked != &c.ranked[0] != resized {
			t.Fatalf("after %+v its order is %v, and not %v, or it was ranked again for nothing", load, c.order(), b.order("cam"))
		}
	}
}

func TestInALargeFleetACameraLooksAtAllRelaysSeldomButAtOnceWhenOneLeaves(t *testing.T) {
	b, say := newFleet(158)
	id, _ := b.offer(insister)
	c := b.cameras["cam"]
	for range 20 {
		b.ping(id, 1, b.now)
		b.run(reviewEvery)
	}
	if looks := c.looks; looks == 0 || looks > 5 {
		t.Errorf("it looked at all relays in %d of 20 reviews", looks)
	}
	leaver := b.cluster.LastLoad(c.standby)
	leaver.Ready, leaver.Draining = false, true
	say(leaver)
	if b.run(reviewEvery); slices.Index(c.viewerRoute.Relays, leaver.Address) == 0 {
		t.Errorf("viewers are still sent to %s, which is leaving", leaver.Address)
	}
}
