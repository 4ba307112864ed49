package upload

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// A queue alone proves nothing: a keyframe builds one on any uplink that is only
// just enough. So a layer is shed on one of two kinds of evidence.
const (
	// A fall: the uplink has been busy for leastBusy, has meanwhile delivered
	// less than the layers' mean rate by shortfall, and is doing harm.
	busyQueue, busyLoss       = 15 * time.Millisecond, 0.03
	leastBusy, shortfall      = 250 * time.Millisecond, 50 * time.Millisecond
	harmfulDelay, harmfulLoss = 120 * time.Millisecond, 0.1
	// A TCP flow that starts up takes the link for less than this, and gives way.
	leastContested = time.Second
	// No slack: it delivers the mean rate, but never catches up. Harm has gone
	// on for mostStrain, and calm makes up for only a part of its own length.
	mostStrain, relief = 1500 * time.Millisecond, 4
	// After a shed, an uplink that is only just enough needs this long to catch up.
	catchUp = 6 * time.Second

	lossMemory, usualLossMemory = 300 * time.Millisecond, 10 * time.Second
)

const (
	probeWait = 3 * time.Second
	// A probe holds for longer each time a restored layer is shed again within
	// proven. A longer wait would not do: with the layer shed, a relapse goes
	// unseen. The limit lets a real recovery be found in 30 s.
	probeHold, maxProbeHold = 2 * time.Second, 14 * time.Second
	proven                  = 2 * time.Minute
	// A policer shows no queue, and passes anything until its bucket is empty.
	// After one, probes hold for longer, and leave the bucket time to fill again.
	policedHold, maxPolicedHold, policedWait = 6 * time.Second, 48 * time.Second, 7 * time.Second
	// An uplink that nearly carried a layer must show more room than usual for a
	// while, or chance would restore the layer and shed it again and again.
	nearMiss, waryMargin = 0.9, 1.05
	waryFor              = 5 * time.Minute
	// A probe that the bottleneck rules out is put off, but not for ever.
	hopelessFor = time.Minute
)

// uplink decides how many layers a publisher sends.
type uplink struct {
	carried int
	random  *rand.Rand

	loss   lossRate
	busy   spell
	strain time.Duration
	usual  usual

	probe      probe
	probeAt    units.Instant
	hold       time.Duration
	policed    bool // by how the last layer was shed
	restoredAt units.Instant
	waryUntil  units.Instant
}

// spell is a stretch in which the uplink always had something to carry.
type spell struct {
	on              bool
	span            time.Duration
	delivered, lost units.Bytes
}

// usual is how the uplink behaves between probes.
type usual struct {
	queue, uneven time.Duration // the queue's mean, and its mean deviation
	loss          lossRate
}

// lossRate is the share of bytes lost lately.
type lossRate struct{ lost, sent float64 }

func (r *lossRate) add(s sample, memory time.Duration) {
	kept := float64(memory) / float64(memory+s.span)
	r.lost, r.sent = r.lost*kept+float64(s.lost), r.sent*kept+float64(s.lost+s.delivered)
}

func (r lossRate) share() float64 {
	const fewBytes = 30_000 // of which one lost packet is not a large share
	return r.lost / max(r.sent, fewBytes)
}

// observe takes a report's sample, and how long packets are waiting to be sent.
// It reports whether a layer was shed.
func (u *uplink) observe(now units.Instant, s sample, backlog time.Duration, n needs) (shed bool) {
	if !s.trusted {
		u.interrupt(now)
		return false
	}
	u.loss.add(s, lossMemory)
	if capacity, short := u.fallsShort(s, backlog, n[u.carried].least); short && n[u.carried].mean > n[1].mean {
		u.shed(now, capacity, s.queue < busyQueue, n)
		return true
	}
	if u.probe.running() {
		u.judgeProbe(now, s)
		return false
	}
	u.usual.queue += (s.queue - u.usual.queue) / 16
	u.usual.uneven += ((s.queue - u.usual.queue).Abs() - u.usual.uneven) / 16
	u.usual.loss.add(s, usualLossMemory)
	if u.carried < media.MaxLayers && now >= u.probeAt && backlog < harmfulDelay {
		next := n[u.carried+1].mean
		if now < u.waryUntil {
			next = next.Times(waryMargin)
		}
		if s.ceiling >= next || now.Sub(u.probeAt) >= hopelessFor {
			hold := u.hold
			if u.restoredAt != 0 && !u.policed {
				hold = probeHold // the layer below has just outlasted the relapses
			}
			u.probe = newProbe(now, n[u.carried].mean, next, hold, u.usual)
		}
	}
	return false
}

// fallsShort reports whether the uplink is too little for need, and how much it is.
func (u *uplink) fallsShort(s sample, backlog time.Duration, need units.Bitrate) (capacity units.Bitrate, short bool) {
	delay, least := s.queue+backlog, leastBusy
	if s.contested {
		delay, least = s.queue/2+backlog, leastContested
	}
	if delay > harmfulDelay || u.loss.share() > harmfulLoss {
		u.strain += s.span
	} else {
		u.strain -= min(max(u.strain, -s.span), s.span/relief) // toward zero
	}

	busy := s.queue >= busyQueue || u.loss.share() >= busyLoss
	if !busy || !u.busy.on { // a first sample's span began before the spell did
		u.busy = spell{on: busy}
	} else {
		u.busy.span += s.span
		u.busy.delivered += s.delivered
		u.busy.lost += s.lost
	}
	behind := need.In(u.busy.span) - u.busy.delivered
	// One burst of loss is no fall, though the mean that it leaves looks like one.
	harmful := delay > harmfulDelay || u.busy.lost > need.In(2*shortfall)
	if harmful && u.busy.span >= least && behind > need.In(shortfall) {
		return u.busy.delivered.Over(u.busy.span), true
	}
	if behind < 0 {
		u.busy = spell{on: true} // it is keeping up, and must not save that up against a fall
	}
	return need, u.strain >= mostStrain
}

func (u *uplink) shed(now units.Instant, capacity units.Bitrate, policed bool, n needs) {
	if u.policed = policed; policed || capacity >= n[u.carried].least.Times(nearMiss) {
		u.waryUntil = now.Add(waryFor)
	}
	for u.carried--; u.carried > 1 && n[u.carried].least > capacity; u.carried-- {
	}
	if u.restoredAt == 0 || now.Sub(u.restoredAt) >= proven {
		u.hold = 0
	}
	if policed {
		u.hold = min(max(2*u.hold, policedHold), maxPolicedHold)
	} else {
		u.hold = min(max(3*u.hold, probeHold), maxProbeHold)
	}
	u.strain, u.usual.loss, u.restoredAt = -catchUp, lossRate{}, 0
	u.rest(now, probeWait)
}

func (u *uplink) judgeProbe(now units.Instant, s sample) {
	switch u.probe.judge(now, s, u.loss.share()) {
	case failed:
		if u.policed {
			u.rest(now, policedWait)
		} else {
			u.rest(now, probeWait)
		}
	case passed:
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
	u.busy, u.loss = spell{}, lossRate{}
	if u.probe.running() {
		u.rest(now, probeWait/3)
	}
}
