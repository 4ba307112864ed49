// Package headroom sets how far a relay's heap may grow between collections.
//
// Forwarding makes no garbage, so Go's habit of letting the heap double would only waste memory.
// But a handshake makes a quarter of a megabyte, and in a storm of them a small heap is collected
// dozens of times a second. So the room follows the garbage, and is given back after a storm.
package headroom

import (
	"context"
	"math/bits"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	leastPercent = 15 // as GOGC
	// Room has a price even when it has been given back: the sessions that were made among the garbage
	// keep their pages. So it is for half a second's, but in a storm. That begins at stormRate bytes a
	// second, which is about 300 handshakes, and ends at a quarter of it.
	stormRate, stormRoom = 64 << 20, 64 << 20
	looks                = 10 // a second
)

// Govern sets the collector's pace until ctx ends. It is for a program's main.
func Govern(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	g, before, set := governor{}, samples[0].Value.Uint64(), 0
	for tick := time.Tick(time.Second / looks); ctx.Err() == nil; <-tick {
		metrics.Read(samples)
		percent, giveBack := g.look(samples[0].Value.Uint64()-before, samples[1].Value.Uint64()+samples[2].Value.Uint64())
		if percent = max(percent, forMarking(samples[3].Value.Uint64(), samples[1].Value.Uint64())); percent != set {
			debug.SetGCPercent(percent)
		}
		if set = percent; giveBack {
			runtime.GC()         // what is in a pool outlives one collection
			debug.FreeOSMemory() // or Go would take minutes over it
		}
	}
}

// forMarking returns the least GOGC for a heap of which so many bytes hold pointers, since those are what a collection
// costs. Video holds none, but thousands of idle sessions are little else. It is rounded, so that it seldom changes.
func forMarking(scannable, live uint64) (percent int) {
	return 10 * int(6*min(scannable, live)/max(live, 1))
}

type governor struct {
	allocated      [looks]uint64 // at each look of the last second
	oldest         int
	storm, swollen bool
}

// look returns GOGC, given the bytes that were ever allocated and those in use, and whether there is room to give back.
func (g *governor) look(allocated, live uint64) (percent int, giveBack bool) {
	rate := allocated - g.allocated[g.oldest]
	g.allocated[g.oldest], g.oldest = allocated, (g.oldest+1)%looks
	room := uint64(1) << bits.Len64(rate/2) / 2 // a power of two, since each change stops the world
	if g.storm = rate >= stormRate || g.storm && rate >= stormRate/4; g.storm {
		room = stormRoom
	}
	const leastHeap = 4 << 20 // that Go reckons with
	percent = max(leastPercent, int(100*room/max(live, leastHeap)))
	giveBack = g.swollen && percent == leastPercent
	g.swollen = percent >= 2*leastPercent || g.swollen && !giveBack
	return percent, giveBack
}
