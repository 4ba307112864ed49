// Package headroom sets how far a relay's heap may grow between collections.
//
// Forwarding makes no garbage, so Go's habit of letting the heap double would only waste memory.
// But a handshake makes a quarter of a megabyte, and in a storm of them a small heap is collected
// dozens of times a second. So the room follows the garbage, and is given back after a storm.
// A collection competes with video as an equal, so a relay whose video leaves little time has more room.
//
// Go starts a collection when the room is nearly gone, and then has whoever allocates do the marking. A loop that
// carries video would stand still for all of it. So a busy relay starts its own collections, far from Go's limit.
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
	// Once video takes pressedShare of the CPU, and for pressedFor after, there is room for pressedSeconds of
	// garbage, up to pressedRoom. That outlasts the handshakes of a lost zone's standbys.
	// A larger heap may have as much room as is live, since each of its collections delays video for longer.
	pressedShare, pressedFor    = 0.6, 15 * looks
	pressedSeconds, pressedRoom = 32, 128 << 20
	// From busyShare of the CPU, and for pressedFor after, Go's limit is runway past the room, or half the live heap if that is more.
	busyShare, runway = 0.3, 64 << 20
	// A collection then waits until it has been due for dueFor, since a burst of garbage may be the start of a burst of work.
	// It also waits while video takes fullShare. It waits no longer once a quarter of the runway is gone.
	dueFor, fullShare = looks, 0.85
	looks             = 10      // a second
	leastHeap         = 4 << 20 // that Go reckons with
)

// Govern sets the collector's pace until ctx ends. It is for a program's main.
// load returns the share of the CPU that video takes.
func Govern(ctx context.Context, load func() float64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/heap:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	g, before, set := governor{}, samples[0].Value.Uint64(), 0
	for tick := time.Tick(time.Second / looks); ctx.Err() == nil; <-tick {
		metrics.Read(samples)
		g.weigh(load())
		percent, giveBack := g.look(samples[0].Value.Uint64()-before, samples[1].Value.Uint64()+samples[2].Value.Uint64())
		percent = max(percent, forMarking(samples[3].Value.Uint64(), samples[1].Value.Uint64()))
		percent, collect := g.lead(percent, samples[1].Value.Uint64(), samples[4].Value.Uint64())
		if percent != set {
			debug.SetGCPercent(percent)
		}
		set = percent
		if collect || giveBack { // what is in a pool outlives one collection
			runtime.GC()
		}
		if giveBack {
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
	load           float64 // smoothed
	busy, pressed  int     // for so many more looks
	due            int     // for so many looks, a collection has been
	peak           float64 // of the bytes allocated in a second, fading over pressedFor
}

// weigh takes video's share of the CPU, at each look.
func (g *governor) weigh(load float64) {
	g.load += (load - g.load) / 4
	g.busy, g.pressed = max(g.busy-1, 0), max(g.pressed-1, 0)
	if g.load >= busyShare {
		g.busy = pressedFor
	}
	if g.load >= pressedShare {
		g.pressed = pressedFor
	}
}

// look returns GOGC, given the bytes that were ever allocated and those in use, and whether there is room to give back.
func (g *governor) look(allocated, live uint64) (percent int, giveBack bool) {
	rate := allocated - g.allocated[g.oldest]
	g.allocated[g.oldest], g.oldest = allocated, (g.oldest+1)%looks
	g.peak = max(float64(rate), g.peak*(1-1.0/pressedFor))
	room := min(rate/2, stormRoom)
	if g.pressed > 0 {
		room = min(uint64(g.peak*pressedSeconds), max(pressedRoom, live))
	}
	room = uint64(1) << bits.Len64(room) / 2 // a power of two, since each change stops the world
	if g.storm = rate >= stormRate || g.storm && rate >= stormRate/4; g.storm {
		room = max(room, stormRoom)
	}
	percent = max(leastPercent, int(100*room/max(live, leastHeap)))
	giveBack = g.swollen && percent == leastPercent && g.pressed == 0 // which takes two collections
	g.swollen = percent >= 2*leastPercent || g.swollen && !giveBack
	return percent, giveBack
}

// lead takes the GOGC that gives the heap its room, and the bytes that are live and that are held in all.
// It returns the GOGC to tell Go, and whether to start a collection now.
func (g *governor) lead(percent int, live, held uint64) (told int, collect bool) {
	if g.busy == 0 {
		g.due = 0
		return percent, false
	}
	live = max(live, leastHeap)
	limit, beyond := live+live*uint64(percent)/100, max(runway, live/2)
	if g.due++; held < limit {
		g.due = 0
	}
	collect = g.due > dueFor && g.load < fullShare || held >= limit+beyond/4
	// The room may just have shrunk to less than the garbage that there is already.
	return int(100*(max(limit, held/(beyond/4)*(beyond/4))+beyond)/live) - 100, collect
}
