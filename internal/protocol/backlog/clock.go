// Package backlog holds one rule, for the agent's sources and for plain WHIP encoders:
// a source that has fallen behind its own timestamps is late until they show that it
// has caught up. It does no I/O. journal/decisions/cameras/source-age.md has its assumptions.
package backlog

import "time"

const (
	// Noise is how much slower than ever the quickest pictures may be without being behind.
	Noise = 30 * time.Millisecond
	// outage is the most that a source can fall behind between two connections, and be known again by its timestamps.
	outage = time.Minute
	// Wrap is the period of RTP's timestamps, and half of MPEG-TS's.
	Wrap = (1 << 32) * time.Second / 90_000
)

// Clock says how far a source has fallen behind its own timestamps.
//
// A picture's offset is its arrival less its timestamp. The least offset is the
// baseline, and any excess is backlog. The baseline is never forgotten. It only
// moves with the drift between the clocks. Arrivals may count from any origin.
type Clock struct {
	Proof Proof

	started bool
	last    picture       // whose timestamp was believed
	backlog time.Duration // of that one
	shift   time.Duration // added to timestamps, to join them across jumps
	jumps   jumps
	hold    hold
	drift   drift
	inTurn  inTurn
	pace    pace
	seep    seep
	// After an absence: how far the clocks may have parted unseen, and the backlog before it.
	unseen, stood time.Duration
}

// Proof is what a source must do before its baseline is believed.
type Proof struct {
	// Length is how much of its video must keep pace.
	Length time.Duration
	// Jittery is for packets as a network delivers them, of which few may meet no
	// queue. It is then enough that none has come much sooner for that long.
	Jittery bool
	// Large counts the pictures so far that made our own decoder hand on the one before them early.
	Large int
}

type picture struct {
	arrived, stamp time.Duration
	sent           time.Duration // by the source's own clock, or always zero
}

// Observe takes a picture and returns its backlog. That is only a lower bound unless Steady.
func (c *Clock) Observe(arrived, stamp time.Duration) time.Duration {
	return c.ObserveSent(arrived, stamp, 0)
}

// ObserveSent is Observe for a source that says when it sent each picture, by a clock with any origin.
// A network can bunch pictures that were far apart, and that time shows that their timestamps have not leapt.
func (c *Clock) ObserveSent(arrived, stamp, sent time.Duration) time.Duration {
	p := picture{arrived, stamp, sent}
	if !c.started {
		c.started, c.last, c.seep.began = true, p, arrived
		c.drift.restart(arrived, c.offset(p))
	}
	if unseen := c.drift.unseen(arrived - c.drift.at); unseen > Noise {
		if c.unseen == 0 {
			c.stood = c.Standing()
		}
		c.unseen += unseen
		c.drift.restart(arrived, c.drift.baselineAt(arrived))
		c.pace.restart()
	}
	step, believed := c.follow(p)
	if !believed {
		return c.doubted(p)
	}
	c.shift -= c.hold.observe(arrived, c.offset(p), step, c.offset(p)-c.drift.baselineAt(arrived), c.Proof)
	offset := c.offset(p)
	gain := c.drift.observe(arrived, offset)
	c.pace.observe(arrived, offset, step, c.inTurn.observe(offset, step, gain, c.drift.baseline, c.Proof), c.Proof)
	c.seep.observe(arrived, gain)
	if c.unseen > 0 && c.pace.steady {
		c.resume(arrived)
	}
	c.last, c.backlog = p, max(0, offset-c.drift.baseline)
	return c.backlog
}

// Steady reports whether the source runs in real time.
func (c *Clock) Steady() bool {
	return c.pace.steady && !c.seep.draining && c.hold.owed == 0 && !c.mayBeRushing()
}

// Standing returns the backlog of the last moment's quickest picture, which leaves out jitter.
func (c *Clock) Standing() time.Duration { return max(0, c.pace.lately()-c.drift.baseline) }

// Excuse counts the last moment as one with no backlog, so that a jump now would keep none. It makes no picture younger.
func (c *Clock) Excuse() { c.pace.least = min(c.pace.least, c.drift.baseline) }

// Baseline returns the offset of a picture with no backlog. Only its changes mean
// anything: when it falls, the pictures before were that much older than they seemed.
func (c *Clock) Baseline() time.Duration { return c.drift.baseline }

// Owe adds a backlog that was there before the first picture.
func (c *Clock) Owe(backlog time.Duration) {
	c.drift.restart(c.drift.at, c.drift.baseline-backlog)
}

// CarryOn reports whether a new connection's timestamp is from the last one's clock,
// and if so gets ready to Observe it. A connection unwraps its own, and the next starts afresh.
func (c *Clock) CarryOn(arrived, stamp time.Duration) bool {
	gap := arrived - c.last.arrived
	wraps := (c.last.stamp + gap - stamp).Round(Wrap)
	stamp += wraps
	backlog, unseen := c.offset(picture{arrived: arrived, stamp: stamp})-c.drift.baselineAt(arrived), c.drift.unseen(gap)
	if !c.started || stamp <= c.last.stamp || backlog <= -leap-unseen || backlog >= c.backlog+outage+unseen {
		return false
	}
	c.shift, c.last.stamp, c.jumps = c.shift+wraps, c.last.stamp-wraps, jumps{steps: c.jumps.steps}
	c.pace.restart()
	return true
}

func (c *Clock) offset(p picture) time.Duration { return p.arrived - p.stamp - c.shift }

// resume ends an absence. The source has either caught up or stayed as it was, whichever
// is nearer. What it is behind beyond that is put down to drift, as far as drift can go.
func (c *Clock) resume(now time.Duration) {
	excess := c.Standing()
	if c.stood > Noise && excess > c.stood/2 {
		excess -= c.stood
	}
	c.drift.restart(now, c.drift.baseline+min(max(excess, 0), c.unseen))
	c.unseen = 0
}

// Last returns the last picture whose timestamp was believed, and its backlog.
func (c *Clock) Last() (arrived, stamp, backlog time.Duration) {
	return c.last.arrived, c.last.stamp, c.backlog
}

// Resume gives a new Clock another's Last, from which a connection can CarryOn.
func (c *Clock) Resume(arrived, stamp, backlog time.Duration) {
	c.Observe(arrived, stamp)
	c.Owe(backlog)
	c.backlog = backlog
}
