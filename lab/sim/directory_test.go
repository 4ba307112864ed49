package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
)

var directoryStories = flag.Uint64("directory-stories", 24, "how many fault schedules lists and denials are judged on")

// census asks every relay for its list and for each camera, as clients would, and holds the answers to the truth.
type census struct {
	*story
	t     *testing.T
	since map[liveAt]time.Duration
	calls map[*relays.Relay]rollCall
	sure  map[*relays.Relay]bool // in its last list and its last denial
}

type liveAt struct {
	process *relays.Relay
	camera  string
}

type rollCall struct {
	*cluster.Round
	asked time.Duration
}

// liveFor returns how long a camera has been sending video to the relay that has had it longest.
func (c *census) liveFor(camera string) (longest time.Duration) {
	for _, r := range c.relays {
		at := liveAt{r.process, camera}
		if r.process == nil || r.freezes > 0 || !r.process.Publishes(camera) {
			delete(c.since, at)
			continue
		}
		if c.since[at] == 0 {
			c.since[at] = c.world.Now()
		}
		longest = max(longest, c.world.Now()-c.since[at])
	}
	return longest
}

func (c *census) question(r *relay) {
	const shared = 100 * time.Millisecond // for so long a roll call is
	p, now := r.process, r.now()
	p.Cluster().Refresh(now)
	if c.calls[p].Round == nil {
		c.calls[p] = rollCall{p.Cluster().RollCall(now), c.world.Now()}
	}
	list, call, over := p.Catalogue(now), c.calls[p], false
	select {
	case <-call.Done():
		over, c.sure[p] = true, list.Complete() && p.Deny(now, "nobody's", call.Round).Reason == session.NoCamera
		delete(c.calls, p)
	default:
	}
	for _, camera := range c.scenario.Cameras {
		live := c.liveFor(camera.Name)
		if page, _ := list.Page("", 1, func(name string) bool { return name == camera.Name }); len(page) == 0 && list.Complete() && live > list.Age+shared {
			c.t.Fatalf("at %v relay %d's complete list, %v old, lacks %s, which has been live for %v", c.world.Now(), r.index, list.Age, camera.Name, live)
		}
		if over && live > c.world.Now()-call.asked+shared {
			if no := p.Deny(now, camera.Name, call.Round); no != nil && no.Reason == session.NoCamera {
				c.t.Fatalf("at %v relay %d says of a camera that has been live for %v: %s", c.world.Now(), r.index, live, no.Detail)
			}
		}
	}
}

func TestNoRelayDeniesALiveCameraWhateverFails(t *testing.T) {
	for seed := range *directoryStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, size := rand.New(rand.NewPCG(seed, 1)), 2+int(seed%6)
			text := fmt.Sprintf(`
duration: 1m
relays: %d
links: {mast: {capacity: 8Mbps, delay: 20ms}}
cameras: [{name: drone, count: 6, path: [mast], layers: [50kbps], fps: 10}]
faults:
`, size)
			// Each schedule has a relay that says goodbye, and is back beyond a cut.
			text += "  - {at: 3s, do: drain, relay: 0, for: 8s}\n"
			for range 6 {
				do := []string{"kill", "drain", "pause", "control_down", "isolate, from: cluster", "isolate, from: cluster, direction: outbound"}[random.IntN(6)]
				text += fmt.Sprintf("  - {at: %dms, do: %s, relay: random, for: %dms}\n", 4000+random.IntN(20_000), do, 200+random.IntN(12_000))
			}
			c := census{newStory(t, seed, text), t, map[liveAt]time.Duration{}, map[*relays.Relay]rollCall{}, map[*relays.Relay]bool{}}
			for step := 1; step <= 600; step++ {
				c.until(time.Duration(step) * 100 * time.Millisecond)
				if c.relays[0].side = 0; step >= 100 && step < 300 {
					c.relays[0].side = 1
				}
				if camera := step/50 - 1; step%50 == 0 && camera < len(c.scenario.Cameras) {
					c.filmAs(camera, camera, c.addresses[camera%2*random.IntN(size)])
				}
				c.hosts[2].side, c.hosts[2].confined = c.relays[0].side, true // so that one camera cannot leave it
				for _, r := range c.relays {
					if r.process != nil && r.freezes == 0 {
						c.question(r)
					}
				}
			}
			for _, r := range c.relays {
				if !c.sure[r.process] {
					t.Errorf("long after the last fault, relay %d is still unsure", r.index)
				}
			}
		})
	}
}
