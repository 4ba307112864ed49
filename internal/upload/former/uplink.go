package former

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// The wait for a probe grows with each failure, up to maxProbeWait for each layer
	// carried: the more a camera has, the more turns it leaves to a neighbour with
	// less. With the hold, it leaves time to find a recovery in 30 s.
	probeWait, maxProbeWait = 2500 * time.Millisecond, 4 * time.Second
	longestCycle            = 14 * time.Second
	// A policer's bucket needs time to fill again.
	policedWait = 6 * time.Second
	// A probe holds for longer each time a restored layer is shed again within
	// proven. A longer wait would not do: with the layer shed, a relapse goes unseen.
	probeHold, maxProbeHold = 1500 * time.Millisecond, 11 * time.Second
	proven                  = 2 * time.Minute
	// A probe that the bottleneck rules out is put off, but not for ever, unless a full
	// link has borne its measure out.
	hopelessFor = 2 * time.Minute
	// A layer that is shed before it has done harm goes on for this long, so that its
	// viewers can move down without a freeze.
	notice = time.Second
	// Beside TCP, a layer comes back if all would then take no more than this of the link.
	fairShare = 0.53
)

// uplink is the governor that ships, with estimators and a prober of its own.
type uplink struct {
	carried int
	parting int // how many were carried before, and are sent until partsAt
	partsAt units.Instant
	random  *rand.Rand

	limit    limit
	rival    rival
	shortage shortage

	probe      probe
	probeAt    units.Instant
	failures   int // of probes, in a row
	hold       time.Duration
	restoredAt units.Instant // zero from a shed until then
	shared     bool          // others had a part in the last shed
}

func (u *uplink) layers(now units.Instant) (carried, sending int) {
	if now < u.partsAt {
		return u.carried, u.parting
	}
	return u.carried, u.carried
}

func (u *uplink) conditions(now units.Instant, f *flight, video units.Bitrate) conditions {
	ceiling := f.bottleneck.ceiling()
	return conditions{
		ceiling: ceiling, capacity: min(f.bottleneck.rate(), u.limit.over(now, video)), policed: u.limit.policed,
		elastic: u.rival.greedy(), mayYield: u.rival.mayYield(ceiling), standing: u.rival.stays(now),
	}
}

// observe takes a report's reading. It reports whether a layer was shed or a probe
// ended, so that what is in flight says nothing of the load from now on.
func (u *uplink) observe(now units.Instant, r reading, f *flight, l load) (changed bool) {
	if r.resumed {
		u.shortage.resume()
	}
	if r.span == 0 {
		u.shortage.interrupt()
		return false
	}
	u.rival.observe(now, r, f, max(l.needs[u.carried].mean, u.probe.rate(now)))
	u.limit.observe(now, r, f, l.backlog)
	capacity, short := u.shortage.observe(r, f, l, u)
	switch {
	case short && l.needs[u.carried].mean > l.needs[1].mean:
		if u.parting, u.partsAt = u.carried, 0; r.queue+l.backlog < harmfulDelay && !f.losses.overflowing {
			u.partsAt = now.Add(notice)
		}
		u.shed(now, capacity, l.needs)
	case u.carried > 1 && u.sparedByStillness(f, l.needs[u.carried]):
		u.parting, u.partsAt = u.carried, now.Add(notice)
		u.shed(now, unbounded, l.needs)
	case u.probe.running():
		if u.conclude(now, u.probe.judge(now, r, f)); u.probe.running() {
			return false
		}
	default:
		u.reach(now, f, l)
		return false
	}
	// Only where TCP would have to give a layer back is it worth the risk of a wrong guess.
	wanted := l.needs[min(u.carried+1, media.MaxLayers)].mean
	u.rival.relieved(now, f.bottleneck.rate().Times(fairShare) > wanted)
	return true
}

// sparedByStillness reports whether the uplink carries its layers only because nothing
// moves. It is better to shed one now than when there is something to see.
func (u *uplink) sparedByStillness(f *flight, n need) bool {
	return n.idle && f.bottleneck.ceiling() < n.mean && u.limit.agrees(f.bottleneck.rate())
}

func (u *uplink) shed(now units.Instant, capacity units.Bitrate, n needs) {
	u.shared = u.rival.present
	for all := n[u.carried].mean; u.carried > 1 && (n[u.carried].mean == all || n[u.carried].least > capacity.Times(1.1)); {
		u.carried--
	}
	if u.restoredAt == 0 || now.Sub(u.restoredAt) >= proven {
		u.hold = 0
	}
	u.hold = min(max(3*u.hold, probeHold), maxProbeHold)
	if u.restoredAt, u.failures = 0, 0; u.shared {
		u.failures = u.carried - 1
	}
	u.shortage.forgive()
	u.rest(now, probeWait*time.Duration(1+u.failures))
}

// reach tries for the next layer, if that is due and the bottleneck does not rule it out.
func (u *uplink) reach(now units.Instant, f *flight, l load) {
	if u.carried == media.MaxLayers || now < u.probeAt || l.backlog > harmfulDelay {
		return
	}
	next, hold := l.needs[u.carried+1], u.hold
	if u.restoredAt != 0 {
		hold = probeHold // the layer below has just outlasted the relapses
	}
	switch whole, most := f.bottleneck.rate(), f.bottleneck.ceiling(); {
	case u.rival.greedy() && now.Sub(u.rival.since) > hold+yieldIn && whole.Times(fairShare) > next.mean:
		u.conclude(now, passed) // padding would only overflow a queue that is full anyway
	case f.bottleneck.barely(next.mean.Times(1.01)): // a probe might pass, but the layer would soon be shed again
	case most >= next.mean && whole > next.mean/2 && next.keyframeTakes(most, l.needs[u.carried]) < l.spare, now.Sub(u.probeAt) >= hopelessFor && !u.limit.agrees(whole):
		u.probe = newProbe(now, l.needs[u.carried].mean, next.mean, hold, u.limit.policed && whole > 2*next.mean, f)
	}
}

func (u *uplink) conclude(now units.Instant, v verdict) {
	var wait time.Duration
	switch v {
	case undecided:
		return
	case passed:
		if u.limit.at < u.probe.started {
			u.limit.lift()
		}
		u.carried++
		u.restoredAt, u.failures, u.shortage = now, 0, shortage{}
		if wait = probeWait / 8; u.shared {
			wait = probeWait // neighbours get their second layer before we take a third
		}
	case failed:
		u.failures++
		wait = min(probeWait*time.Duration(u.failures), maxProbeWait*time.Duration(u.carried), longestCycle-u.hold)
		if u.limit.policed {
			wait = policedWait
		}
	}
	u.rest(now, wait)
}

// rest ends any probe. The wait is spread so that cameras on one uplink do not
// keep probing together.
func (u *uplink) rest(now units.Instant, wait time.Duration) {
	u.probe, u.probeAt = probe{}, now.Add(wait+time.Duration(u.random.Int64N(int64(wait/2))))
}

// interrupt forgets what was being measured.
func (u *uplink) interrupt(now units.Instant) {
	u.shortage.interrupt()
	if u.probe.running() {
		u.rest(now, probeWait/3)
	}
}
