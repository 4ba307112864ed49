package demo

import (
	"fmt"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/link"
	"github.com/steadycast/steadycast/lab/netem"
)

// The range of the page's slider.
const leastCapacity, mostCapacity = 200 * units.Kbps, 10 * units.Mbps

// places are the networks to choose from. The page describes them.
var places = map[string]netem.Spec{
	"office": {Delay: 8 * time.Millisecond, Lane: netem.Lane{Capacity: 8 * units.Mbps}},
	"hotel": {Delay: 25 * time.Millisecond, Lane: netem.Lane{
		Capacity: 2 * units.Mbps, Jitter: 4 * time.Millisecond, Batch: 8 * time.Millisecond,
		Loss: netem.Loss{Rate: 0.005, Burst: 2},
	}},
	"van": {Delay: 35 * time.Millisecond, Lane: netem.Lane{
		Capacity: 5500 * units.Kbps, Steps: drive(), Jitter: 5 * time.Millisecond,
		Queue: netem.Queue{Size: 500 * time.Millisecond},
	}},
}

// drive is an hour of driving in and out of a cell's reach, once every 100 s.
func drive() (steps []netem.Step) {
	lap := []units.Bitrate{5500, 6200, 4800, 5400, 3100, 2200, 2600, 1800, 900, 600, 800, 550, 1100, 2100, 2500, 1900, 3200, 5000, 6500, 5800}
	const each = 5 * time.Second
	for n := 1; n < int(time.Hour/each); n++ {
		steps = append(steps, netem.Step{At: time.Duration(n) * each, Capacity: lap[n%len(lap)] * units.Kbps})
	}
	return steps
}

// setting is what the page chooses, and is told.
type setting struct {
	Place    string        `json:"place"`
	Capacity units.Bitrate `json:"capacity"` // in a choice, zero is the place's own
}

// network is the link between the relays and the browser.
type network struct {
	link *link.Link

	mu    sync.Mutex
	place string
	spec  netem.Spec
	since time.Time
}

func newNetwork() *network {
	n := &network{place: "office", spec: places["office"], since: time.Now()}
	n.link = link.NewLink(n.spec, n.since, 1)
	return n
}

func (n *network) choose(s setting) error {
	spec, known := places[s.Place]
	switch {
	case !known:
		return fmt.Errorf("there is no place %q; choose office, hotel or van", s.Place)
	case s.Capacity == 0:
	case s.Capacity < leastCapacity || s.Capacity > mostCapacity:
		return fmt.Errorf("a capacity of %v is not between %v and %v", s.Capacity, leastCapacity, mostCapacity)
	default:
		spec.Capacity, spec.Steps = s.Capacity, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.place, n.spec, n.since = s.Place, spec, time.Now()
	n.link.Reshape(spec)
	return nil
}

func (n *network) current() setting {
	n.mu.Lock()
	defer n.mu.Unlock()
	s, elapsed := setting{n.place, n.spec.Capacity}, time.Since(n.since)
	for _, step := range n.spec.Steps {
		if step.At <= elapsed {
			s.Capacity = step.Capacity
		}
	}
	return s
}
