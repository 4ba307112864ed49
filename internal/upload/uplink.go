package upload

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// Shedding. A queue alone proves nothing: a keyframe builds one on any uplink
// that is only just enough. What counts is that a busy uplink delivers less than
// the layers' mean rate, for long enough to matter.
const (
	busyQueue = 15 * time.Millisecond
	busyLoss  = 0.03
	// A layer is shed once the uplink has been busy for leastBusy, has fallen
	// behind by shortfall, and is doing harm by delay or by loss.
	leastBusy    = 250 * time.Millisecond
	shortfall    = 50 * time.Millisecond
	harmfulDelay = 120 * time.Millisecond
	harmfulLoss  = 0.1
	lossMemory   = 300 * time.Millisecond
	fewBytes     = 30_000 // of which one lost packet is not a large share
)

// Restoring. Padding raises the total smoothly, so it overshoots a limit by
// little before the reports show it, and then holds the rate that the next layer
// would need for long enough to empty a policer's bucket.
const (
	probeGrowth = 0.5 // of the rate's logarithm, each second
	probeMargin = 1.02
	probeHold   = 2 * time.Second
	// A probe stops when the queue rises by probeRise plus the usual unevenness.
	probeRise, mostUneven = 25 * time.Millisecond, 50 * time.Millisecond
	probeLoss             = 0.05
	// A probe that the bottleneck rules out is put off, but not for ever.
	hopelessFor = time.Minute
	// The wait between probes doubles each time a restored layer is shed again
	// within proven, which is what stops flicker on an uplink that comes and goes.
	probeWait, maxProbeWait = 3 * time.Second, 2 * time.Minute
	proven                  = 30 * time.Second
)

// uplink decides how many layers a publisher sends.
type uplink struct {
	carried int
	random  *rand.Rand

	lost, sent, loss float64       // lately
	queue, uneven    time.Duration // the queue's mean, and its mean deviation
	busy             spell

	probe      probe
	probeAt    units.Instant
	wait       time.Duration
	restoredAt units.Instant
}

// spell is a stretch in which the uplink always had something to carry.
type spell struct {
	on        bool
	span      time.Duration
	delivered units.Bytes
}

type probe struct {
	started    units.Instant // zero when there is none
	from, goal units.Bitrate
	queue      time.Duration // the limits at which it fails
	loss       float64
	strikes    int
}

// observe takes a report's sample, and how long packets are waiting to be sent.
// It reports whether a layer was shed.
func (u *uplink) observe(now units.Instant, s sample, backlog time.Duration, n needs) (shed bool) {
	if !s.trusted {
		u.interrupt(now)
		return false
	}
	// Reports come early after a loss, so bytes are summed and shares are not.
	kept := float64(lossMemory) / float64(lossMemory+s.span)
	u.lost, u.sent = u.lost*kept+float64(s.lost), u.sent*kept+float64(s.lost+s.delivered)
	u.loss = u.lost / max(u.sent, fewBytes)
	if capacity, short := u.fallsShort(s, backlog, n[u.carried].least); short && n[u.carried].mean > n[1].mean {
		u.shed(now, capacity, n)
		return true
	}
	if u.probe.started != 0 {
		u.judgeProbe(now, s)
		return false
	}
	u.queue += (s.queue - u.queue) / 16
	u.uneven += ((s.queue - u.queue).Abs() - u.uneven) / 16
	if u.carried < media.MaxLayers && now >= u.probeAt && backlog < harmfulDelay {
		u.startProbe(now, s.ceiling, n)
	}
	return false
}

func (u *uplink) startProbe(now units.Instant, ceiling units.Bitrate, n needs) {
	next := n[u.carried+1].mean
	if ceiling < next && now.Sub(u.probeAt) < hopelessFor {
		return
	}
	u.probe = probe{
		started: now, from: max(n[u.carried].mean, 100*units.Kbps), goal: next.Times(probeMargin),
		queue: u.queue + probeRise + min(2*u.uneven, mostUneven), loss: u.loss + probeLoss,
	}
}

// fallsShort returns the uplink's capacity, if it is too little for need.
func (u *uplink) fallsShort(s sample, backlog time.Duration, need units.Bitrate) (units.Bitrate, bool) {
	switch {
	case s.queue < busyQueue && u.loss < busyLoss:
		u.busy = spell{}
		return 0, false
	case !u.busy.on: // this sample's span began before the spell did
		u.busy.on = true
		return 0, false
	}
	u.busy.span += s.span
	u.busy.delivered += s.delivered
	behind := need.In(u.busy.span) - u.busy.delivered
	if behind < 0 {
		u.busy = spell{on: true} // it is keeping up, and must not save that up against a fall
	}
	harmful := s.queue+backlog > harmfulDelay || u.loss > harmfulLoss
	return u.busy.delivered.Over(u.busy.span), harmful && u.busy.span >= leastBusy && behind > need.In(shortfall)
}

func (u *uplink) shed(now units.Instant, capacity units.Bitrate, n needs) {
	for u.carried--; u.carried > 1 && n[u.carried].least > capacity; u.carried-- {
	}
	if u.restoredAt != 0 && now.Sub(u.restoredAt) < proven {
		u.wait = min(2*u.wait, maxProbeWait)
	} else {
		u.wait = probeWait
	}
	u.busy, u.restoredAt = spell{}, 0
	u.rest(now, u.wait)
}

func (u *uplink) judgeProbe(now units.Instant, s sample) {
	p := &u.probe
	if p.strikes++; s.queue <= p.queue {
		p.strikes = 0
	}
	switch {
	case p.strikes >= 2 || u.loss > p.loss:
		u.rest(now, probeWait)
	case p.strikes == 0 && p.rate(now.Add(-probeHold)) >= p.goal && now.Sub(p.started) >= probeHold:
		u.carried++
		u.restoredAt = now
		u.rest(now, probeWait/6)
	}
}

// rest ends any probe. The wait is spread so that cameras on one uplink do not
// keep probing together.
func (u *uplink) rest(now units.Instant, wait time.Duration) {
	u.probe, u.probeAt = probe{}, now.Add(wait+time.Duration(u.random.Int64N(int64(wait/2))))
}

// interrupt forgets what was being measured.
func (u *uplink) interrupt(now units.Instant) {
	u.busy, u.lost, u.loss = spell{}, 0, 0
	if u.probe.started != 0 {
		u.rest(now, probeWait/3)
	}
}

// probeRate returns the rate that padding should bring the total up to, or zero.
func (u *uplink) probeRate(now units.Instant) units.Bitrate {
	if u.probe.started == 0 {
		return 0
	}
	return u.probe.rate(now)
}

func (p *probe) rate(at units.Instant) units.Bitrate {
	return units.Bitrate(min(float64(p.goal), float64(p.from)*math.Exp(probeGrowth*at.Sub(p.started).Seconds())))
}
