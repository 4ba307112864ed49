package search

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// One bad camera spoils the picture for all who watch it. These plans put the
// whole difficulty on its side, so that a loss has only one place to come from.

// fibre is a viewer's link that limits nothing.
var fibre = []string{"capacity: 100Mbps", "delay: 15ms"}

// generateUplink makes up one camera on a hard uplink, and a viewer on fibre.
func generateUplink(seed uint64) Plan {
	g := generator{rand.New(rand.NewPCG(seed, 0x0b11c))}
	camera, layers := group{name: "cam"}, usualLayers
	if g.IntN(3) == 0 {
		camera, layers = g.encoder("cam")
	}
	// Half of all capacities lie just either side of what some of the layers must be carried on.
	capacity := func() float64 {
		if g.IntN(2) == 0 {
			return carrying(layers[:1+g.IntN(len(layers))]) * g.between(0.9, 1.15)
		}
		return g.scaled(carrying(layers[:1]), 3*carrying(layers))
	}
	rate, link := capacity(), &camera.link
	switch g.IntN(20) {
	case 0, 1:
		other := rate * g.between(0.1, 1)
		rate += other
		g.maybe(link, 1, "cross: [{kind: cbr, rate: %.0fkbps, from: %ss}]", other, g.oneOf("0", "70"))
	case 2:
		g.maybe(link, 1, "cross: [{kind: onoff, rate: %.0fkbps, burst: %.1fs, idle: %.1fs}]", rate*g.between(0.1, 0.5), g.scaled(0.2, 5), g.scaled(1, 20))
	case 3, 4:
		rate *= 2
		g.maybe(link, 1, "cross: [{kind: tcp, flows: 1, from: %.0fs, until: %.0fs}]", g.between(0, 60), g.between(100, length))
	case 5, 6:
		count := 2 + g.IntN(3)
		rate *= float64(count)
		camera.traits = append(camera.traits, fmt.Sprintf("count: %d", count))
		g.maybe(link, 1, "shared: true")
	case 7, 8, 9, 10, 11:
		g.maybe(link, 1, "steps: [{at: %.1fs, capacity: %.0fkbps}, {at: %.1fs, capacity: %.0fkbps}]",
			g.between(20, 80), capacity(), g.between(90, 150), capacity())
	}
	*link = append(*link, fmt.Sprintf("capacity: %.0fkbps", rate), fmt.Sprintf("delay: %.0fms", g.scaled(5, 60)))
	g.maybe(link, 0.5, "queue: {kind: %s, size: %.0fms}", g.oneOf("droptail", "droptail", "codel", "fq_codel", "policer"), g.scaled(50, 1000))
	g.maybe(link, 0.3, "jitter: %.1fms", g.scaled(1, 15))
	g.maybe(link, 0.2, "batch: %.0fms", g.between(2, 15))
	g.maybe(link, 0.3, "loss: {rate: %.2f%%, burst: %s}", g.scaled(0.1, 2), g.oneOf("1", "1", "2", "4"))
	g.maybe(link, 0.1, "outages: [{at: %.1fs, for: %.2fs}]", g.between(5, length-50), g.scaled(0.1, 20))
	return Plan{
		seed: seed, duration: length * time.Second, relays: 1,
		cameras: []group{camera}, viewers: []group{{name: "view", camera: "cam", link: fibre}},
	}
}

// generateEncoder makes up an odd camera on a clean uplink, and viewers on plain links.
func generateEncoder(seed uint64) Plan {
	g := generator{rand.New(rand.NewPCG(seed, 0xe2c0de))}
	camera, layers := g.encoder("cam")
	camera.link = []string{fmt.Sprintf("capacity: %.0fkbps", carrying(layers)*g.scaled(1.2, 4)), fmt.Sprintf("delay: %.0fms", g.scaled(5, 40))}
	p := Plan{seed: seed, duration: length * time.Second, relays: 1, cameras: []group{camera}}
	for i := range viewersPerCamera {
		v := group{name: fmt.Sprintf("view%c", 'a'+i), camera: "cam"}
		capacity := g.scaled(1.1*carrying(layers[:1]), 3*layers[len(layers)-1])
		v.link = []string{fmt.Sprintf("capacity: %.0fkbps", capacity), fmt.Sprintf("delay: %.0fms", g.scaled(5, 50))}
		g.maybe(&v.link, 0.3, "jitter: %.1fms", g.scaled(1, 5))
		g.clock(&v.traits)
		p.viewers = append(p.viewers, v)
	}
	return p
}

var usualLayers = []float64{300, 1200, 3500}

// carrying returns the least uplink that must carry all of these layers.
func carrying(layers []float64) (capacity float64) {
	for _, rate := range layers {
		capacity += (1.05*rate + 10) / 0.95
	}
	return capacity
}

// encoder makes up a camera, a little further from the usual than camera does, and no uplink.
func (g generator) encoder(name string) (group, []float64) {
	c, layers := group{name: name}, usualLayers
	if g.IntN(2) == 0 {
		layers = []float64{g.scaled(150, 1000)}
		for range []int{0, 1, 1, 2, 2, 2}[g.IntN(6)] {
			layers = append(layers, min(layers[len(layers)-1]*g.scaled(1.4, 6), 8000*float64(len(layers))))
		}
		c.traits = append(c.traits, layersTrait(layers))
	}
	g.maybe(&c.traits, 0.5, "fps: %s", g.oneOf("10", "15", "15", "25", "25", "60", "60"))
	g.maybe(&c.traits, 0.3, "frame_spread: %.0f%%", g.between(0, 40))
	g.maybe(&c.traits, 0.4, "keyframe_ratio: %.1f", g.between(2, 10))
	if g.IntN(5) == 0 {
		c.traits = append(c.traits, fmt.Sprintf("keyframes_on_request: false, keyframe_every: %.1fs", g.scaled(1, 5)))
	} else {
		g.maybe(&c.traits, 0.4, "keyframe_every: %.1fs", g.scaled(1, 10))
	}
	g.maybe(&c.traits, 0.25, "encode_delay: %.0fms", g.scaled(10, 150))
	g.clock(&c.traits)
	return c, layers
}

func layersTrait(layers []float64) string {
	var rates []string
	for _, rate := range layers {
		rates = append(rates, fmt.Sprintf("%.0fkbps", rate))
	}
	return "layers: [" + strings.Join(rates, ", ") + "]"
}
