package ingest

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/reorder"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// maxStreams is one more than there are layers, since OBS offers up to four.
	maxStreams = 4
	// maxPayload is the most that can be sent on in a datagram of 1500 bytes.
	maxPayload = 1430
	// maxStockPayload is more than such a datagram can bring. A stock encoder's that are over maxPayload are cut.
	maxStockPayload = 1500
)

// stream is one layer as it arrives.
type stream struct {
	rid       string
	ssrc, rtx uint32
	layer     media.Layer
	heard     units.Instant

	buffer reorder.Buffer
	parity parity.Decoder
	framer codec.Framer
	splice splice
	broken bool // something was dropped that the track needed

	stranger *stranger // for a foreign publisher's
}

func newStreams(agreed []session.Stream, steered bool) []stream {
	if steered {
		agreed = agreed[:min(len(agreed), media.MaxLayers)]
	}
	streams := make([]stream, min(max(len(agreed), 1), maxStreams))
	for i := range streams {
		st := &streams[i]
		if i < len(agreed) {
			st.rid, st.ssrc, st.rtx = agreed[i].RID, agreed[i].SSRC, agreed[i].RTX
		}
		if st.layer = media.Layer(i); !steered {
			st.layer, st.stranger = media.NoLayer, &stranger{}
		}
	}
	return streams
}

// receiveRTP files a packet under its stream, which it returns.
func (s *Session) receiveRTP(arrived units.Instant, datagram []byte) *stream {
	s.Counts.Packets++
	s.Counts.Bytes += units.Bytes(len(datagram))
	var p wire.Packet
	if p.Parse(datagram, s.Terms.Extensions) != nil {
		s.Counts.Malformed++
		return nil
	}
	reported := arrived
	if !s.Steered {
		reported = s.foreign.sawPacket(arrived, &p, units.Bytes(len(datagram)))
	}
	if p.HasTransportSeq { // audio and padding too, or the sender takes them for lost
		s.recorded++
		if s.arrivals.Record(p.TransportSeq, reported) {
			s.gaps++
			s.reportAt = min(s.reportAt, s.reported.Add(lossReportAfter))
		}
		if s.midFrame != 0 && arrived.Sub(s.midFrame) > stretched {
			s.reportAt = min(s.reportAt, s.reported.Add(stretched))
		}
		if s.reportOn, s.midFrame = p.SSRC, 0; !p.Marker && len(p.Payload) > 0 {
			s.midFrame = arrived
		}
	}
	c, repair, ok := codec.Identify(s.Terms.Formats, p.PayloadType)
	isParity := !ok && s.Steered && p.PayloadType != 0 && slices.ContainsFunc(s.Terms.Formats[:], func(f session.Format) bool { return f.Parity == p.PayloadType })
	var st *stream
	if ok || isParity {
		st = s.find(&p, repair || isParity)
	}
	// Our own senders state every rotation but zero, on each packet. One that is rebuilt takes that of the one that completed it.
	p.Orientation.Stated = p.Orientation.Stated || s.Steered
	rebuilt := func(video parity.Packet) {
		if c, _, ok := codec.Identify(s.Terms.Formats, video.PayloadType); ok {
			s.file(arrived, st, c, video, true, p.Orientation)
		}
	}
	switch {
	case st == nil:
		s.Counts.UnknownStream++
	case isParity:
		st.parity.Parity(p.Payload, rebuilt)
	case repair && !p.Unrepair():
		return nil
	default:
		video := parity.Packet{
			Seq: p.Seq, PayloadType: s.Terms.Formats[c].Media, Marker: p.Marker, Timestamp: p.Timestamp, Payload: p.Payload,
		}
		s.file(arrived, st, c, video, repair, p.Orientation)
		st.parity.Video(video, rebuilt)
	}
	return st
}

// Gaps returns how many numbered packets have come, and how many of those followed a loss.
func (s *Session) Gaps() (packets, gaps int64) { return s.recorded, s.gaps }

// Skipped returns how many sequence numbers the sender has passed over.
func (s *Session) Skipped() (n int64) {
	for i := range s.streams {
		n += s.streams[i].buffer.Skipped
	}
	return n
}

// file puts a packet of video in its stream's buffer.
func (s *Session) file(arrived units.Instant, st *stream, c media.Codec, p parity.Packet, repair bool, orientation wire.Orientation) {
	if len(p.Payload) > maxStockPayload || len(p.Payload) > maxPayload && s.Steered {
		s.Counts.Malformed++
		s.unfit = tooLarge
		return
	}
	packet := reorder.Packet{
		Seq: p.Seq, Timestamp: p.Timestamp, Marker: p.Marker, Codec: c, Payload: p.Payload,
		Entry: codec.StartsKeyframe(c, p.Payload), Repair: repair, Orientation: orientation, Arrived: arrived,
	}
	stalled := s.stalled(arrived, st)
	if s.Steered {
		packet.Entry = packet.Entry || s.isSeam(&packet)
		packet.Expires = s.time.Expiry(arrived, p.Timestamp)
		if len(p.Payload) > 0 && !repair {
			s.steered.paddingSince = 0
		}
		if p.Marker {
			s.noteAge(arrived, p.Timestamp)
		}
	} else {
		packet.Expires = s.observe(st, &packet)
	}
	st.heard = arrived
	switch st.buffer.Add(packet) {
	case reorder.Repaired:
		s.Counts.Repaired++
	case reorder.Duplicate:
		s.Counts.Duplicate++
		return
	case reorder.Jumped:
		s.Counts.Overflow++
	}
	if stalled || s.stalled(arrived, st) { // what overflowed the uplink's queue is older than what came after it
		st.buffer.Abandon()
	}
}

// find returns a packet's stream. A simulcast offer names its streams only by
// RID, which senders put on their first packets, and the simplest name nothing.
func (s *Session) find(p *wire.Packet, repair bool) *stream {
	rid := p.RID
	if repair && len(p.RepairedRID) > 0 {
		rid = p.RepairedRID
	}
	for i := range s.streams {
		if *s.streams[i].id(repair) == p.SSRC {
			return &s.streams[i]
		}
	}
	for i := range s.streams {
		st := &s.streams[i]
		named := len(rid) > 0 && string(rid) == st.rid || len(s.streams) == 1
		if named && !s.Steered && (repair || p.SSRC != st.rtx && st.isVacant()) {
			*st.id(repair) = p.SSRC
			return st
		}
	}
	return nil
}

func (st *stream) id(repair bool) *uint32 {
	if repair {
		return &st.rtx
	}
	return &st.ssrc
}

// dated reports whether its frames' ages can be told. Until then they wait.
func (st *stream) dated() bool { return st.stranger == nil || st.stranger.timebase.clock.Steady() }

// isVacant keeps a second SSRC from mixing its packets with the first one's.
func (st *stream) isVacant() bool { return st.heard == 0 || st.ssrc == 0 }

// drain moves what is in order into the camera, and returns when to try again
// if nothing more arrives.
func (s *Session) drain(now units.Instant, st *stream) units.Instant {
	for s.time.Known() {
		p, gap := st.buffer.Peek(now, !st.splice.joined)
		if p == nil {
			return st.buffer.GivesUp(!st.splice.joined)
		}
		if gap {
			st.framer.Break()
			st.splice.joined, st.broken = false, true
			s.Counts.Lost, st.buffer.Lost = s.Counts.Lost+st.buffer.Lost, 0
		}
		if s.isSeam(p) {
			st.broken = false
			if awaitsOtherWriter(now, &s.camera.Tracks[st.layer], p) {
				return now.Add(seamPoll)
			}
			st.framer.Resume(p.Timestamp)
			st.splice.resume(p.Timestamp)
		} else if s.Steered || p.Codec == s.codec {
			s.orient(st, p)
			s.frame(now, st, p, p.Payload, p.Marker)
		}
		st.buffer.Pop(now)
	}
	if t := s.steered; t != nil { // a frame from the future has disproved the bound
		t.askAt, t.wait = min(t.askAt, now.Add(time.Millisecond)), 0
		return t.askAt
	}
	return units.Never
}

// orient takes a packet's rotation. A phone that is turned makes no keyframe, so it is asked
// for one: a saved file has one rotation, and the next can only begin at a keyframe.
func (s *Session) orient(st *stream, p *reorder.Packet) {
	if len(p.Payload) == 0 || !st.framer.Orient(p.Orientation) {
		return
	}
	if x := st.stranger; x != nil && x.wanted == 0 && st.layer != media.NoLayer {
		s.RequestKeyframe(st.layer)
	}
}

// frame writes the pieces that a payload, which is p's or a part of it, makes ready.
func (s *Session) frame(now units.Instant, st *stream, p *reorder.Packet, payload []byte, marker bool) {
	if len(payload) <= maxPayload {
		for _, piece := range st.framer.Push(p.Codec, p.Timestamp, marker, payload) {
			piece.Codec = p.Codec
			s.write(now, p.Arrived, st, piece)
		}
		st.broken = st.broken || st.framer.RefusedKeyframe()
		return
	}
	parts := codec.Cut(p.Codec, payload, maxPayload)
	for i, part := range parts {
		s.frame(now, st, p, part, marker && i == len(parts)-1)
	}
	if len(parts) == 0 {
		s.Counts.Malformed++
		st.framer.Break()
		st.splice.joined, st.broken = false, true
	}
}

func (s *Session) write(now, arrived units.Instant, st *stream, piece codec.Piece) {
	honest := s.Steered || s.restamp(now, arrived, st, &piece)
	if st.layer == media.NoLayer {
		return
	}
	if s.Steered {
		s.camera.Watched = now
	} else {
		s.stamped(piece.Timestamp)
	}
	var dated bool
	if piece.Captured, dated = s.time.Date(now, piece.Timestamp); !dated || !honest {
		st.splice.joined = false
		s.Counts.Undecodable++
		return
	}
	fit := st.splice.write(now, &s.camera.Tracks[st.layer], piece)
	switch st.broken = fit == unproven; fit {
	case next:
		if s.grown = s.grown.With(st.layer); piece.Last {
			s.camera.ArrivalAge = now.Sub(piece.Captured)
		}
	case had:
		s.Counts.Duplicate++
	case unproven:
		s.Counts.Undecodable++
	}
}

// expire drops what has waited too long for somewhere to go.
func (s *Session) expire(now units.Instant, st *stream) units.Instant {
	for {
		p, gap := st.buffer.Peek(now, true)
		if p == nil {
			return st.buffer.GivesUp(true)
		}
		if now < p.Expires {
			return p.Expires
		}
		if gap {
			st.framer.Break()
		}
		st.framer.Orient(p.Orientation)
		st.framer.Discard(p.Codec, p.Payload)
		st.buffer.Pop(now)
		st.splice.joined, st.broken = false, false
		s.Counts.Overflow++
	}
}
