package feed

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// maxGrowth is how much queue the feed will add to a link that has slowed.
	// The rest waits here, where it can still be dropped.
	maxGrowth = 120 * time.Millisecond
	// overdue is how long reports may be missing before the feed stops filling
	// what may be a stalled queue. It then sends a tiny packet every knock.
	overdue, knock = 280 * time.Millisecond, 80 * time.Millisecond
	// leastPace serves a layer whose rate is not yet known.
	leastPace = 500 * units.Kbps
)

// ahead returns the queueing delay in store for a packet sent now.
func (f *Feed) ahead(now units.Instant) time.Duration {
	inFlight, _ := f.ledger.InFlight()
	return f.gauge.Ahead(now, inFlight)
}

// blockedUntil returns when the link will be fit to send on, if it is not now.
func (f *Feed) blockedUntil(now units.Instant) units.Instant {
	g := &f.gauge
	_, since := f.ledger.InFlight()
	if g.Reported != 0 && since != units.Never && now.Sub(max(since.Add(g.RTT), g.Reported, f.delayed)) > overdue {
		return units.Never
	}
	if g.Busy.Rate() == 0 {
		return now
	}
	return now.Add(f.ahead(now) - g.Usual() - maxGrowth)
}

func (f *Feed) pace() units.Bitrate {
	rate := f.decision.Pace
	if l := f.stream.layer; l != media.NoLayer {
		rung := &f.view.Ladder[l]
		rate = max(rate, rung.Rate.Times(1.2*(1+f.guard.share))) // a higher layer, until the switch
		if !f.decision.Tight {
			rate = max(rate.Times(1+f.guard.share), rung.Keyframe.Over(longestFrame*5/6))
		}
		if rung.Rate == 0 {
			rate = max(rate, leastPace)
		} else if inFlight, _ := f.ledger.InFlight(); l > media.Base && inFlight > f.window(rung) {
			rate = rung.Rate.Times(0.7)
		}
	}
	return max(rate, leastPace/10)
}

// window is the most that a healthy link leaves unreported. Past it the feed
// slows down: if the link has collapsed, every byte sent before the news comes
// must drain through it before the picture can return.
func (f *Feed) window(rung *media.Rung) units.Bytes {
	g := &f.gauge
	if g.Reported == 0 || f.lastSent.Sub(f.delayed) < overdue { // reports that the relay has not read
		return math.MaxInt64
	}
	rate := rung.Rate.Times(1 + f.guard.share)
	usual := rate.In(g.Lag + g.Usual() + g.Margin())
	if f.stream.keyframeSent > f.ledger.Acked() {
		usual = max(usual, rung.Keyframe)
	}
	return usual + rate.In(rung.Interval)
}
