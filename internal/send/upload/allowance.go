package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/selector"
)

// The constants were chosen on recorded uplinks: see journal/decisions/layers/layers-that-follow-the-uplink.md.
const (
	// Trimmed layers take trimFill of a link, which leaves room to clear a keyframe and to probe.
	trimFill = 0.85
	// On a link that varies they take less while packets wait, down to leastFill of that at a wait of drainAt.
	leastFill, drainAt = 0.1, 130 * time.Millisecond
	// worthRising is the least rise of a steady link that is worth a probe.
	worthRising = 1.15
	// A rise waits for firstHold after a shortage. That doubles, up to longestHold, for each rise that soon ends in another.
	firstHold, longestHold = 2 * time.Second, 16 * time.Second
)

// allowance is the rate that an uplink allows to layers that can be trimmed. The zero allowance has met no limit.
//
// On a steady link a shortage lowers it and probes raise it, as they would shed a layer and bring it back.
// On one whose rate varies it follows the frames' estimate, less what it takes to drain the queue.
type allowance struct {
	capacity units.Bitrate // zero if the link carries every layer in full
	varying  bool

	lowered, raised units.Instant
	hold            time.Duration
}

// lower takes what a steady link has been found to carry.
func (a *allowance) lower(now units.Instant, carries units.Bitrate) {
	if a.raised > a.lowered && now.Sub(a.raised) < longestHold {
		a.hold = min(2*a.hold, longestHold)
	} else if now.Sub(a.lowered) > longestHold {
		a.hold = 0
	}
	a.capacity, a.varying = max(carries, 1), false
	a.lowered, a.hold = now, max(a.hold, firstHold)
}

// raise takes what a steady link has been proved to carry. All of the camera's layers take so much in full.
func (a *allowance) raise(now units.Instant, proved, all units.Bitrate) {
	a.varying = false
	if a.capacity == 0 || a.holds(now) || proved <= a.capacity {
		return
	}
	a.capacity, a.raised = proved, now
	if a.covers(all) {
		a.capacity = 0
	}
}

// follow takes the estimate of a link whose rate varies.
func (a *allowance) follow(e *capacity.Estimate) {
	a.capacity, a.varying = max(min(e.Likely, e.Recent), 1), true
}

// justLowered reports whether nothing has been proved since a shortage that may be the same one.
func (a *allowance) justLowered(now units.Instant) bool {
	return a.lowered > a.raised && now.Sub(a.lowered) < 2*catchUp
}

func (a *allowance) holds(now units.Instant) bool { return now.Sub(a.lowered) < a.hold }

// covers reports whether a steady link has room for layers of that rate, by the rule for those that cannot be trimmed.
func (a *allowance) covers(full units.Bitrate) bool {
	return a.capacity == 0 || a.capacity >= full.Times(climbFrom)
}

// rate returns the allowance of layers that take so much in full, while a new packet would wait so long.
func (a *allowance) rate(full units.Bitrate, wait time.Duration) units.Bitrate {
	switch {
	case a.varying:
		return a.capacity.Times(trimFill * max(leastFill, 1-float64(wait)/float64(drainAt)))
	case a.covers(full):
		return unbounded
	}
	return a.capacity.Times(trimFill)
}

// appendRises appends the edges up to reach that are worth a probe, for layers that take so much in full.
func (a *allowance) appendRises(now units.Instant, bands []selector.Band, full, reach units.Bitrate) []selector.Band {
	if a.covers(full) || a.holds(now) {
		return bands
	}
	const overFull = 1.005 // a proof of the last edge must not fall short by rounding
	last := full.Times(climbFrom * overFull)
	for rate := a.capacity; rate < last; {
		rate = min(rate.Times(worthRising)+slowestPace, last)
		if rate > reach.Times(climbTo) {
			break
		}
		bands = append(bands, selector.Band{From: rate.Times(selector.Share), To: rate.Times(selector.Share * climbTo / climbFrom)})
	}
	return bands
}
