package codec

import (
	"bytes"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// maxPreamble bounds the H.264 packets held while waiting for a first slice, which an SEI may fill as far as a frame.
// Room for no more than usualPreamble is kept from one frame to the next.
const maxPreamble, usualPreamble = media.MaxFrameSize / wire.MaxPayload, 32

// Piece is a packet with its place in the stream. Captured is not filled in.
type Piece struct {
	media.Packet
	Nth int // of its frame, from zero
	// Linked says that this frame comes directly after a whole one, stamped Follows.
	Linked  bool
	Follows media.Timestamp
}

// Framer finds the frames in one stream's payloads, given in order. It leaves
// out any frame whose start it has not seen. The zero Framer is ready to use.
//
// In H.264 only a slice tells what kind of frame this is, so what comes before
// the first one is held back. An access unit with no slice, which upsets
// browsers, is never let out, and a keyframe that comes without its parameter
// sets is given the last ones seen, so that a viewer can start on it. After a
// loss, which may have held newer ones, such a keyframe is left out.
type Framer struct {
	state    frameState
	current  Piece
	rotation media.Rotation
	// whole says that the last frame, stamped ended, had no packet missing at
	// its end or since.
	whole bool
	ended media.Timestamp

	// Some senders set the marker after every slice. Once one has, a marked piece is held until the next packet shows whether it was the last.
	marksSlices bool
	marked      Piece // it has no payload if there is none

	preamble       [][]byte
	sps, pps       []byte
	hasSPS, hasPPS bool // in this access unit
	refused        bool // a keyframe, for want of them
	pieces         []Piece
	first          [1]Piece // where they start out, since most packets make one
}

type frameState uint8

const (
	adrift   frameState = iota // after a gap
	between                    // the last packet ended its frame
	skipping                   // in a frame that cannot be used
	opening                    // in an H.264 access unit, before its first slice
	inside
)

// Break says that packets are missing here.
func (f *Framer) Break() {
	f.drift()
	f.sps, f.pps = f.sps[:0], f.pps[:0]
}

func (f *Framer) drift() { f.state, f.whole, f.marked = adrift, false, Piece{} }

// Resume says that the next payload starts the frame after the one stamped t.
func (f *Framer) Resume(t media.Timestamp) {
	f.state, f.whole, f.ended, f.marked = between, true, t, Piece{}
}

// Orient takes what the next payload's packet says of the rotation, and reports whether that has changed.
// Senders state it on a frame's last packet, and need not repeat it.
func (f *Framer) Orient(o wire.Orientation) (turned bool) {
	if !o.Stated || o.Rotation == f.rotation {
		return false
	}
	f.rotation = o.Rotation
	return true
}

// SPS returns the last H.264 sequence parameter set, until the next Push.
func (f *Framer) SPS() []byte { return f.sps }

// Push takes the next payload, which it may alter, and returns the pieces that
// are now ready. They are valid until the next Push.
func (f *Framer) Push(c media.Codec, t media.Timestamp, marker bool, payload []byte) []Piece {
	if f.pieces = f.pieces[:0]; f.pieces == nil || cap(f.pieces) > 2*usualPreamble {
		f.pieces = f.first[:0]
	}
	if len(payload) == 0 {
		return nil
	}
	if f.marked.Payload != nil {
		f.release(t)
	}
	if c == media.H264 {
		f.pushH264(t, payload)
	} else {
		f.pushVP8(t, payload)
	}
	f.current.Timestamp = t
	if last := len(f.pieces) - 1; marker && f.marksSlices && f.state == inside {
		f.marked, f.pieces = f.pieces[last], f.pieces[:last]
		f.marked.Payload = bytes.Clone(f.marked.Payload)
	} else if marker && f.state != opening {
		if f.state == inside {
			f.pieces[len(f.pieces)-1].Last = true
		}
		f.state, f.whole, f.ended = between, f.state == inside, t
	}
	return f.pieces
}

// release lets the marked piece go, given the next packet's timestamp.
func (f *Framer) release(next media.Timestamp) {
	if f.marked.Last = next != f.marked.Timestamp; f.marked.Last {
		f.state, f.whole, f.ended = between, true, f.marked.Timestamp
	}
	f.pieces, f.marked = append(f.pieces, f.marked), Piece{}
}

func (f *Framer) pushVP8(t media.Timestamp, payload []byte) {
	v, err := inspectVP8(payload)
	if v.first {
		f.begin(t, v.keyframe)
	}
	if err != nil || f.state != inside || t != f.current.Timestamp {
		f.skip()
		return
	}
	f.emit(v.trim(payload))
}

func (f *Framer) pushH264(t media.Timestamp, payload []byte) {
	c := inspectH264(payload)
	f.noteSets(c)
	f.marksSlices = f.marksSlices || f.state == between && t == f.ended && c.slice && !c.top
	boundary := f.state == between || f.state != adrift && t != f.current.Timestamp
	if boundary || f.state <= skipping && (c.sps != nil || c.delimiter) {
		f.state, f.preamble, f.hasSPS, f.hasPPS = opening, f.preamble[:0], false, false
		if cap(f.preamble) > usualPreamble {
			f.preamble = nil
		}
	}
	f.hasSPS, f.hasPPS = f.hasSPS || c.sps != nil, f.hasPPS || c.pps != nil

	switch {
	case f.state == inside:
		f.emit(payload)
	case f.state != opening:
		f.skip()
	case !c.slice && len(f.preamble) < maxPreamble:
		f.hold(payload)
	case !c.top:
		f.skip()
	case c.idr && !f.hasParameters():
		f.refused = !f.HasSets()
		f.skip()
	default:
		f.begin(t, c.idr)
		if c.idr && !(f.hasSPS && f.hasPPS) {
			f.emit(aggregate(nil, f.sps, f.pps))
		}
		for _, held := range f.preamble {
			f.emit(held)
		}
		f.emit(payload)
	}
}

func (f *Framer) hasParameters() bool {
	return f.hasSPS && f.hasPPS || f.HasSets() && len(f.sps)+len(f.pps) < wire.MaxPayload-5
}

func (f *Framer) hold(payload []byte) {
	var spare []byte
	if n := len(f.preamble); n < cap(f.preamble) {
		spare = f.preamble[:n+1][n]
	}
	f.preamble = append(f.preamble, append(spare[:0], payload...))
}

func (f *Framer) begin(t media.Timestamp, keyframe bool) {
	f.current = Piece{
		Packet: media.Packet{Timestamp: t, First: true, Keyframe: keyframe},
		Linked: f.whole, Follows: f.ended,
	}
	f.state, f.whole = inside, false
}

func (f *Framer) emit(payload []byte) {
	f.current.Payload, f.current.Rotation = payload, f.rotation
	f.pieces = append(f.pieces, f.current)
	f.current.First = false
	f.current.Nth++
}

func (f *Framer) skip() { f.state, f.whole = skipping, false }
