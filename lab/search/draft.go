package search

import (
	"fmt"
	"math"
	"time"
)

const (
	// draftLength gives 90 s or more of steady time, of which a promise's 1% is about a second.
	draftLength = 130 // seconds
	// copies is how many viewers get a link that a case has drawn. They differ only
	// in their luck. With many more, nearly every case would break, and the share
	// that does could not tell two designs apart.
	copies = 8
)

// draft is a case in the making. It begins as one relay and one ideal camera on
// a roomy uplink, to which a kind adds its viewers and its one difficulty.
type draft struct {
	generator
	Plan
	camera *group
}

// newDraft draws the scenario's own seed too. Were it the case's, the cases of all
// kinds with that seed would share their luck, and be no independent evidence.
func newDraft(g generator) *draft {
	d := &draft{generator: g, Plan: Plan{seed: uint64(g.Uint32()), duration: draftLength * time.Second, relays: 1}}
	d.cameras = []group{{name: "cam", link: []string{capacity(20_000), d.delay(5, 20)}}}
	d.camera = &d.cameras[0]
	return d
}

// watch adds a group of viewers, each with a copy of the link. The group may be changed until the next is added.
func (d *draft) watch(name string, count int, link ...string) *group {
	d.viewers = append(d.viewers, group{name: name, camera: "cam, zipf: 1", link: link})
	return d.viewers[len(d.viewers)-1].with("count: %d", count)
}

// link gives a case its only viewers.
func (d *draft) link(keys ...string) { d.watch("view", copies, keys...) }

func (d *draft) strike(at float64, format string, args ...any) {
	d.faults = append(d.faults, fmt.Sprintf("at: %.3fs, ", at)+fmt.Sprintf(format, args...))
}

func (g *group) with(format string, args ...any) *group {
	g.traits = append(g.traits, fmt.Sprintf(format, args...))
	return g
}

// wire returns a layer's rate with its headers, as the promises reckon it.
func wire(payload float64) float64 { return 1.05*payload + 10 }

func capacity(kbps float64) string { return fmt.Sprintf("capacity: %.0fkbps", kbps) }

func (g generator) count(least, most float64) int { return int(math.Round(g.scaled(least, most))) }

// anyRate draws a capacity from just enough for the base layer to twice the top's.
func (g generator) anyRate() float64 { return g.scaled(400, 7500) }

// roomyRate draws a capacity that one of the layers half fills, or less. Its
// keyframes cross quickly, and there is room for parity.
func (g generator) roomyRate() float64 {
	return wire(usualLayers[g.IntN(len(usualLayers))]) * g.between(2, 3)
}

func (g generator) delay(least, most float64) string {
	return fmt.Sprintf("delay: %.0fms", g.scaled(least, most))
}

func (g generator) jitter(least, most float64) string {
	return fmt.Sprintf("jitter: %.1fms", g.scaled(least, most))
}

// buffer draws a queue of one of the kinds, and of a size in milliseconds.
func (g generator) buffer(least, most float64, kinds ...string) string {
	return fmt.Sprintf("queue: {kind: %s, size: %.0fms}", g.oneOf(kinds...), g.scaled(least, most))
}

func (g generator) shaper() string {
	return fmt.Sprintf("queue: {kind: shaper, size: %.0fms, burst: %.0fms}", g.scaled(50, 400), g.scaled(5, 200))
}

// loss draws a share in percent, lost one packet at a time or in short bursts.
func (g generator) loss(least, most float64) string {
	return fmt.Sprintf("loss: {rate: %.2f%%, %s}", g.scaled(least, most),
		g.oneOf("burst: 1", "burst: 2", fmt.Sprintf("lasts: %.0fms", g.scaled(5, 30))))
}

// download draws a greedy TCP flow that is there from the start or comes later, and may end.
func (g generator) download(flavours ...string) string {
	return fmt.Sprintf("cross: [{kind: tcp, flavour: %s, from: %.0fs, until: %.0fs}]",
		g.oneOf(flavours...), max(0, g.between(-20, 40)), g.between(80, 160))
}

// awful draws a link that is thin and jittery, and loses 6 to 20%.
func (g generator) awful() []string {
	return []string{capacity(g.scaled(500, 2000)), g.delay(30, 80), g.jitter(3, 12), g.loss(6, 20)}
}

// assorted is a clean link of which each viewer draws its own capacity and delay.
func assorted() []string {
	return []string{"capacity: [400kbps, 6Mbps]", "delay: [5ms, 80ms]", "jitter: 2ms"}
}
