package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// maxGrowth is how much queue the feed will add to a link that has slowed.
	// The rest waits here, where it can still be dropped.
	maxGrowth = 120 * time.Millisecond
	// overdue is how long reports may be missing before the feed stops filling
	// what may be a stalled queue. It then only knocks.
	overdue, knockEvery = 280 * time.Millisecond, 80 * time.Millisecond
	// keepUp is a layer's rate with its headers, and enough over to clear a backlog.
	keepUp = 1.15
	// slowed is the share of a layer's rate that is sent while the link may have collapsed.
	slowed = 0.7
	// mostHurry is how many times the pace a frame may go at, to be on time.
	mostHurry = 4
	// leastPace serves a layer whose rate is not yet known.
	leastPace = 500 * units.Kbps
)

// ahead returns the queueing delay in store for a packet sent now.
func (f *Feed) ahead(now units.Instant) time.Duration {
	inFlight, _ := f.Ledger.InFlight()
	return f.Gauge.Ahead(now, inFlight)
}

// queued returns the queue that a packet sent now will meet, as far as the
// reports and the bytes in flight agree.
func (f *Feed) queued(now units.Instant) time.Duration { return min(f.Gauge.Queue, f.ahead(now)) }

// blockedUntil returns when the link will be fit to send on, if it is not now.
func (f *Feed) blockedUntil(now units.Instant) units.Instant {
	g := &f.Gauge
	_, since := f.Ledger.InFlight()
	if g.Reported != 0 && since != units.Never && now.Sub(max(since.Add(g.RTT+f.returnWait()), g.Reported, f.lag.woke)) > f.patience(now) {
		return units.Never
	}
	if f.paused(now) {
		return units.Never
	}
	// A keyframe would only wait in the queue that the broken picture left behind,
	// and one made when that has drained is whole as soon, and younger.
	if drained := f.restart.last.Add(g.Queue - g.Margin()); f.stream.broken() && f.linkIsLimit() && g.Queue < media.Deadline && drained > now {
		return max(drained, now.Add(f.ahead(now)-g.Usual()-maxGrowth))
	}
	if g.Busy.Rate() == 0 {
		return max(now, f.collapse.until)
	}
	return now.Add(f.ahead(now) - g.Usual() - f.carrier.growth())
}

// pace returns how fast to send, on a link that takes packets at rate.
func (f *Feed) pace(now units.Instant, rate units.Bitrate) units.Bitrate {
	stalling := f.lag.recent(now)
	switch l := f.stream.layer; {
	case !stalling && f.overdrawn(now, rate):
		return f.view.Ladder[l].Rate.Times(slowed)
	case l == media.NoLayer || f.Pacer.Train().ID != 0: // a train would take our queue for the link's limit
		return rate
	case stalling && f.protection.waited > 0 && f.linkIsLimit() && f.lag.awake == 1:
		// With reports unread, what overflowed the link could not be repaired in time.
		return min(rate, max(f.capacity().Times(0.98), (f.view.Ladder[l].Rate+f.protection.rate).Times(1.1)))
	case stalling:
		// No faster than keeps up: a keyframe can jump a backlog here, but not on the link.
		rate = max(rate, (f.view.Ladder[l].Rate + f.protection.rate).Times(keepUp/f.lag.duty(now)))
	}
	return f.hurried(now, rate)
}

// hurried returns the pace, from rate upward, at which the pending frame is on
// time. Pacing spares a link's queue, but a frame that it makes late is lost as
// surely as one that overflows.
func (f *Feed) hurried(now units.Instant, rate units.Bitrate) units.Bitrate {
	p := f.stream.pending()
	if p == nil {
		return rate
	}
	rate = max(rate, f.openingPace(p))
	left := f.spare(p.Captured, now.Add(f.Gauge.Queue)) - 2*f.Gauge.Margin()
	needed := onWire(f.stream.restOfFrame(&f.view.Ladder[f.stream.layer])).Over(max(left, time.Millisecond))
	if f.linkIsLimit() && !(p.Keyframe && f.limitIsRefuted()) { // which may have been read low
		return min(max(rate, needed), rate.Times(1.2))
	}
	return min(max(rate, needed), mostHurry*rate)
}

// served returns the rate at which the link will deliver what is paced at rate.
// A pace that is set by the link's limit errs on the fast side.
func (f *Feed) served(rate units.Bitrate) units.Bitrate {
	if f.linkIsLimit() {
		return rate.Times(0.94)
	}
	return rate
}

// linkIsLimit reports whether nothing is gained by sending faster than the pace.
func (f *Feed) linkIsLimit() bool { return f.decision.Tight && !f.decision.Shared }

// linkRate returns the rate at which the link is taken to serve the feed.
func (f *Feed) linkRate() units.Bitrate {
	rate := f.decision.Pace
	if l := f.stream.layer; l != media.NoLayer {
		rung := &f.view.Ladder[l]
		rate = max(rate, (rung.Rate + f.protection.rate).Times(1.2)) // a higher layer, until the switch
		if !f.linkIsLimit() {
			rate = max(rate, f.decision.Pace+f.protection.rate.Times(1.5))
		}
		if !f.decision.Tight {
			rate = max(rate, max(rung.Keyframe, f.stream.sizeOfFrame(rung)).Over(longestFrame*5/6))
		}
		if rung.Rate == 0 {
			rate = max(rate, leastPace)
		}
	}
	return max(rate, leastPace/10)
}

// overdrawn reports whether more is unreported than a healthy link leaves. The
// feed then slows down: if the link has collapsed, every byte sent before the
// news comes must drain through it before the picture can return. But it may be
// only the reports that are late, so no frame is made late for it.
func (f *Feed) overdrawn(now units.Instant, rate units.Bitrate) bool {
	g, s := &f.Gauge, &f.stream
	if s.layer <= media.Base || g.Reported == 0 {
		return false
	}
	rung := &f.view.Ladder[s.layer]
	if s.outsize(rung) { // the scene has begun to move, and the rung does not know yet
		return false
	}
	sending := rung.Rate + f.protection.rate
	usual := sending.In(g.Lag + g.Usual() + g.Margin() + f.filling())
	if s.keyframeSent > f.Ledger.Acked() {
		usual += rung.Keyframe
	}
	usual = max(usual, s.sizeOfFrame(rung))
	if inFlight, _ := f.Ledger.InFlight(); rung.Rate == 0 || inFlight <= usual+sending.In(rung.Interval) {
		return false
	}
	captured := now.Add(-s.age)
	if p := s.pending(); p != nil {
		captured = p.Captured
	}
	// A clump leaves at once and is waited for afterwards, so the wait is for all of it.
	resumes := max(now, f.Pacer.Free()).Add(rung.Rate.Times(slowed).TimeFor(wire.MaxPayload))
	return f.spare(captured, resumes.Add(g.Usual()+rate.TimeFor(onWire(rung.Keyframe)))) > 2*g.Margin()
}
