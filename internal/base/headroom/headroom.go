// Package headroom sets how far a relay's heap may grow between collections.
//
// Forwarding makes no garbage, so Go's habit of letting the heap double would only waste memory.
// But a handshake makes a quarter of a megabyte, and in a storm of them a small heap is collected
// dozens of times a second. So there is more room while that lasts, and it is then given back.
package headroom

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	calmPercent = 40       // as GOGC
	stormRoom   = 64 << 20 // bytes
	// A storm is stormGarbage bytes in a period, which is about a hundred handshakes a second. It is over after calmPeriods without.
	period, stormGarbage, calmPeriods = 100 * time.Millisecond, 2 << 20, 10
)

// Govern sets the collector's pace until ctx ends. It is for a program's main.
func Govern(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	g, set := governor{allocated: samples[0].Value.Uint64()}, 0
	for tick := time.Tick(period); ctx.Err() == nil; <-tick {
		metrics.Read(samples)
		percent := g.percent(samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64())
		if percent != set {
			debug.SetGCPercent(percent)
		}
		if percent == calmPercent && set > percent {
			debug.FreeOSMemory() // or Go would take minutes over it
		}
		set = percent
	}
}

type governor struct {
	allocated uint64 // in all, by the last period's end
	stormy    int    // for so many more periods
}

// percent returns GOGC for the next period, given the bytes that were ever allocated, and those in use.
func (g *governor) percent(allocated, live uint64) int {
	g.stormy = max(g.stormy-1, 0)
	if allocated-g.allocated >= stormGarbage {
		g.stormy = calmPeriods
	}
	if g.allocated = allocated; g.stormy == 0 {
		return calmPercent
	}
	const leastHeap = 4 << 20 // that Go reckons with
	return max(calmPercent, int(100*stormRoom/max(live, leastHeap)))
}
