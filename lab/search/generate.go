package search

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// Scope is what may go into a plan, besides cameras and viewers on links of their own.
type Scope struct {
	Shared bool // links that several viewers share
	Faults bool // several relays, and faults among them
	// Cluster replaces all that with short plans of plain links and many faults.
	Cluster bool
	// Uplinks and Encoders each replace it with one camera that is hard in that way.
	Uplinks, Encoders bool
	// Crowds replaces it with one link, and up to a thousand viewers behind it.
	Crowds bool
	Told   Told
}

const (
	length           = 200 // seconds
	cameraGroups     = 3
	viewersPerCamera = 3
)

// Generate makes up a plan. The same seed and scope give the same one.
func Generate(seed uint64, scope Scope) Plan {
	switch {
	case scope.Cluster:
		return generateCluster(seed)
	case scope.Crowds:
		return generateCrowd(seed, scope.Told)
	case scope.Uplinks:
		return generateUplink(seed)
	case scope.Encoders:
		return generateEncoder(seed)
	}
	g := generator{rand.New(rand.NewPCG(seed, 0x5ea7c4))}
	p := Plan{seed: seed, duration: length * time.Second, relays: 1}
	for i := range cameraGroups {
		camera, layers := g.camera(fmt.Sprintf("cam%d", i))
		p.cameras = append(p.cameras, camera)
		for j := range viewersPerCamera {
			viewer := g.viewer(fmt.Sprintf("view%d%c", i, 'a'+j), layers, scope.Shared && j == 0)
			viewer.camera = camera.name
			p.viewers = append(p.viewers, viewer)
		}
	}
	if scope.Faults {
		p.relays = 3 + g.IntN(3)
		// Each fault is over before the next, so some relay can always serve.
		for at := g.between(5, 50); at < length-20; at += g.between(16, 45) {
			p.faults = append(p.faults, fmt.Sprintf("at: %.3fs, %s", at, g.fault()))
		}
	}
	return p
}

// generator draws rates in kbps, and times in the unit that it writes them in.
type generator struct{ *rand.Rand }

func (g generator) between(least, most float64) float64 { return least + (most-least)*g.Float64() }

// scaled draws evenly on a logarithmic scale.
func (g generator) scaled(least, most float64) float64 {
	return least * math.Pow(most/least, g.Float64())
}

func (g generator) oneOf(options ...string) string { return options[g.IntN(len(options))] }

// maybe adds a trait to a list, with a chance.
func (g generator) maybe(list *[]string, chance float64, format string, args ...any) {
	if g.Float64() < chance {
		*list = append(*list, fmt.Sprintf(format, args...))
	}
}

func (g generator) clock(list *[]string) {
	g.maybe(list, 0.5, "clock: {offset: %.1fs, drift_ppm: %.0f}", g.between(-3600, 3600), g.between(-200, 200))
}

func (g generator) camera(name string) (group, []float64) {
	c, layers := group{name: name}, usualLayers
	if g.IntN(2) == 0 {
		layers = []float64{g.scaled(150, 600)}
		for range []int{0, 1, 1, 2, 2, 2}[g.IntN(6)] {
			layers = append(layers, layers[len(layers)-1]*g.scaled(1.8, 4.5))
		}
		c.traits = append(c.traits, layersTrait(layers))
	}
	g.maybe(&c.traits, 0.3, "count: 2")
	g.maybe(&c.traits, 0.4, "fps: %s", g.oneOf("10", "15", "24", "25", "50", "60"))
	g.maybe(&c.traits, 0.3, "frame_spread: %.0f%%", g.between(0, 35))
	g.maybe(&c.traits, 0.4, "keyframe_ratio: %.1f", g.between(2, 8))
	if g.IntN(5) == 0 {
		c.traits = append(c.traits, fmt.Sprintf("keyframes_on_request: false, keyframe_every: %.1fs", g.between(1, 4)))
	} else {
		g.maybe(&c.traits, 0.3, "keyframe_every: %.1fs", g.scaled(1, 60))
	}
	g.maybe(&c.traits, 0.25, "encode_delay: %.0fms", g.between(5, 80))
	g.clock(&c.traits)

	var total float64
	for _, rate := range layers {
		total += rate
	}
	c.link = []string{fmt.Sprintf("capacity: %.0fkbps", total*g.scaled(1.2, 4)), fmt.Sprintf("delay: %.0fms", g.scaled(2, 50))}
	g.maybe(&c.link, 0.3, "jitter: %.1fms", g.between(1, 5))
	g.maybe(&c.link, 0.2, "loss: {rate: %.2f%%}", g.scaled(0.05, 1))
	g.maybe(&c.link, 0.15, "%s", g.steps(1.3*layers[0], 2*total))
	return c, layers
}

func (g generator) viewer(name string, layers []float64, shared bool) group {
	v := group{name: name}
	least, most := 1.1*layers[0], 2.5*layers[len(layers)-1]
	if shared {
		count := math.Round(g.scaled(2, 30))
		v.traits = append(v.traits, fmt.Sprintf("count: %.0f", count))
		v.link = append(v.link, "shared: true")
		g.maybe(&v.link, 0.3, "nat: false")
		least, most = 1.2*count*least, count*most
	}
	g.maybe(&v.traits, 0.15, "hop_every: %.0fs", g.scaled(15, 120))
	g.maybe(&v.traits, 0.15, "rebind_every: %.0fs", g.scaled(30, 150))
	g.maybe(&v.traits, 0.2, "reports_per_second: %s", g.oneOf("5", "10", "50"))
	g.clock(&v.traits)

	capacity := g.scaled(least, most)
	var cross []string
	g.maybe(&cross, 0.1, "{kind: cbr, rate: %.0fkbps, from: %.0fs}", capacity*g.between(0.1, 0.6), g.between(0, length/2))
	g.maybe(&cross, 0.1, "{kind: onoff, rate: %.0fkbps, burst: %.1fs, idle: %.1fs}", capacity*g.between(0.1, 0.6), g.scaled(0.2, 5), g.scaled(1, 20))
	g.maybe(&cross, 0.1, "{kind: tcp, flows: %d, from: %.0fs, until: %.0fs}", 1+g.IntN(2), g.between(0, 60), g.between(70, length))
	v.link = append(v.link, fmt.Sprintf("capacity: %.0fkbps", capacity), fmt.Sprintf("delay: %.0fms", g.scaled(2, 100)))
	if cross != nil {
		v.link = append(v.link, "cross: ["+strings.Join(cross, ", ")+"]")
	}
	g.maybe(&v.link, 0.5, "queue: {kind: %s, size: %.0fms}", g.oneOf("droptail", "droptail", "codel", "fq_codel", "policer"), g.scaled(50, 1000))
	g.maybe(&v.link, 0.35, "jitter: %.1fms", g.scaled(1, 15))
	g.maybe(&v.link, 0.25, "batch: %.0fms", g.between(2, 15))
	g.maybe(&v.link, 0.3, "loss: {rate: %.2f%%, burst: %s}", g.scaled(0.1, 2), g.oneOf("1", "1", "2", "4"))
	g.maybe(&v.link, 0.1, "reorder: %.2f%%", g.scaled(0.05, 1))
	g.maybe(&v.link, 0.1, "duplicate: %.2f%%", g.scaled(0.05, 1))
	g.maybe(&v.link, 0.3, "%s", g.steps(0.6*least, most))
	g.maybe(&v.link, 0.15, "outages: [{at: %.1fs, for: %.2fs}]", g.between(5, length-50), g.scaled(0.1, 40))
	if !shared {
		g.maybe(&v.link, 0.15, "reverse: {capacity: %.0fkbps, loss: {rate: %.1f%%}}", g.scaled(100, 1000), g.between(0, 5))
	}
	return v
}

func (g generator) steps(least, most float64) string {
	times := make([]float64, 1+g.IntN(3))
	for i := range times {
		times[i] = g.between(10, length-40)
	}
	slices.Sort(times)
	var steps []string
	for _, at := range times {
		steps = append(steps, fmt.Sprintf("{at: %.1fs, capacity: %.0fkbps}", at, g.scaled(least, most)))
	}
	return "steps: [" + strings.Join(steps, ", ") + "]"
}

func (g generator) fault() string {
	hit := fmt.Sprintf("relay: %s, for: %.2fs", g.oneOf("busiest", "busiest", "random"), g.scaled(0.3, 12))
	return g.oneOf(
		"do: kill, "+hit,
		"do: pause, "+hit,
		"do: drain, "+hit,
		"do: isolate, "+hit,
		fmt.Sprintf("do: isolate, %s, from: %s, direction: %s", hit, g.oneOf("all", "viewers", "cameras", "cluster"), g.oneOf("both", "inbound", "outbound")),
		fmt.Sprintf("do: stall, %s, each: %.0fms, every: %.1fs", hit, g.between(20, 160), g.between(0.5, 2)),
		fmt.Sprintf("do: slow_feedback, %s, lag: %.0fms", hit, g.between(50, 350)),
		fmt.Sprintf("do: control_down, for: %.0fs", g.between(5, 60)),
	)
}
