package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// header is what a video packet costs beyond its payload.
	header = session.Overhead + 20
)

func (f *Feed) sendVideo(now units.Instant, p *media.Packet) {
	if f.switched && p.Last {
		// Once more, or one lost Pong would have the viewer misname the layer.
		f.announce(now)
		f.switched = false
	}
	f.outlook.sent(p)
	f.tellDeadline(p)
	h := f.header(p, f.repairs.nextSeq())
	h.Rank = f.rank(p, f.stream.layer)
	if p.First && p.Keyframe {
		f.repairs.keyframe = f.repairs.log.Head()
	}
	f.cover.sent(f.repairs.log.Head(), f.repairs.keyframe, p, max(f.parityEarned(now), f.parityIfBelated(now, p)), f.protection.wanted)
	sent := sentPacket{
		index: f.stream.next, sent: now, transportSeq: h.TransportSeq,
		layer: f.stream.layer, age: uint16(now.Sub(p.Captured).Milliseconds()),
	}
	f.repairs.add(sent)
	f.head = h.Append(f.head[:0], f.Terms.Extensions)
	f.Counts.Video += f.emit(now, p.Payload, path.Sent{Seq: h.Seq, Video: true})
	f.padding.earn(now, units.Bytes(len(p.Payload)))
	f.restart.sent(now, f.ledger.Acked(), f.stream.layer, f.view.Ladder[f.stream.layer].Interval)
	f.trial.sent(now, f.stream.layer)
	f.stream.advance(now, p)
}

func (f *Feed) sendRepair(now units.Instant, n int64, lost *sentPacket, p *media.Packet) {
	f.repairs.done(lost)
	lost.sent, lost.lost = now, false
	lost.tries++
	h := f.header(p, uint16(n))
	h.Rank = f.rank(p, lost.layer)
	if !f.hasRTX() {
		// The very same packet: other bytes under the same SRTP index would reuse a nonce.
		h.TransportSeq, f.ledger.Repeats = lost.transportSeq, true
		f.head = h.Append(f.head[:0], f.Terms.Extensions)
		f.Out.Send(f.Session, f.head, p.Payload)
		f.Counts.Repair += header + units.Bytes(len(p.Payload))
		return
	}
	f.head = f.asRTX(h).AppendRTX(f.head[:0], f.Terms.Extensions, uint16(n))
	f.Counts.Repair += f.emit(now, p.Payload, path.Sent{Seq: uint16(n), Video: true})

	// A second loss would take a second round trip, and that is a freeze. So where
	// the way is long, and the loss is chance and not an overflow, send two, far
	// enough apart to miss the same burst. Parity does that better, since it mends any loss.
	const long, apart = 40 * time.Millisecond, 15 * time.Millisecond
	if lost.tries%2 == 1 && !f.protection.byChance() && !lost.strayed && f.gauge.RTT+f.gauge.Queue > long && !f.gauge.Loss.Overflowing() && f.gauge.Loss.Recent() < 0.3 {
		f.repairs.echoes.Push(echo{n, now.Add(apart)})
	}
}

// canPad reports whether padding may be sent. With no repair stream to carry
// it, it takes the video's sequence numbers, and so must not split a frame.
func (f *Feed) canPad() bool {
	return f.Terms.Extensions.TransportSeq != 0 && (f.hasRTX() || !f.stream.midFrame)
}

func (f *Feed) sendPadding(now units.Instant, size units.Bytes, marked bool) {
	if !f.canPad() {
		return
	}
	h := f.header(&media.Packet{Timestamp: f.stream.last, Last: marked}, f.repairs.nextSeq())
	if f.hasRTX() {
		h = f.asRTX(h)
	} else {
		if marked {
			h.Timestamp++ // or it would seem to complete a frame that was given up
		}
		f.repairs.add(sentPacket{sent: now, layer: media.NoLayer, transportSeq: h.TransportSeq, padding: uint16(size), marked: marked, index: media.Index(h.Timestamp)})
	}
	f.head = h.AppendPadding(f.head[:0], f.Terms.Extensions, int(size-session.Overhead))
	f.Counts.Padding += f.emit(now, nil, path.Sent{})
}

// repeatPadding answers a NACK for padding that took one of the video's sequence
// numbers. Left open, that hole would stop the picture like any other.
func (f *Feed) repeatPadding(now units.Instant, seq uint16) {
	p := f.repairs.log.At(wire.Unwrap(f.repairs.log.Head(), seq))
	if p == nil || p.layer != media.NoLayer || p.tries == maxTries || !f.leased(now) || f.unvouched(now) || !f.mayPad(now) {
		return
	}
	p.tries++
	f.ledger.Repeats = true
	h := f.header(&media.Packet{Last: p.marked}, seq)
	h.Timestamp, h.TransportSeq = media.Timestamp(p.index), p.transportSeq
	f.head = h.AppendPadding(f.head[:0], f.Terms.Extensions, int(p.padding)-int(session.Overhead))
	f.Out.Send(f.Session, f.head, nil)
	f.Counts.Padding += units.Bytes(p.padding)
	f.padding.sent(now, units.Bytes(p.padding))
}

// write sends f.head and body as one packet, and returns its size.
func (f *Feed) write(now units.Instant, body []byte, sent path.Sent) units.Bytes {
	f.carrier.send(f.head, body)
	size := session.Overhead + f.Terms.Framing + units.Bytes(len(f.head)+len(body))
	if sent.At, sent.Size = now, uint16(size); f.Terms.Extensions.TransportSeq != 0 {
		f.ledger.Add(sent)
	}
	f.bottleneck.sent(now, size)
	f.lastSent = now
	f.Counts.Packets++
	return size
}

// emit writes a packet that the pacer has let go.
func (f *Feed) emit(now units.Instant, body []byte, sent path.Sent) units.Bytes {
	if !f.pacer.Train().Plain {
		sent.Train = f.pacer.Train().ID
	}
	f.excuseWindow(now)
	size := f.write(now, body, sent)
	rate := f.linkRate()
	f.pacer.Sent(now, size, f.pace(now, rate))
	// A guarded train follows scouts that met no queue at its rate. Charged at the old
	// limit, it would seem to make frames late, and no link that had grown could show it.
	if f.decision.Tight && f.pacer.Train().Guard == 0 {
		f.drained = min(max(f.drained, now).Add(f.served(rate).TimeFor(size)), now.Add(maxGrowth))
	}
	return size
}

func (f *Feed) header(p *media.Packet, seq uint16) wire.Header {
	return wire.Header{
		PayloadType: f.Terms.Formats[f.Camera.Codec].Media, SSRC: f.Terms.Streams[0].SSRC, Seq: seq,
		Timestamp: p.Timestamp + f.timeline.offset, Marker: p.Last, TransportSeq: f.ledger.NextSeq(),
	}
}

// rank has a keyframe say its layer to a steered viewer, which may have lost every Pong that did.
func (f *Feed) rank(p *media.Packet, layer media.Layer) uint8 {
	if !f.Steered || !p.Keyframe {
		return 0
	}
	return uint8(layer) + 1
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
