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

// pacing decides how fast a track's packets leave, and when the link is fit for none.
type pacing struct {
	link       *link
	plan       *plan
	stream     *stream
	protection *protection

	collapse   collapse
	overflow   overflow
	bottleneck bottleneck
	drained    units.Instant // when a link that takes no more than its known rate will have served it
	refuted    units.Bitrate // a reading of the link that has proved too low
	roomy      bool          // by the word of a newcomer, who has no proof
}

// blockedUntil returns when the link will be fit to send on, if it is not now.
func (pc *pacing) blockedUntil(now units.Instant) units.Instant {
	g := &pc.link.Gauge
	_, since := pc.link.Ledger.InFlight()
	if g.Reported != 0 && since != units.Never && now.Sub(max(since.Add(g.RTT+pc.returnWait()), g.Reported, pc.link.lag.woke)) > pc.link.patience(now) {
		return units.Never
	}
	if now < pc.link.pausedUntil {
		return pc.link.pausedUntil
	}
	if pc.paused(now) {
		return units.Never
	}
	// A keyframe would only wait in the queue that the broken picture left behind,
	// and one made when that has drained is whole as soon, and younger.
	if drained := pc.stream.sentAt.Add(g.Queue - g.Margin()); pc.stream.broken() && pc.plan.linkIsLimit() && g.Queue < media.Deadline && drained > now {
		return max(drained, now.Add(pc.link.ahead(now)-g.Usual()-maxGrowth))
	}
	if g.Busy.Rate() == 0 {
		return max(now, pc.collapse.until)
	}
	return now.Add(pc.link.ahead(now) - g.Usual() - pc.link.carrier.growth())
}

// pace returns how fast to send, on a link that takes packets at rate. So much is leaving that the Ledger has yet to enter.
func (pc *pacing) pace(now units.Instant, rate units.Bitrate, leaving units.Bytes) units.Bitrate {
	stalling := pc.link.lag.recent(now)
	switch l := pc.stream.layer; {
	case !stalling && pc.overdrawn(now, rate, leaving):
		return pc.plan.view.Ladder[l].Rate.Times(slowed)
	case l == media.NoLayer || pc.link.Pacer.Train().ID != 0: // a train would take our queue for the link's limit
		return rate
	case stalling && pc.protection.waited > 0 && pc.plan.linkIsLimit() && pc.link.lag.awake == 1:
		// With reports unread, what overflowed the link could not be repaired in time.
		return min(rate, max(pc.link.capacity().Times(0.98), (pc.plan.view.Ladder[l].Rate+pc.protection.rate).Times(1.1)))
	case stalling:
		// No faster than keeps up: a keyframe can jump a backlog here, but not on the link.
		rate = max(rate, (pc.plan.view.Ladder[l].Rate + pc.protection.rate).Times(keepUp/pc.link.lag.duty(now)))
	}
	return pc.hurried(now, rate)
}

// hurried returns the pace, from rate upward, at which the pending frame is on
// time. Pacing spares a link's queue, but a frame that it makes late is lost as
// surely as one that overflows.
func (pc *pacing) hurried(now units.Instant, rate units.Bitrate) units.Bitrate {
	p := pc.stream.pending()
	if p == nil {
		return rate
	}
	rate = max(rate, pc.openingPace(p))
	needed := pc.needed(now, p, pc.stream.restOfFrame(&pc.plan.view.Ladder[pc.stream.layer]))
	if pc.plan.linkIsLimit() && !(p.Keyframe && pc.limitIsRefuted()) { // which may have been read low
		return min(max(rate, needed), rate.Times(1.2))
	}
	return min(max(rate, needed), mostHurry*rate)
}

// needed returns the rate at which so much of p's frame is just on time.
func (pc *pacing) needed(now units.Instant, p *media.Packet, rest units.Bytes) units.Bitrate {
	left := pc.link.spare(p.Captured, now.Add(pc.link.Gauge.Queue)) - 2*pc.link.Gauge.Margin() - pc.link.lead
	return onWire(rest).Over(max(left, time.Millisecond))
}

// holdsFor reports whether the pending packet's rates are those of the rest of its frame too, which is no keyframe.
// The frame's payloads are no larger than largest, and it will add no more than leaving to what is in flight.
// So it must be too small to raise linkRate, to be hurried, or to overdraw the link.
func (pc *pacing) holdsFor(now units.Instant, largest, leaving units.Bytes) bool {
	rung := &pc.plan.view.Ladder[pc.stream.layer]
	most, rate := pc.stream.mostOfFrame(rung, largest), pc.linkRate()
	raises := !pc.plan.decision.Tight && most > rung.Keyframe
	return !raises && pc.needed(now, pc.stream.pending(), most) <= rate && !pc.unusual(leaving, 0)
}

// linkRate returns the rate at which the link is taken to serve the feed.
func (pc *pacing) linkRate() units.Bitrate {
	rate := pc.plan.decision.Pace
	if l := pc.stream.layer; l != media.NoLayer {
		rung := &pc.plan.view.Ladder[l]
		rate = max(rate, (rung.Rate + pc.protection.rate).Times(1.2)) // a higher layer, until the switch
		if !pc.plan.linkIsLimit() {
			rate = max(rate, pc.plan.decision.Pace+pc.protection.rate.Times(1.5))
		}
		if !pc.plan.decision.Tight {
			rate = max(rate, max(rung.Keyframe, pc.stream.sizeOfFrame(rung)).Over(longestFrame*5/6))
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
func (pc *pacing) overdrawn(now units.Instant, rate units.Bitrate, leaving units.Bytes) bool {
	g, s := &pc.link.Gauge, pc.stream
	if s.layer <= media.Base {
		return false
	}
	rung := &pc.plan.view.Ladder[s.layer]
	if !pc.unusual(leaving, s.sizeOfFrame(rung)) || s.outsize(rung) { // the scene has begun to move, and the rung does not know yet
		return false
	}
	captured := now.Add(-s.age)
	if p := s.pending(); p != nil {
		captured = p.Captured
	}
	// A clump leaves at once and is waited for afterwards, so the wait is for all of it.
	resumes := max(now, pc.link.Pacer.Free()).Add(rung.Rate.Times(slowed).TimeFor(wire.MaxPayload))
	return pc.link.spare(captured, resumes.Add(g.Usual()+rate.TimeFor(onWire(rung.Keyframe)))) > 2*g.Margin()
}

// unusual reports whether a layer above the base has more in flight, with what is leaving, than a healthy link and a frame of that size explain.
func (pc *pacing) unusual(leaving, frame units.Bytes) bool {
	g, s := &pc.link.Gauge, pc.stream
	rung := &pc.plan.view.Ladder[s.layer]
	if s.layer == media.Base || g.Reported == 0 || rung.Rate == 0 {
		return false
	}
	sending := rung.Rate + pc.protection.rate
	usual := sending.In(g.Lag + g.Usual() + g.Margin() + pc.link.filling() + pc.link.withheld())
	if s.keyframeSent > pc.link.Ledger.Acked() {
		usual += rung.Keyframe
	}
	inFlight, _ := pc.link.Ledger.InFlight()
	return inFlight+leaving > max(usual, frame)+sending.In(rung.Interval)
}

// openingPace returns the least pace of a first keyframe. Unless the viewer has seen room for it, it goes as gently as on the thinnest link.
func (pc *pacing) openingPace(p *media.Packet) units.Bitrate {
	if pc.roomy && p.Keyframe && pc.link.Ledger.Acked() == 0 {
		return units.Mbps
	}
	return 0
}

// rates is how fast packets are sent, and how fast the link is taken to serve them.
type rates struct{ pace, link units.Bitrate }

// rates returns those of the packet in hand. If the Ledger has yet to enter it, leaving is its size.
func (pc *pacing) rates(now units.Instant, leaving units.Bytes) rates {
	link := pc.linkRate()
	return rates{pc.underOverflow(now, pc.pace(now, link, leaving)), link}
}

// charge has the next packet wait for one of that size.
func (pc *pacing) charge(now units.Instant, size units.Bytes, at rates) {
	pc.link.Pacer.Sent(now, size, at.pace)
	// A guarded train follows scouts that met no queue at its rate. Charged at the old
	// limit, it would seem to make frames late, and no link that had grown could show it.
	if pc.plan.decision.Tight && pc.link.Pacer.Train().Guard == 0 {
		pc.drained = min(max(pc.drained, now).Add(pc.plan.served(at.link).TimeFor(size)), now.Add(maxGrowth))
	}
}
