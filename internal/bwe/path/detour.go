package path

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// leastDetour is the least step in delay that is worth writing off.
	leastDetour = 25 * time.Millisecond
	// A queue would have drained or grown within detourAfter. The gauge's readers take it for a download soon after.
	detourAfter = 2 * time.Second
	// Keyframes and probes may stand on top of a step for some of that time, but it is given up after detourWithin.
	detourWithin = 6 * time.Second
)

// detour notices that the route has grown longer: the delay rises from one packet to the next, and stays just there.
//
// The least delay would take minutes to creep up. Meanwhile the step passes for a queue that
// a download keeps, so probes end at once, and a layer that overloads the link is not blamed.
type detour struct {
	at    units.Instant // the packet was sent that first took it; zero if there is no step
	floor time.Duration // the least queue since
	was   time.Duration // the queue before
	// Reports have shown a floor near mark for as long as level. One that sinks from it is a queue that drains.
	mark, level time.Duration
}

// add takes a packet, and the one before it.
func (d *detour) add(s, before *Sample, margin time.Duration) {
	switch {
	case d.at != 0 && s.At.Sub(d.at) < detourWithin && s.Queue >= d.was+leastDetour:
		if s.Queue < d.mark-margin/2 {
			d.mark, d.level = s.Queue, 0
		}
		d.floor = min(d.floor, s.Queue)
	case s.Queue-before.Queue > max(leastDetour, margin):
		*d = detour{at: s.At, floor: s.Queue, mark: s.Queue, was: before.Queue}
	default:
		*d = detour{}
	}
}

// writeOffDetour takes the least queue of a report that spans so long. A step that has stayed becomes part of the route.
func (g *Gauge) writeOffDetour(lowest, span time.Duration) {
	d := &g.detour
	if d.at == 0 || lowest > d.floor+g.Margin()/2 || g.spills() {
		return
	}
	if d.level += min(span, longestStep); d.level < detourAfter {
		return
	}
	g.writeOff(d.floor - d.was)
}

// writeOff moves a delay from the queue to the route.
func (g *Gauge) writeOff(step time.Duration) {
	g.least, g.RTT, g.Standing = g.least+step, g.RTT+step, max(0, g.Standing-step)
	g.Queue, g.newest.Queue, g.lone.Queue = g.Queue-step, g.newest.Queue-step, g.lone.Queue-step
	g.detour, g.plateau = detour{}, plateau{}
}

const (
	// A plateau is at least leastPlateau high, since less ends no probe.
	leastPlateau = 40 * time.Millisecond
	// Its floor is the least delay in a plateauSpan. That stays within flat for plateauSpans of them.
	plateauSpan, plateauSpans, flat = 500 * time.Millisecond, 8, 3 * time.Millisecond
)

// plateau notices a longer route whose step was not seen, since it came in small parts or under a queue.
// A queue that never empties moves with each packet that is added to it, or else overflows.
type plateau struct {
	floor, elapsed time.Duration // of the span in hand
	least, most    time.Duration // of the floors before it
	spans          int
}

// writeOffPlateau takes the least queue of a report that spans so long.
func (g *Gauge) writeOffPlateau(lowest, span time.Duration) {
	p := &g.plateau
	// A queue that is full is flat too. Under a thin layer it drops a packet only now and then, which soon passes for the link's habit.
	const lossless = 0.002
	if lowest < leastPlateau || max(g.Loss.Recent(), g.Loss.Seen()) > lossless {
		*p = plateau{}
		return
	}
	if p.floor, p.elapsed = min(cmp.Or(p.floor, lowest), lowest), p.elapsed+min(span, longestStep); p.elapsed < plateauSpan {
		return
	}
	next := plateau{least: min(cmp.Or(p.least, p.floor), p.floor), most: max(p.most, p.floor), spans: p.spans + 1}
	if next.most-next.least > flat {
		next = plateau{least: p.floor, most: p.floor, spans: 1}
	}
	if *p = next; p.spans == plateauSpans {
		g.writeOff(p.least)
	}
}

// spills reports whether more is being lost than the link loses by habit. A queue that
// a flood has filled at once is as sudden and as level as a longer route, but it overflows.
func (g *Gauge) spills() bool {
	const slight = 0.01
	return g.Loss.Recent() > slight+2*g.Loss.Usual()
}
