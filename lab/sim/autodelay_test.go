package sim

import (
	"fmt"
	"testing"
	"time"
)

// agreeing is a story of one viewer behind a link, who has agreed to a delay of 3 s.
type agreeing struct {
	*story
	changes []time.Duration // when its picture became delayed, live, delayed...
}

func watchAgreeing(t *testing.T, seed uint64, link, faults string, length time.Duration) agreeing {
	a := agreeing{story: newStory(t, seed, fmt.Sprintf(`
duration: %v
relays: 2
links:
  mast: {capacity: 10Mbps, delay: 20ms}
  way: %s
cameras:
  - {name: drone, path: [mast]}
viewers:
  - {name: crew, path: [way], watch: {cameras: drone}, join: {at: 1s, over: 1s}}
  - {name: allowed, path: [way], watch: {cameras: drone}, join: {at: %v}, deadline: 3s} # only so that the relays allow it
faults: [%s]
`, length+time.Minute, link, length+time.Second, faults))}
	crew := a.clients.viewers[0]
	crew.AllowDelay(3 * time.Second)
	a.film(0)
	for at, seen := time.Duration(0), 0; at < length; at += 20 * time.Millisecond {
		wasDelayed := len(a.changes)%2 == 1
		a.until(at)
		isDelayed := crew.Stats().Grace > 0
		if isDelayed != wasDelayed {
			a.changes = append(a.changes, at)
		}
		for _, f := range a.shown[0][seen:] {
			if age := f.at - f.of.At; age > 3*time.Second || age > 400*time.Millisecond && !wasDelayed && !isDelayed {
				t.Errorf("at %v a frame was %v old; the picture changed at %v", f.at, age, a.changes)
			}
		}
		seen = len(a.shown[0])
	}
	return a
}

// dark returns the share of the time since from that was spent in gaps of over 200 ms.
func (s *story) dark(viewer int, from time.Duration) float64 {
	var sum time.Duration
	last := from
	for _, f := range append(s.shown[viewer], shown{at: s.world.Now()}) {
		if f.at-last > 200*time.Millisecond {
			sum += f.at - last
		}
		last = max(last, f.at)
	}
	return float64(sum) / float64(s.world.Now()-from)
}

func TestAViewerWhoHasAgreedIsDelayedOnlyWhileNoLivePictureCanBeHad(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	const download = `{capacity: 10Mbps, delay: 20ms, queue: {kind: droptail, size: %s}, cross: [{kind: tcp, flows: %d, flavour: cubic, %s}]}`
	const killed = `{at: 40s, do: kill, relay: busiest}`
	for _, c := range []struct {
		name, link, faults string
		changes            int
		dark               float64 // at most, from 10 s on
	}{
		{"a good link", `{capacity: 10Mbps, delay: 20ms}`, "", 0, 0},
		{"an outage", `{capacity: 10Mbps, delay: 20ms, outages: [{at: 30s, for: 6s}]}`, "", 0, 0.1},
		{"a failover", `{capacity: 10Mbps, delay: 20ms}`, killed, 0, 0.03},
		{"a round trip of 360 ms", `{capacity: 10Mbps, delay: 180ms}`, "", 1, 0.01},
		{"a round trip of 600 ms", `{capacity: 10Mbps, delay: 300ms}`, "", 1, 0.01},
		{"a round trip of 1.2 s", `{capacity: 10Mbps, delay: 600ms}`, "", 1, 0.1},
		{"a failover from afar", `{capacity: 10Mbps, delay: 180ms}`, killed, 1, 0.04},
		{"a download in a queue of 600 ms", fmt.Sprintf(download, "600ms", 1, "from: 20s"), "", 1, 0.1},
		{"a download that was there first", fmt.Sprintf(download, "600ms", 1, "from: 0s"), "", 1, 0.1},
		{"three in a queue of 1.2 s", fmt.Sprintf(download, "1200ms", 3, "from: 20s"), "", 1, 0.15},
		{"a download that ends", fmt.Sprintf(download, "600ms", 1, "from: 20s, until: 60s"), "", 2, 0.1},
	} {
		for seed := uint64(1); seed <= 2; seed++ {
			t.Run(fmt.Sprint(c.name, seed), func(t *testing.T) {
				t.Parallel()
				a := watchAgreeing(t, seed, c.link, c.faults, 90*time.Second)
				dark := a.dark(0, 10*time.Second)
				t.Logf("the first picture came at %v, it changed at %v, and %.1f%% was dark", a.shown[0][0].at, a.changes, 100*dark)
				if len(a.changes) != c.changes || dark > c.dark {
					t.Errorf("want %d changes, and at most %v%% dark", c.changes, 100*c.dark)
				}
			})
		}
	}
}
