package feed

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	// header is what a video packet costs beyond its payload.
	header = session.Overhead + 20
	// writeSlack is how long a shell may take to write what it was given.
	writeSlack = 35 * time.Millisecond
	// maxGrowth is how much queue the feed will add to a link that has slowed.
	// The rest waits here, where it can still be dropped.
	maxGrowth = 120 * time.Millisecond
	// overdue is how long reports may be missing before the feed stops filling
	// what may be a stalled queue. It then sends a tiny packet every knock.
	overdue, knock = 280 * time.Millisecond, 80 * time.Millisecond
	// longestFrame keeps the gap between two frames from becoming a freeze.
	longestFrame = 120 * time.Millisecond
	// leastPace serves a layer whose rate is not yet known.
	leastPace = 500 * units.Kbps
)

// send sends all that is due, repairs first, and returns when more will be.
func (f *Feed) send(now units.Instant) units.Instant {
	for {
		oldest, echo := f.oldestOnTime(now), f.repairs.releaseEchoes(now)
		f.dropLate(now, oldest)
		if !f.leased(now) {
			return units.Never // only the viewer can renew it
		}
		if until := f.blockedUntil(now); until > now {
			f.pacer.cut()
			if now.Sub(f.lastSent) >= knock {
				f.sendPadding(now, 0)
			}
			return min(until, max(f.lastSent, now.Add(-knock/2)).Add(knock))
		}
		if f.stream.switching() && f.stream.trySwitch(f.oldestKeyframe(now, oldest), f.decision.Urgent) && f.Steered {
			f.announce(now)
			f.switched = true
		}
		due, held := f.atSeam(now)
		if !held {
			due = f.sendOne(now)
		}
		if due > now {
			return min(due, echo)
		}
	}
}

// sendOne sends the packet whose turn it is and returns now, or returns when
// there may be one.
func (f *Feed) sendOne(now units.Instant) units.Instant {
	inTrain := f.pacer.follow(now, f.decision.Train)
	due := units.Never
	if !f.pacer.owesPadding(now) || !f.canPad() {
		if n, lost := f.repairs.pending(); lost != nil {
			p := f.Camera.Tracks[lost.layer].At(lost.index)
			if due = f.pacer.due(now, header+units.Bytes(len(p.Payload)), true); due <= now {
				f.sendRepair(now, n, lost, p)
				return now
			}
			return due
		}
		if f.owesParity(now, inTrain) {
			if due = f.pacer.due(now, header+wire.MaxPayload, true); due <= now {
				f.sendParity(now)
				return now
			}
			return due
		}
		if p := f.stream.pending(); p != nil {
			if due = f.stream.heldUntil(p); due <= now {
				f.spareKeyframe(p)
				if due = f.pacer.due(now, header+units.Bytes(len(p.Payload)), true); due <= now {
					f.sendVideo(now, p)
					return now
				}
				return due
			}
		}
	}
	if !inTrain || !f.canPad() {
		return due
	}
	if padding := f.pacer.due(now, f.pacer.train.Packet, false); padding > now {
		return min(due, padding)
	}
	f.sendPadding(now, f.pacer.train.Packet)
	return now
}

// spareKeyframe ends a train that would hold a keyframe back for too long.
func (f *Feed) spareKeyframe(p *media.Packet) {
	rate := f.pacer.train.Rate
	if f.pacer.train.Guard != 0 {
		rate = f.pacer.train.Guard
	}
	if rate != 0 && p.Keyframe && rate.TimeFor(f.view.Ladder[f.stream.layer].Keyframe) > longestFrame {
		f.pacer.cut()
	}
}

// oldestOnTime returns the capture time before which nothing is worth sending.
// The viewer counts a whole round trip toward a frame's age (see media.Clock).
// Ours is measured long, and the viewer has the last word, so the doubt goes to
// the frame.
func (f *Feed) oldestOnTime(now units.Instant) units.Instant {
	transit := f.gauge.RTT*3/4 + min(f.gauge.Queue, f.ahead(now))
	if now.Sub(f.gauge.Reported) > overdue {
		transit = 0
	}
	return now.Add(max(transit, writeSlack) - media.Deadline)
}

// oldestKeyframe is oldestOnTime for a keyframe to start from. One that has
// waited must have time to spare: if it comes late, the next is a long way off.
func (f *Feed) oldestKeyframe(now, oldest units.Instant) units.Instant {
	if !f.stream.begun {
		return oldest
	}
	takes := max(f.decision.Pace, leastPace/10).TimeFor(f.view.Ladder[f.stream.wanted].Keyframe)
	fresh := now.Add(-f.stream.age - 2*stagger)
	return max(oldest, min(fresh, oldest.Add(takes+f.gauge.RTT+f.gauge.Margin())))
}

func (f *Feed) dropLate(now, oldest units.Instant) {
	if p := f.stream.pending(); f.stream.lost() || p != nil && p.Captured < oldest {
		f.giveUp(now)
	}
	for {
		_, lost := f.repairs.pending()
		if lost == nil {
			return
		}
		if p := f.Camera.Tracks[lost.layer].At(lost.index); p != nil && p.Captured >= oldest {
			return
		}
		if f.repairs.done(lost); !lost.lost {
			continue // the picture may be whole, and a report will tell if it is not
		}
		lost.tries = maxTries
		f.Counts.LateRepairs++
		// Parity may have made up for it, which only the viewer can tell.
		if lost.sent >= f.stream.keyframeSent && f.guard.share == 0 {
			f.giveUp(now) // no keyframe since has made up for it
		}
	}
}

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
	return max(rate.In(g.Lag+g.Usual()+g.Margin()), rung.Keyframe) + rate.In(rung.Interval)
}

func (f *Feed) sendVideo(now units.Instant, p *media.Packet) {
	if f.switched && p.Last {
		// Once more, or one lost Pong would have the viewer misname the layer.
		f.announce(now)
		f.switched = false
	}
	h := f.header(p, f.repairs.nextSeq())
	f.guard.sent(f.repairs.log.Head(), p)
	f.repairs.add(sentPacket{index: f.stream.next, sent: now, transportSeq: h.TransportSeq, layer: f.stream.layer})
	f.head = h.Append(f.head[:0], f.Terms.Extensions)
	f.Counts.Video += f.emit(now, p.Payload, path.Sent{Seq: h.Seq, Video: true})
	f.restart.sent(now, f.ledger.Acked(), f.stream.layer, f.view.Ladder[f.stream.layer].Interval)
	f.stream.advance(now, p)
}

func (f *Feed) sendRepair(now units.Instant, n int64, lost *sentPacket, p *media.Packet) {
	f.repairs.done(lost)
	lost.sent, lost.lost = now, false
	lost.tries++
	h := f.header(p, uint16(n))
	if !f.hasRTX() {
		// The very same packet: other bytes under the same SRTP index would reuse a nonce.
		h.TransportSeq = lost.transportSeq
		f.head = h.Append(f.head[:0], f.Terms.Extensions)
		f.Out.Send(f.Session, f.head, p.Payload)
		f.Counts.Repair += header + units.Bytes(len(p.Payload))
		return
	}
	f.head = f.asRTX(h).AppendRTX(f.head[:0], f.Terms.Extensions, uint16(n))
	f.Counts.Repair += f.emit(now, p.Payload, path.Sent{Seq: uint16(n), Video: true})

	// A second loss would take a second round trip, and that is a freeze. So where
	// the way is long, and the loss is chance and not an overflow, send two, far
	// enough apart to miss the same burst.
	const long, apart = 40 * time.Millisecond, 15 * time.Millisecond
	if lost.tries%2 == 1 && f.gauge.RTT+f.gauge.Queue > long && !f.gauge.Loss.Overflowing() && f.gauge.Loss.Recent() < 0.3 {
		f.repairs.echoes.Push(echo{n, now.Add(apart)})
	}
}

// canPad reports whether padding may be sent. With no repair stream to carry
// it, it takes the video's sequence numbers, and so must not split a frame.
func (f *Feed) canPad() bool {
	return f.Terms.Extensions.TransportSeq != 0 && (f.hasRTX() || !f.stream.midFrame)
}

func (f *Feed) sendPadding(now units.Instant, size units.Bytes) {
	if !f.canPad() {
		return
	}
	h := f.header(&media.Packet{Timestamp: f.stream.last}, f.repairs.nextSeq())
	if f.hasRTX() {
		h = f.asRTX(h)
	} else {
		f.repairs.add(sentPacket{sent: now, layer: media.NoLayer})
	}
	f.head = h.AppendPadding(f.head[:0], f.Terms.Extensions, int(size-session.Overhead))
	f.Counts.Padding += f.emit(now, nil, path.Sent{})
}

// emit sends f.head and body as one packet, and returns its size.
func (f *Feed) emit(now units.Instant, body []byte, sent path.Sent) units.Bytes {
	f.Out.Send(f.Session, f.head, body)
	size := session.Overhead + units.Bytes(len(f.head)+len(body))
	sent.At, sent.Size, sent.Train = now, uint16(size), f.pacer.train.ID
	if f.Terms.Extensions.TransportSeq != 0 {
		f.ledger.Add(sent)
	}
	f.pacer.sent(now, size, f.pace())
	f.lastSent = now
	f.Counts.Packets++
	return size
}

func (f *Feed) header(p *media.Packet, seq uint16) wire.Header {
	return wire.Header{
		PayloadType: f.Terms.Formats[f.Camera.Codec].Media, SSRC: f.Terms.Streams[0].SSRC, Seq: seq,
		Timestamp: p.Timestamp + f.timeline.offset, Marker: p.Last, TransportSeq: f.ledger.NextSeq(),
	}
}

func (f *Feed) hasRTX() bool {
	return f.Terms.Formats[f.Camera.Codec].RTX != 0 && f.Terms.Streams[0].RTX != 0
}

// asRTX moves h to the repair stream, and uses up a sequence number there.
func (f *Feed) asRTX(h wire.Header) wire.Header {
	h.PayloadType, h.SSRC, h.Seq = f.Terms.Formats[f.Camera.Codec].RTX, f.Terms.Streams[0].RTX, f.rtxSeq
	f.rtxSeq++
	return h
}
