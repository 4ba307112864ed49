package search

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// clusterLength is short, so that hundreds of schedules can be tried.
const clusterLength = 60 // seconds

// generateCluster makes up a plan that is hard on the cluster and easy on the
// links: faults come close together and at times overlap, and relays are so
// small that the popular camera spills over several.
func generateCluster(seed uint64) Plan {
	g := generator{rand.New(rand.NewPCG(seed, 0xc105e7))}
	const viewers, groups = 24, 3
	p := Plan{seed: seed, duration: clusterLength * time.Second, relays: 4 + g.IntN(3)}
	// Any two relays may be down at once, and the rest must hold everyone.
	g.maybe(&p.settings, 0.7, "relay_capacity: %d", 14+g.IntN(20))
	g.maybe(&p.settings, 0.7, "backbone: {delay: %.0fms}", g.scaled(1, 15))

	cameras := group{name: "cam", traits: []string{"count: 4", "layers: [200kbps, 500kbps, 1200kbps]"}}
	cameras.link = []string{"capacity: [2.6Mbps, 6Mbps]", "delay: [5ms, 40ms]"}
	g.maybe(&cameras.link, 0.2, "loss: {rate: %.2f%%}", g.scaled(0.05, 0.5))
	g.clock(&cameras.traits)
	p.cameras = []group{cameras}
	for i := range groups {
		v := group{name: fmt.Sprintf("view%d", i), camera: "cam, zipf: 1.5"}
		v.traits = []string{fmt.Sprintf("count: %d", viewers/groups)}
		v.link = []string{"capacity: [350kbps, 3Mbps]", "delay: [5ms, 60ms]"}
		g.maybe(&v.traits, 0.3, "join: {at: 0s, over: %.0fs}", g.between(5, 40))
		g.maybe(&v.traits, 0.2, "hop_every: %.0fs", g.scaled(10, 60))
		g.maybe(&v.traits, 0.1, "rebind_every: %.0fs", g.scaled(20, 60))
		g.maybe(&v.link, 0.3, "jitter: %.1fms", g.scaled(1, 5))
		g.maybe(&v.link, 0.2, "loss: {rate: %.2f%%}", g.scaled(0.1, 2))
		g.maybe(&v.link, 0.1, "outages: [{at: %.1fs, for: %.2fs}]", g.between(5, 45), g.scaled(0.2, 8))
		g.clock(&v.traits)
		p.viewers = append(p.viewers, v)
	}

	// No more than two faults on relays are in force at once.
	var ends [2]float64
	for at := g.between(1, 12); at < clusterLength-8; at += g.scaled(0.2, 20) {
		if at = max(at, min(ends[0], ends[1])); at >= clusterLength-8 {
			break
		}
		lasts := g.scaled(0.3, 12)
		ends = [2]float64{max(ends[0], ends[1]), at + lasts + 2}
		p.faults = append(p.faults, fmt.Sprintf("at: %.3fs, for: %.2fs, %s", at, lasts, g.relayFault()))
	}
	g.maybe(&p.faults, 0.4, "at: %.3fs, for: %.0fs, do: control_down", g.between(0, 40), g.between(5, 40))
	return p
}

func (g generator) relayFault() string {
	cut := fmt.Sprintf("do: isolate, from: %s, direction: %s",
		g.oneOf("all", "viewers", "cameras", "cluster"), g.oneOf("both", "inbound", "outbound"))
	return g.oneOf(
		"do: kill", "do: kill", "do: pause", "do: drain", cut, cut, cut,
		fmt.Sprintf("do: stall, each: %.0fms, every: %.1fs", g.between(20, 150), g.between(0.5, 2)),
		fmt.Sprintf("do: slow_feedback, lag: %.0fms", g.between(50, 400)),
	) + ", relay: " + g.oneOf("busiest", "random", `"camera:cam-0"`)
}
