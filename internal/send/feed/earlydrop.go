package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The constants were chosen in journal/decisions/layers/early-drops-beside-a-download.md.
const (
	// The burst is due when frames have less than earlySpare left, which covers what the queue gains while a report is on its way.
	earlySpare = 45 * time.Millisecond
	// A viewer climbs only while they have climbSpare.
	climbSpare = 120 * time.Millisecond
	// It is sent only on a path whose round trip, with its queue, is over deepPath, and for armedFor after the queue was seen to make frames late.
	deepPath, armedFor = 250 * time.Millisecond, 30 * time.Second
	// BBR ignores a loss, and is known by a queue that empties every ten seconds. A round trip of over longPath may hide a queue.
	emptiesEvery, longPath = 10500 * time.Millisecond, 160 * time.Millisecond
	// So may a shorter one, until a burst has taken the queue lower than this session has seen it. That is over in troughWithin.
	troughWithin = 10 * time.Second

	// A burst is a little more than the queue has lately taken, and is doubled until it overflows.
	firstBurst, largestBurst units.Bytes = 40_000, 300_000
	// TCP's next packet may just find room, so the queue is kept full by tailBursts more, each a tailShare'th as large.
	tailBursts, tailShare, tailApart = 8, 12, 2 * time.Millisecond
	// The pause drains the burst, and makes room for a keyframe.
	longestPause = 250 * time.Millisecond

	// The download has given way if the queue is lower by leastFall, from fallsAfter the burst. After each burst that fails, the next waits longer.
	leastFall, fallsAfter = 25 * time.Millisecond, 600 * time.Millisecond
	longestBackoff        = time.Minute
)

// earlyDrop makes a download give way before its queue makes frames late, as a router with RED or CoDel would.
//
// Loss-based TCP stays near the top of a deep queue for seconds, and the news of each late frame takes as long as the queue.
// So the feed overflows the queue with a burst of padding, pauses until that has drained, and goes on with a keyframe.
// That is one short freeze in place of a long one. The download loses a packet sooner than it would have, and the link stays full.
type earlyDrop struct {
	spares [3]time.Duration // that frames had, by the last reports
	due    bool
	burst  burst // the last, until it has been judged

	sentAt, armedUntil, notBefore units.Instant
	backoff                       time.Duration
	size, room                    units.Bytes // of the next burst, and of the queue at the last
}

// burst is what became of one.
type burst struct {
	from, until  units.Instant
	tail         int           // small bursts that are still to follow
	queue, spare time.Duration // as it was sent

	taken            units.Bytes
	firstDelay, rise time.Duration // one-way, of its first packet, and how much more of its slowest
	overflowed, fell bool
	resumed          bool // the video has, so its camera answers requests for keyframes
}

// note takes the time that a reported frame had to spare, and whether the queue is that of a download which may be made to give way.
// It reports whether bursts are being sent when they are due.
func (e *earlyDrop) note(now units.Instant, spare time.Duration, g *path.Gauge, download bool) (armed bool) {
	e.spares = [3]time.Duration{spare, e.spares[0], e.spares[1]}
	if g.Queue < g.Margin() && g.RTT < longPath && now.Sub(e.sentAt) > troughWithin {
		e.armedUntil, e.notBefore = 0, max(e.notBefore, now.Add(emptiesEvery))
	}
	if e.burst.from != 0 {
		if now.Sub(e.burst.from) < nudgeEvery {
			return true
		}
		e.judge(now)
	}
	possible := now >= e.notBefore && spare > -nearMiss
	if possible && spare < 0 && download && g.Queue > leastCrest && g.RTT+g.Queue > deepPath {
		e.armedUntil = now.Add(armedFor)
	}
	armed = now < e.armedUntil
	e.due = armed && possible && e.spare() < earlySpare
	return armed
}

// spare returns the time that the queue leaves to frames. One that was slow to encode, or large, says nothing of that.
func (e *earlyDrop) spare() time.Duration { return max(e.spares[0], e.spares[1], e.spares[2]) }

// reported takes a report's samples.
func (e *earlyDrop) reported(samples []path.Sample) {
	b := &e.burst
	if b.from == 0 {
		return
	}
	for i := range samples {
		s := &samples[i]
		delay := s.Arrived - time.Duration(s.At)
		switch {
		case s.At > b.until:
			timed := !s.Lost && !s.Doubtful
			b.fell = b.fell || timed && s.At.Sub(b.from) > fallsAfter && s.Queue < b.queue-leastFall
			b.resumed = b.resumed || s.Stream != 0 && s.At.Sub(b.from) < nudgeEvery
		case s.At < b.from || s.Stream != 0:
		case s.Lost:
			b.overflowed = true
		case b.taken == 0:
			b.taken, b.firstDelay = units.Bytes(s.Size), delay
		default:
			b.taken, b.rise = b.taken+units.Bytes(s.Size), max(b.rise, delay-b.firstDelay)
		}
	}
}

// judge sizes the next burst by the last, and decides whether there is to be one.
func (e *earlyDrop) judge(now units.Instant) {
	b, tooSmall := e.burst, !e.burst.overflowed && e.size < largestBurst
	e.burst = burst{}
	if b.overflowed {
		e.size, e.room = min(withMargin(max(b.taken, e.room)), largestBurst), b.taken
	} else {
		e.size, e.room = min(2*e.size, largestBurst), e.size
	}
	switch {
	case b.resumed && tooSmall:
	case b.resumed && b.overflowed && b.fell:
		e.backoff = 0
		if b.spare-b.rise < earlySpare { // a full queue would still make frames late
			e.armedUntil = now.Add(armedFor)
		}
	default:
		if e.backoff > 0 {
			e.armedUntil = 0
		}
		e.notBefore, e.backoff = now.Add(e.backoff), min(max(4*e.backoff, nudgeEvery), longestBackoff)
	}
}

// begin returns the size of a burst that is due, and how long a layer with that rung is to pause after it.
func (e *earlyDrop) begin(now units.Instant, queue time.Duration, rung *media.Rung) (size units.Bytes, pause time.Duration) {
	if e.size == 0 {
		e.size, e.room = firstBurst, firstBurst*3/4
	}
	e.sentAt = now
	e.due, e.burst = false, burst{from: now, until: now, tail: tailBursts, queue: queue, spare: e.spare()}
	return e.size, min(max(rung.Rate, 1).TimeFor(e.room+withMargin(rung.Keyframe)), longestPause)
}

func withMargin(size units.Bytes) units.Bytes { return size + size/5 }

// follow returns the size of the tail's next burst if that is due, and when to call it again.
func (e *earlyDrop) follow(now units.Instant) (size units.Bytes, next units.Instant) {
	b := &e.burst
	if now.Sub(b.from) > longestPause { // the feed was held up
		b.tail = 0
	}
	if b.tail > 0 && now >= b.until.Add(tailApart) {
		b.tail, b.until, size = b.tail-1, now, max(e.size/tailShare, 3*nudgePacket)
	}
	if b.tail == 0 {
		return size, units.Never
	}
	return size, b.until.Add(tailApart)
}

// mayDropEarly reports whether the track can pause and start again, on a link whose queue its own packets meet.
// A passed layer's next keyframe may be seconds away, and a delayed picture has time for the queue.
func (tr *track) mayDropEarly() bool {
	ln, l := tr.link, tr.stream.wanted
	direct := ln.Steered && !ln.Gauge.TCP && !ln.Several() && ln.Grace == 0
	return direct && l != media.NoLayer && !tr.plan.view.Ladder[l].Passed && !tr.plan.view.Small && !tr.seam.stopping && tr.seam.awaited == 0
}

// dropEarly sends what is due of a burst, and returns when more will be.
func (tr *track) dropEarly(now units.Instant) units.Instant {
	ln, e := tr.link, &tr.earlyDrop
	if e.due && !tr.stream.midFrame && tr.mayDropEarly() && ln.mayPad(now) {
		size, pause := e.begin(now, ln.Gauge.Queue, &tr.plan.view.Ladder[tr.stream.wanted])
		tr.sendBurst(now, size)
		tr.stream.stop()
		ln.pausedUntil = now.Add(pause)
	}
	if e.burst.tail == 0 {
		return units.Never
	}
	size, next := e.follow(now)
	if size > 0 {
		tr.sendBurst(now, size)
	}
	return next
}

// sendBurst sends padding outside the pace. It is meant to be lost, so the estimator is to learn nothing from it.
func (tr *track) sendBurst(now units.Instant, size units.Bytes) {
	ln := tr.link
	for ; size >= nudgePacket && tr.canPad(); size -= nudgePacket {
		sent := tr.counted(now, ln.SendPadding(now, &tr.repairs.Stream, nudgePacket, tr.stream.last, false))
		ln.Counts.Padding += sent
		ln.padding.sent(now, sent)
	}
	ln.Ledger.Doubt(now, now)
}

// limitNearCrest keeps a viewer from climbing until the download has given way. A higher layer raises the queue for a round
// trip, and if that calls for a burst before the layer is proved, the picture starts again on the lower one.
func (ch *chooser) limitNearCrest(now units.Instant) {
	e := &ch.track.earlyDrop
	if now < e.armedUntil && e.spare() < climbSpare {
		ch.holdToLive(now, max(ch.track.stream.layer, ch.restart.proven))
	}
}
