// Package playout turns one viewer session's packets into frames that are
// whole, fresh and decodable.
package playout

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/reorder"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	defaultReportsPerSecond = 20
	// maxFrame bounds what a relay can make a viewer hold.
	maxFrame = 8 << 20
)

// Config is what a Session is made from.
type Config struct {
	Session session.ID
	Terms   session.Terms
	Out     session.Sender
	Gate    *Gate
	// ReportsPerSecond is the rate of transport-wide feedback. Zero means 20.
	ReportsPerSecond int
	// Deliver is given each frame that passes the gate, from Receive or either
	// Advance. Its Data is valid until it returns.
	//
	// A real process can stall at any point, after which now is no longer true.
	// So there Deliver has the last word: it reads the clock again, and returns
	// false for a frame that is no longer [Fresh]. None then follows until a keyframe.
	Deliver func(now units.Instant, frame media.Frame) (shown bool)
}

// Session is the receiving end of one Watch session.
type Session struct {
	Config
	// Sparing is set by the owner while the way back is full. Reports are then fewer.
	Sparing bool
	// Quiet is set by an owner that calls AppendReport for each of its Pings. Other reports are then sent only for news.
	Quiet bool

	step      control.Step
	buffer    reorder.Buffer
	parity    parity.Decoder
	framer    codec.Framer
	feedback  feedback
	telemetry codec.TelemetryReader

	// following is set from the start of a keyframe until a frame is missed.
	following bool
	frame     []byte
	// layer is that of the frame being assembled, unless its keyframe gave a rank. The Pongs have named told since toldAt.
	layer, told media.Layer
	toldAt      units.Instant
	// running says that the newest Pong, which was sent at newest, named a layer.
	running, unnamed bool
	newest           control.Stamp
	likeness         likeness
	attribution      attribution
}

// New returns the receiving end of a session that is being activated. Its first
// frame will be a keyframe. To stop it, stop calling it.
func New(now units.Instant, c Config) *Session {
	every := time.Second / time.Duration(cmp.Or(c.ReportsPerSecond, defaultReportsPerSecond))
	return &Session{Config: c, feedback: feedback{reportEvery: every, reportAt: now}}
}

// Receive takes one datagram. The caller sends the Pings; Receive learns the
// camera's clock from their Pongs, and ignores other control messages. Call
// Advance after it.
func (s *Session) Receive(now, arrived units.Instant, datagram []byte) {
	if !wire.IsRTCP(datagram) {
		s.receiveRTP(arrived, datagram)
	} else if kind, _, ok := control.Parse(datagram); ok && kind == control.KindPong {
		if pong, err := control.ParseVideoPong(datagram); err == nil {
			raised := s.Gate.time.Raised
			s.step.Check(arrived, &pong, &s.Gate.time)
			s.Gate.age(s.Gate.time.Raised - raised)
			s.Gate.time.Hear(arrived, pong)
			if pong.HasClock {
				s.Gate.grant(pong.Grace)
			}
			if pong.Layer != media.NoLayer && pong.Layer != s.told {
				s.told, s.toldAt = pong.Layer, arrived
			}
			if s.newest == 0 || int32(pong.Sent-s.newest) > 0 || pong.Sent == s.newest && pong.Layer != media.NoLayer {
				s.newest, s.running = pong.Sent, pong.Layer != media.NoLayer
				s.attribution.named = cmp.Or(pong.Timeline, s.attribution.named)
			}
		}
	}
	s.drain(now)
}

// Advance sends what is due, and returns when to call it again.
func (s *Session) Advance(now units.Instant) units.Instant {
	s.step.Read(now)
	s.drain(now)
	if s.following && s.buffer.HasHoles() {
		s.Gate.atBreak = true
	}
	next := s.sendFeedback(now)
	if s.Gate.time.Known() {
		next = min(next, s.buffer.GivesUp(!s.following))
	}
	return next
}

// Unnamed reports whether the newest keyframe's Layer is a guess, since the Pongs that announced it may
// have been lost: the relay was last heard to be sending none, or the keyframe itself says otherwise.
func (s *Session) Unnamed() bool { return s.unnamed }

// RTT returns the smoothed round trip to the relay.
func (s *Session) RTT() time.Duration { return s.Gate.time.RTT }

func (s *Session) receiveRTP(arrived units.Instant, datagram []byte) {
	var p wire.Packet
	if p.Parse(datagram, s.Terms.Extensions) != nil {
		return
	}
	if p.HasTransportSeq {
		s.feedback.record(arrived, &p)
	}
	// A relay states every rotation but zero. Parity does not cover that, so a rebuilt packet takes that of the one that completed it.
	orientation := wire.Orientation{Rotation: p.Orientation.Rotation, Stated: true}
	rebuilt := func(video parity.Packet) { s.add(arrived, video, true, s.likeness.rebuilt(video.Seq), orientation) }
	c, repair, ok := codec.Identify(s.Terms.Formats, p.PayloadType)
	switch {
	case !ok && slices.ContainsFunc(s.Terms.Formats[:], func(f session.Format) bool { return f.Parity == p.PayloadType }):
		if first, ok := parity.First(p.Payload); ok && p.Rank != 0 {
			s.likeness.covered, s.likeness.coveredRank = first, p.Rank
		}
		s.parity.Parity(p.Payload, rebuilt)
		return
	case !ok || repair && !p.Unrepair():
		return
	case !repair:
		s.feedback.ssrc = p.SSRC
	}
	video := parity.Packet{
		Seq: p.Seq, PayloadType: s.Terms.Formats[c].Media, Marker: p.Marker, Timestamp: p.Timestamp, Payload: p.Payload,
	}
	s.add(arrived, video, repair, p.Rank, orientation)
	s.parity.Video(video, rebuilt)
}

func (s *Session) add(arrived units.Instant, p parity.Packet, repair bool, rank uint8, orientation wire.Orientation) {
	if c, _, ok := codec.Identify(s.Terms.Formats, p.PayloadType); ok {
		s.buffer.Add(reorder.Packet{
			Seq: p.Seq, Timestamp: p.Timestamp, Marker: p.Marker, Codec: c, Payload: p.Payload,
			Entry: codec.StartsKeyframe(c, p.Payload), Repair: repair, Rank: rank, Orientation: orientation,
			Arrived: arrived, Expires: s.Gate.time.Expiry(arrived, p.Timestamp),
		})
	}
}

// drain takes what is in order. Until the camera's clock is known, packets wait.
func (s *Session) drain(now units.Instant) {
	s.buffer.Grace = s.Gate.grace
	for s.Gate.time.Known() {
		p, gap := s.buffer.Peek(now, !s.following)
		if p == nil {
			return
		}
		if gap {
			s.framer.Break()
			s.miss()
		}
		s.framer.Orient(p.Orientation)
		for _, piece := range s.framer.Push(p.Codec, p.Timestamp, p.Marker, p.Payload) {
			s.label(p, piece)
			s.assemble(now, p.Codec, piece)
		}
		s.buffer.Pop(now)
	}
}

// label keeps a Pong that announces a switch from renaming the frames before it,
// which may still wait for a repair. The new layer begins at a keyframe or, if
// the Pongs ahead of that were lost, at a packet first sent after one that came.
func (s *Session) label(p *reorder.Packet, piece codec.Piece) {
	if piece.Keyframe || !p.Repair && p.Arrived > s.toldAt {
		s.layer = s.told
	}
	if piece.Keyframe {
		s.unnamed = !s.running
		s.likeness.hear(piece.First, p.Rank)
	}
}

func (s *Session) assemble(now units.Instant, c media.Codec, piece codec.Piece) {
	if piece.First {
		s.following = piece.Keyframe || s.following && piece.Linked
		if s.frame = s.frame[:0]; piece.Keyframe {
			s.frame = s.Gate.forKeyframe(s.frame)
		}
	}
	if !s.following {
		s.miss()
		return
	}
	var err error
	s.frame, err = codec.Join(s.frame, c, piece.Payload)
	captured, admitted := s.Gate.admits(now, piece.Timestamp)
	origin, own := s.attribution.origin(piece.First && piece.Keyframe, s.Gate)
	if err != nil || !admitted || !own || len(s.frame) > maxFrame {
		s.miss()
		return
	}
	if !piece.Last {
		return
	}
	s.feedback.plis = 0
	frame := media.Frame{Codec: c, Layer: s.layer, Keyframe: piece.Keyframe, Rotation: piece.Rotation, Timestamp: piece.Timestamp, Captured: captured, Data: s.frame}
	frame.Origin, frame.Credit, frame.Grace = origin, s.Gate.WayBack(now), s.Gate.grace
	s.telemetry.Extract(&frame)
	if frame.Keyframe && !s.unnamed {
		s.unnamed = s.likeness.doubts(frame)
	}
	frame.Layer = s.likeness.layerOr(frame.Layer)
	if s.frame, admitted = s.Gate.take(now, waiting{deliver: s.Deliver, Frame: frame}); !admitted {
		s.miss()
	}
}

// miss notes that a frame will not be shown, and so none until a keyframe.
func (s *Session) miss() { s.following, s.feedback.missed = false, true }
