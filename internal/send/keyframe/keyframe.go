// Package keyframe decides when one layer of one camera may be asked for a
// keyframe. Everyone on the layer pays for each, so however many viewers and
// relays are waiting, they share one Ration.
package keyframe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Need is how badly a keyframe is needed.
type Need uint8

// The needs.
const (
	None   Need = iota
	Wanted      // for a better picture
	Urgent      // for any picture at all
	Again       // the same, when the last may have come to nothing
)

const (
	// However unevenly requests reach the encoder, there are at most budget in any window.
	budget, window = 10, 5 * time.Second
	// A keyframe costs at least leastCost of the ration, and one may be had on
	// credit. That spreads the budget out, so that it never runs out within a window
	// and leaves a newcomer waiting for the next.
	leastCost = window / (budget - 2)
	mostCost  = time.Second
	// share is the part of a layer's rate that keyframes may take, within those bounds.
	share = 0.3
	// Even on credit, two are this far apart: Chromium discards a request within
	// 300 ms of a keyframe. Larger ones keep to burstShare of the layer's rate,
	// or a link that just fits the layer would not drain one before the next.
	leastApart = 330 * time.Millisecond
	burstShare = 0.4
	// leisure is how long a keyframe that is only Wanted keeps behind the last.
	leisure = time.Second
	// retry covers a round trip and the keyframe's start on a busy uplink.
	retry = 350 * time.Millisecond
)

// Ration is one layer's allowance. The zero Ration is full.
type Ration struct {
	// Slow is how much longer than usual the encoder may take to answer.
	Slow time.Duration
	// Stock says that the encoder has no ration of its own. It may answer every request, long before any answer is seen.
	Stock bool

	last  units.Instant // capture of the newest keyframe
	paid  units.Instant // when all keyframes so far will have been paid for
	cost  time.Duration // of the newest
	apart time.Duration // from the newest to the next
	asked units.Instant // zero unless a request is unanswered
	owed  units.Instant // like paid, for the answers that may be on their way
	// behind is how long before a request its answer was captured: the source's own delay.
	// The next answer will be as old, and the window goes by captures.
	behind time.Duration
	// recent is the last captures, from the oldest. It is one short of the budget,
	// since the encoder may be making another, unasked or asked for twice.
	recent [budget - 1]units.Instant
}

// Seen records a keyframe, asked for or not, of about size bytes on a layer of
// that rate. Either may be zero if it is not known.
func (r *Ration) Seen(captured units.Instant, size units.Bytes, rate units.Bitrate) {
	r.cost, r.apart = leastCost, leastApart
	if rate > 0 {
		r.cost = min(max(rate.Times(share).TimeFor(size), leastCost), mostCost)
		r.apart = min(max(rate.Times(burstShare).TimeFor(size), leastApart), mostCost)
	}
	// An encoder that makes many of its own runs up no lasting debt.
	r.paid = min(max(r.paid, captured).Add(r.cost), captured.Add(2*r.cost))
	if r.asked != 0 {
		r.behind = min(max(r.asked.Sub(captured), 0), mostCost)
	}
	r.last, r.asked = captured, 0
	r.recent[copy(r.recent[:], r.recent[1:])] = captured
}

// Ask reports whether to ask the camera now, and takes it that the caller
// will. next is when to call again, if the need stays.
func (r *Ration) Ask(now units.Instant, need Need) (ask bool, next units.Instant) {
	if due := r.due(need); due > now {
		return false, due
	}
	if r.asked = now; r.Stock {
		r.owed = max(r.owed, r.paid, now).Add(leastCost)
	}
	return true, r.due(need)
}

// Newest returns when the newest keyframe was captured.
func (r *Ration) Newest() units.Instant { return r.last }

func (r *Ration) due(need Need) units.Instant {
	allowed := max(r.asked.Add(retry+r.Slow), r.recent[0].Add(window+r.behind), r.owed.Add(-leastCost))
	switch need {
	case Again:
		return max(allowed, r.last.Add(r.apart/2), r.paid.Add(-r.cost))
	case Urgent:
		return max(allowed, r.last.Add(r.apart), r.paid.Add(-r.cost))
	case Wanted: // never on credit, which is kept for those with no picture
		return max(allowed, r.last.Add(leisure), r.paid)
	default:
		return units.Never
	}
}
