package belief

import (
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// frameSpan gathers the packets of about one frame.
	frameSpan = 22 * time.Millisecond
	// lossMemory is how many packets the recent share of lost ones covers.
	lossMemory = 32
	// worstChance keeps an overflow that goes on from passing for the link's habit.
	worstChance = 0.06
)

// group is a stretch of packets, in a form from which the queue that its last one met
// follows at once, at any rate. Sizes are in bits and times in seconds.
type group struct {
	elapsed float64 // from the last packet of the group before to its own
	bits    float64 // that crossed the bottleneck
	sending float64 // our rate of late, in bits a second
	surplus float64 // of those, that add to the queue of a TCP which takes a round trip to give way
	unsure  float64 // the variance of bits: a lost packet may or may not have crossed
	delay   float64 // of the last packet, above the least ever seen
	shift   float64 // by which that least has fallen
	timed   bool    // delay is the link's own doing
	probes  bool
	runs    int     // of lost packets
	chance  float64 // of one, with no overflow

	// At any rate, the queue last began with one of these packets. They are the
	// corners of the lower convex hull of bits against time.
	starts  [8]point
	corners int
}

// point is when a packet was sent, and how much of its group had been by then.
type point struct{ at, bits float64 }

func (g *group) addStart(p point) {
	for ; g.corners > 1; g.corners-- {
		a, b := g.starts[g.corners-2], g.starts[g.corners-1]
		if (b.bits-a.bits)*(p.at-a.at) < (p.bits-a.bits)*(b.at-a.at) {
			break
		}
	}
	if g.corners == len(g.starts) { // an old corner matters only at rates near the mean
		g.corners = 1 + copy(g.starts[1:], g.starts[2:])
	}
	g.starts[g.corners] = p
	g.corners++
}

// burst returns the end of the group that leaves the longest queue on an idle link: the
// time that it takes to serve, and the time over which it was sent.
func (g *group) burst(perBit float64) (takes, span float64) {
	start := g.starts[0]
	for _, p := range g.starts[1:g.corners] {
		if (p.bits-start.bits)*perBit > p.at-start.at {
			break
		}
		start = p
	}
	return (g.bits - start.bits) * perBit, g.elapsed - start.at
}

// grouper gathers samples into a group, until it is told to start another.
type grouper struct {
	open        group
	packets     float64
	frame, last units.Instant // when the newest frame's first and last packets were sent
	least       time.Duration // one-way delay, plus the clocks' offset
	lost        float64       // the recent share of packets
	inRun       bool
}

// endsFrame reports whether s lies beyond the newest frame. A frame ends on a packet
// that arrived, so losses go with the delay that follows them.
func (r *grouper) endsFrame(s *path.Sample) bool {
	span := frameSpan
	if r.lost > 1.5/lossMemory {
		span /= 3 // a bucket is empty when it drops, and may not be for long
	}
	if s.At.Sub(r.frame) < span || s.At == r.last || r.inRun {
		return false
	}
	r.frame = s.At
	return r.packets > 0
}

// group returns the packets so far, on a link where so many begin a run of losses by chance.
func (r *grouper) group(usualLoss float64) *group {
	expected := r.packets * min(usualLoss, worstChance)
	r.open.chance = expected / (1 + expected)
	return &r.open
}

func (r *grouper) restart() { r.open, r.packets = group{}, 0 }

func (r *grouper) add(s *path.Sample, usualLoss float64) {
	if s.At < r.last {
		return // it was counted when it was taken for lost
	}
	g, bits := &r.open, 8*float64(s.Size)
	if skipped := 8 * float64(s.Skipped); skipped > 0 {
		g.bits, g.unsure = g.bits+skipped*(1-r.lost), g.unsure+skipped*skipped/10
	}
	if s.At > r.last || r.packets == 0 {
		g.elapsed += seconds(min(s.At.Sub(r.last), time.Second) + 1)
		g.addStart(point{g.elapsed, g.bits})
	}
	if s.Lost && !s.Doubtful && !r.inRun {
		g.runs++
	}
	r.packets, r.last, r.inRun, r.lost = r.packets+1, s.At, s.Lost, r.lost*(1-1.0/lossMemory)
	if s.Lost {
		// A radio loses a packet after it has used the link, and a full queue before.
		r.lost += 1.0 / lossMemory
		crossed := min(1, min(usualLoss, worstChance)/(r.lost-0.5/lossMemory))
		crossed *= square(1 - r.lost) // a long overflow inflates the usual loss
		g.bits, g.unsure = g.bits+crossed*bits, g.unsure+crossed*bits*bits/2
		return
	}
	g.bits, g.timed, g.probes = g.bits+bits, !s.Doubtful, g.probes || s.Train != 0
	if g.timed {
		least := s.Arrived - time.Duration(s.At) - s.Queue
		if r.least != 0 {
			g.shift += seconds(r.least - least)
		}
		g.delay, r.least = seconds(s.Queue), least
	}
}

func seconds(d time.Duration) float64 { return float64(d) * 1e-9 }
