package search

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// crowdLength leaves steady time before and after a change half-way.
const crowdLength = 200 // seconds

// Told is what a crowd's operator has told the relays of it.
type Told string

// Either may be told, or nothing.
const (
	Addresses Told = "addresses"
	Capacity  Told = "capacity" // too: the link's at the start, which steps and other traffic make wrong
)

// crowd is a plan in the making, of many viewers behind one queue.
type crowd struct {
	generator
	Plan
	size        int
	least, most float64 // kbps for each viewer: barely enough for base, and plenty
	capacity    float64
	uplink      []string
	own         []string // each viewer's link, behind the uplink
}

// generateCrowd makes up a plan of one shared link. Its size, its queue and how
// full it is are drawn freely, but it gets only one twist, which a survey can
// then blame.
func generateCrowd(seed uint64, told Told) Plan {
	c := crowd{generator: generator{rand.New(rand.NewPCG(seed, 0xc20fd))}, Plan: Plan{seed: seed, duration: crowdLength * time.Second}}
	c.size = int(math.Round(c.scaled(2, 100)))
	if c.IntN(40) == 0 {
		c.size = int(c.scaled(100, 1000))
	}
	c.relays = min(2+c.size/20, 12)
	c.label("viewers", float64(c.size), 2, 6, 21, 101)
	c.drawCameras()
	c.drawUplink()
	c.join("crowd", c.size, fmt.Sprintf("join: {at: 0s, over: %.0fs}", c.scaled(3, 20)))

	twist := twists[seed%uint64(len(twists))]
	c.Labels = append(c.Labels, "twist: "+twist.name)
	twist.apply(&c)
	c.links = append(c.links, group{name: "uplink", link: c.uplink})
	switch told {
	case Addresses:
		c.settings = []string{"sites: [{name: uplink}]"}
	case Capacity:
		c.settings = []string{fmt.Sprintf("sites: [{name: uplink, capacity: %.0fkbps}]", c.capacity)}
	}
	return c.Plan
}

// twists are what may happen to a crowd, or set it apart.
var twists = []struct {
	name  string
	apply func(*crowd)
}{
	{"none", func(*crowd) {}},
	{"steps", func(c *crowd) {
		c.uplink = append(c.uplink, fmt.Sprintf("steps: [{at: %.1fs, capacity: %.0fkbps}, {at: %.1fs, capacity: %.0fkbps}]",
			c.between(50, 70), c.redraw(), c.between(120, 140), c.redraw()))
	}},
	{"constant traffic", func(c *crowd) {
		c.cross("kind: cbr, rate: %.0fkbps, from: %.0fs", c.spare()*c.between(0.1, 0.7), max(0, c.between(-50, 100)))
	}},
	{"on/off traffic", func(c *crowd) {
		c.cross("kind: onoff, rate: %.0fkbps, burst: %.1fs, idle: %.1fs", c.spare()*c.between(0.05, 0.4), c.scaled(0.5, 4), c.scaled(2, 12))
	}},
	{"TCP", func(c *crowd) {
		c.cross("kind: tcp, flows: %d, from: %.0fs, until: %.0fs", 1+c.IntN(3), max(0, c.between(-30, 60)), c.between(120, 260))
	}},
	{"coming and going", func(c *crowd) {
		c.join("leavers", c.part(), fmt.Sprintf("leave: {at: %.0fs, over: %.0fs}", c.between(60, 140), c.scaled(1, 40)))
		c.join("latecomers", c.part(), fmt.Sprintf("join: {at: %.0fs, over: %.0fs}", c.between(50, 120), c.scaled(1, 40)))
	}},
	{"hops", func(c *crowd) {
		c.viewers[0].traits = append(c.viewers[0].traits, fmt.Sprintf("hop_every: %.0fs", c.scaled(30, 150)))
	}},
	{"an inner queue", func(c *crowd) {
		count := max(2, c.part())
		inner := c.join("inner", count)
		inner.link = c.queue("inner queue", float64(count)*c.scaled(c.least, c.most))
	}},
	{"slow links of their own", func(c *crowd) {
		slow := c.join("slow", c.part())
		slow.link = []string{fmt.Sprintf("capacity: [%.0fkbps, %.0fkbps]", 1.5*c.least, c.most), "delay: [5ms, 30ms]", "jitter: 3ms"}
	}},
	{"loss", func(c *crowd) {
		c.uplink = append(c.uplink, fmt.Sprintf("loss: {rate: %.2f%%}", c.scaled(0.1, 2)))
	}},
	{"faults", func(c *crowd) {
		c.relays++
		for at := c.between(20, 70); at < crowdLength-20; at += c.between(40, 80) {
			c.faults = append(c.faults, fmt.Sprintf("at: %.3fs, %s", at, c.fault()))
		}
	}},
}

func (c *crowd) drawCameras() {
	layers, traits := usualLayers, []string{fmt.Sprintf("count: %d", 1+c.IntN(min(2+c.size/4, 40)))}
	if c.IntN(4) == 0 {
		layers = []float64{c.scaled(150, 500)}
		for range 1 + min(c.IntN(4), 1) {
			layers = append(layers, layers[len(layers)-1]*c.scaled(2, 4))
		}
		traits = append(traits, layersTrait(layers), "fps: "+c.oneOf("15", "25", "30", "60"), fmt.Sprintf("keyframe_ratio: %.1f", c.between(3, 6)))
		c.Labels = append(c.Labels, "cameras: other layers")
	}
	c.least, c.most = 1.07*wire(layers[0]), 1.5*wire(layers[len(layers)-1])
	c.cameras = []group{{
		name:   "cam",
		traits: traits,
		link:   []string{fmt.Sprintf("capacity: %.0fkbps", 2*c.most), "delay: [5ms, 30ms]"},
	}}
}

func (c *crowd) drawUplink() {
	c.capacity = c.redraw()
	c.label("times what base needs", c.capacity/float64(c.size)/c.least, 1, 1.4, 3)
	c.uplink = c.queue("queue", c.capacity)
	c.maybe(&c.uplink, 0.3, "nat: false")
	if c.IntN(2) == 0 {
		c.own = []string{"capacity: [20Mbps, 80Mbps]", "delay: 2ms", fmt.Sprintf("jitter: %.1fms", c.between(1, 4)), fmt.Sprintf("batch: %.0fms", c.between(2, 8))}
		c.Labels = append(c.Labels, "last hop: Wi-Fi")
	}
}

// queue returns the keys of a shared link.
func (c *crowd) queue(label string, capacity float64) []string {
	kind := c.oneOf("droptail", "droptail", "droptail", "codel", "fq_codel", "policer")
	c.Labels = append(c.Labels, label+": "+kind)
	return []string{
		"shared: true", fmt.Sprintf("capacity: %.0fkbps", capacity), fmt.Sprintf("delay: %.0fms", c.scaled(3, 30)),
		fmt.Sprintf("queue: {kind: %s, size: %.0fms}", kind, c.scaled(50, 400)),
	}
}

// join adds a group of viewers behind the uplink.
func (c *crowd) join(name string, count int, traits ...string) *group {
	c.viewers = append(c.viewers, group{
		name: name, camera: "cam, zipf: 1", behind: "uplink", link: c.own,
		traits: append(traits, fmt.Sprintf("count: %d", count)),
	})
	return &c.viewers[len(c.viewers)-1]
}

func (c *crowd) cross(format string, args ...any) {
	c.uplink = append(c.uplink, "cross: [{"+fmt.Sprintf(format, args...)+"}]")
}

// redraw returns a capacity for the whole crowd.
func (c *crowd) redraw() float64 { return float64(c.size) * c.scaled(c.least, c.most) }

// spare returns what the base layer leaves of the uplink.
func (c *crowd) spare() float64 { return max(c.capacity-float64(c.size)*c.least, 20) }

// part returns a number of viewers for whose base layer the uplink has room, or one.
func (c *crowd) part() int {
	return max(1, int(min(float64(c.size), c.spare()/c.least)*c.scaled(0.05, 0.5)))
}

// label files the plan under the last of the bands that value has reached.
func (c *crowd) label(what string, value float64, bands ...float64) {
	for len(bands) > 1 && value >= bands[1] {
		bands = bands[1:]
	}
	c.Labels = append(c.Labels, fmt.Sprintf("%s: from %3g", what, bands[0]))
}
