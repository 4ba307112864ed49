package upload

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send"
)

// Source is a publisher's video, and what it has learnt of its uplink. It
// outlives the sessions that send it.
type Source struct {
	camera   media.Camera
	splitter codec.Splitter
	governor governor
	rest     rest
	trim     trim
	// eitherCodec says that each frame has its own, and stated is what is known of layers that others have encoded.
	eitherCodec bool
	stated      [media.MaxLayers]Stated

	forwarded *forwarded // nil unless a relay has the video, in place of camera
	// Title is repeated in every session's Ladders.
	Title control.Title

	newest              media.Timestamp
	writtenAt, gracedAt units.Instant
	// encoding is how old each layer's last frame was when it was written.
	encoding [media.MaxLayers]time.Duration
	// keyed is when its newest keyframe was captured, and replacing says that it came so soon after the one before that somebody must have missed that.
	keyed     [media.MaxLayers]units.Instant
	replacing [media.MaxLayers]bool
	// sent is the last frame of each layer that some session sent whole.
	sent [media.MaxLayers]media.Timestamp
}

// NewSource returns the Source for one run of an encoder.
func NewSource(codec media.Codec, random *rand.Rand) *Source {
	return &Source{
		camera:   media.Camera{Codec: codec, Timeline: random.Uint32() | 1},
		governor: newGovernor(random),
	}
}

// Timeline returns what tells this run of the encoder from others.
func (s *Source) Timeline() uint32 { return s.camera.Timeline }

// SetBasis says, before the first frame, what the timestamps are measured from.
func (s *Source) SetBasis(b media.Basis) { s.camera.Basis = b }

// Declare says what rate a layer's encoder is set to.
func (s *Source) Declare(l media.Layer, rate units.Bitrate) {
	s.camera.Tracks[l].Declare(rate)
	s.rest.layers[l].declared = rate
}

// SetCodec says which is being made from now on. Frames of the other may still be written.
func (s *Source) SetCodec(c media.Codec) { s.camera.Codec, s.eitherCodec = c, true }

// Fit keeps the datagrams of later frames, with their repairs and parity, to that size. Zero is no limit.
func (s *Source) Fit(datagram int) {
	const full = 24 + parity.Overhead + wire.MaxPayload + 16 // with the longest RTP header, and SRTP's tag
	if s.splitter.Short = 0; datagram > 0 {
		s.splitter.Short = max(0, full-datagram)
	}
}

// Write takes a frame, whose Data it does not keep. Advance the senders after it.
func (s *Source) Write(now units.Instant, frame media.Frame) {
	if frame.Layer < media.Base || frame.Layer >= media.MaxLayers {
		return
	}
	if clock := &s.camera.Clock; !clock.Known() || frame.Timestamp != s.newest {
		*clock, s.newest = media.Clock{}, frame.Timestamp
		clock.Learn(frame.Captured, frame.Timestamp)
	}
	if !s.eitherCodec {
		frame.Codec = s.camera.Codec
	}
	s.encoding[frame.Layer] = now.Sub(frame.Captured)
	s.writtenAt = now
	s.governor.written(now, frame.Layer)
	s.rest.layers[frame.Layer].written(now)
	track := &s.camera.Tracks[frame.Layer]
	if frame.Keyframe {
		s.trim.layers[frame.Layer].keyed = s.trim.layers[frame.Layer].rate
		s.keyed[frame.Layer], s.replacing[frame.Layer] = frame.Captured, frame.Captured.Sub(s.keyed[frame.Layer]) < replacedWithin
	}
	s.splitter.Split(frame, func(p media.Packet) { track.Append(now, p) })
}

// Explain says how old pictures are when they come, and why. The camera's clock
// reads clock now, which the relay must be able to ask even if no frame is ever written.
func (s *Source) Explain(now units.Instant, clock media.Timestamp, delay media.SourceDelay) {
	s.camera.Clock.Learn(now, clock)
	s.camera.AdoptDelay(now, delay)
}

// Carried returns how many layers, from Base upward, the uplink has room for.
func (s *Source) Carried() int { return s.governor.carried() }

// needs is what the lowest so many layers take on the wire, from none to all.
type needs [media.MaxLayers + 1]need

type need struct {
	mean units.Bitrate // while the scene moves
	// least is what they surely take at present.
	least    units.Bitrate
	idle     bool        // the highest layer leaves most of its rate unused
	keyframe units.Bytes // of the highest layer
}

// keyframeWait returns by how much a keyframe's wait, on an uplink that is just
// enough, exceeds the usual one's.
func (n need) keyframeWait() time.Duration {
	return max(0, max(n.mean, units.Kbps).TimeFor(n.keyframe)-100*time.Millisecond)
}

func needsOf(ladder media.Ladder) (n needs) {
	for l, rung := range ladder {
		n[l+1] = n[l]
		if rung.Live {
			n[l+1].mean += onWire(rung.Rate, rung.Interval)
			n[l+1].keyframe, n[l+1].idle = rung.Keyframe, rung.Unused > rung.Rate/2
			n[l+1].least += onWire(rung.Current(), rung.Interval).Times(max(0, 1-1.5*float64(rung.Doubt)))
		}
	}
	return n
}

// onWire adds the headers to a rate. Half of each frame's last packet is wasted, on average.
func onWire(payload units.Bitrate, interval time.Duration) units.Bitrate {
	return payload.Times(1+float64(send.Header)/wire.MaxPayload) + (send.Header / 2).Over(interval)
}
