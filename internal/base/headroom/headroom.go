// Package headroom sets how far a relay's heap may grow between collections.
//
// Forwarding makes no garbage, so Go's habit of letting the heap double would only waste memory.
// But a handshake makes a quarter of a megabyte, and in a storm of them a small heap is collected
// dozens of times a second. So the room follows the garbage, and is given back after a storm.
package headroom

import (
	"context"
	"math/bits"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// The room is for up to so many seconds of garbage, between leastPercent of the heap (as GOGC) and mostRoom.
	seconds, leastPercent, mostRoom = 4, 15, 64 << 20
	// A storm has had mostRoom, and is over when it needs under calmRoom.
	calmRoom = mostRoom / 4
	looks    = 10 // a second
)

// Govern sets the collector's pace until ctx ends. It is for a program's main.
func Govern(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	g, before, set := governor{}, samples[0].Value.Uint64(), 0
	for tick := time.Tick(time.Second / looks); ctx.Err() == nil; <-tick {
		metrics.Read(samples)
		percent, giveBack := g.look(samples[0].Value.Uint64()-before, samples[1].Value.Uint64()+samples[2].Value.Uint64())
		if percent != set {
			debug.SetGCPercent(percent)
		}
		if set = percent; giveBack {
			debug.FreeOSMemory() // or Go would take minutes over it
		}
	}
}

type governor struct {
	allocated [looks]uint64 // at each look of the last second
	oldest    int
	storm     bool
}

// look returns GOGC, given the bytes that were ever allocated and those in use, and whether a storm has just ended.
func (g *governor) look(allocated, live uint64) (percent int, giveBack bool) {
	room := seconds * (allocated - g.allocated[g.oldest])
	room = min(uint64(1)<<bits.Len64(room)/2, mostRoom) // a power of two, since each change stops the world
	g.allocated[g.oldest], g.oldest = allocated, (g.oldest+1)%looks
	giveBack = g.storm && room < calmRoom
	g.storm = room == mostRoom || g.storm && !giveBack
	const leastHeap = 4 << 20 // that Go reckons with
	return max(leastPercent, int(100*room/max(live, leastHeap))), giveBack
}
