package feed

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	lossMemory = 30 * time.Second
	// longestRun is the most losses in a row that parity tries to cover. More is an outage.
	// A radio's fade lasts a time, and 50 ms of a keyframe is this many.
	longestRun = 40
	// forgotten is what is left of one loss when it no longer counts.
	forgotten = 0.2
	// A path that loses enough to matter shows it within so many packets.
	trialPackets = 2000
	// A packet that waited calmWithin longer than most was in a queue, as CoDel's drops are.
	calmWithin = 25 * time.Millisecond
)

// losses is what a path has lately lost by chance.
type losses struct {
	packets, lost, runs float64
	seen                int // packets, since the feed began
	run                 int
	calm                calm
	overflowed          units.Instant // when a packet was last lost behind a queue
}

// calm tells whether packets met a queue, by how long the one before them waited.
//
// The gauge's margin will not do alone. On a thin link a queue's own movement passes for
// noise, so the margin grows with the queue. And the packet after a drop has gained its place.
type calm struct {
	usual time.Duration // the lower quartile of delays
	queue time.Duration // of the last packet that arrived
	at    units.Instant // when that was sent
}

// before takes a packet that arrived, and reports whether the link was calm before it.
func (c *calm) before(s *path.Sample) bool {
	// Steps of three down for one up settle on the quartile, and a queue raises it by only 1 ms a second.
	step := min(max(s.At.Sub(c.at), 0), 100*time.Millisecond) / 1000
	if s.Queue < c.usual {
		step *= -3
	}
	was := c.queue < c.usual+calmWithin
	*c = calm{c.usual + step, s.Queue, s.At}
	return was
}

func (l *losses) known() bool { return l.runs >= forgotten }

// untried reports whether the path has lost nothing, by chance or to a queue, but has not had long to.
// While reports wait to be read no time is long enough, since even a rare loss would then be a freeze,
// and a queue's losses count only while they are recent.
func (g *protection) untried() bool {
	if g.presumedWait() > 0 {
		return !g.known() && (g.overflowed == 0 || g.planned.Sub(g.overflowed) > limitMemory)
	}
	return !g.known() && g.overflowed == 0 && g.seen < trialPackets
}

func (l *losses) fade(elapsed time.Duration) {
	kept := float64(lossMemory) / float64(lossMemory+elapsed)
	l.packets, l.lost, l.runs = kept*l.packets, kept*l.lost, kept*l.runs
}

// estimate returns the share of packets that begin a run of losses, and a run's mean
// length. Before the first, it guesses a radio's, less with each packet that arrives.
func (l *losses) estimate() (runs, burst float64) {
	const usualGap, usualBurst = 200, 2
	if !l.known() {
		return 1 / float64(usualGap+min(l.seen, trialPackets)), usualBurst
	}
	return l.runs / l.packets, l.lost / l.runs
}

// count learns the path's chance losses. Those of a probe, or that a queue may have
// caused, are left out, since parity would only add to them. A report that waited
// to be read says nothing sure of delay, but what it says was lost was.
// That is not so on a strained relay, which drops what it could not write in time: parity for those would keep it late.
func (g *protection) count(samples []path.Sample, gauge *path.Gauge, waited time.Duration) {
	g.waits(waited)
	overflowing, clear := gauge.Loss.Overflowing(), gauge.Empty(gauge.Received())+gauge.Margin()/2
	for i := range samples {
		s := &samples[i]
		if s.Lost && gauge.Queue > gauge.Margin() {
			g.overflowed = s.At
		}
		if s.Train != 0 || s.Doubtful && (g.waited == 0 || g.strained) || overflowing {
			continue
		}
		if s.Lost {
			g.run++
			continue
		}
		if g.calm.before(s) && s.Queue < clear && g.run <= longestRun {
			g.seen++
			g.packets, g.runs, g.lost = g.packets+float64(g.run+1), g.runs+float64(min(g.run, 1)), g.lost+float64(g.run)
		}
		g.run = 0
	}
}

// expect takes the share of packets that a path loses, as a carrier has found whose reports showed none. A new plan is due.
func (g *protection) expect(share float64) {
	const worth = 300 // packets
	if g.planned = 0; !g.known() {
		g.packets, g.runs, g.lost = worth, worth*share, worth*share
	}
}

// save appends the path's losses to a proof, so that the next relay need not
// learn them from a freeze. They are rounded, or the proof would never rest.
func (g *protection) save(proof []byte) []byte {
	if !g.known() {
		return append(proof, 0, 0)
	}
	halvings := math.Round(math.Log2(g.packets / g.runs))
	return append(proof, byte(max(halvings, 1)), byte(math.Round(g.lost/g.runs)))
}

// resume takes that off the end of a proof, and returns the rest. It counts for
// a few seconds of packets.
func (g *protection) resume(proof []byte) []byte {
	const worth, mostRuns = 1000, 0.125
	if len(proof) < 2 {
		return nil
	}
	rest, saved := proof[:len(proof)-2], proof[len(proof)-2:]
	if saved[0] != 0 {
		g.packets, g.runs = worth, worth*min(math.Exp2(-float64(saved[0])), mostRuns)
		g.lost = g.runs * float64(min(max(saved[1], 1), longestRun))
		g.waits(media.Deadline) // until the first report, no repair is counted on
	}
	return rest
}
