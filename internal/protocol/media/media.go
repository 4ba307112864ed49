// Package media holds a camera's video as a relay keeps it: a short log of
// packets for each layer, shared by everyone who watches.
package media

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Deadline is the greatest age, from capture, at which a frame may be shown.
const Deadline = 400 * time.Millisecond

// Codec is a video format.
type Codec uint8

// The codecs that relays forward.
const (
	VP8 Codec = iota
	H264
	Codecs = iota // how many there are
)

func (c Codec) String() string { return [...]string{"VP8", "H264"}[c] }

// Layer is a simulcast layer's rank by rate, from Base upward.
type Layer int8

// The bounds of a Layer.
const (
	NoLayer   Layer = -1
	Base      Layer = 0
	MaxLayers       = 3
)

// LayerSet is a set of layers.
type LayerSet uint8

// With returns s with l added. Adding NoLayer changes nothing.
func (s LayerSet) With(l Layer) LayerSet {
	if l == NoLayer {
		return s
	}
	return s | 1<<l
}

// AllLayers has every layer.
const AllLayers LayerSet = 1<<MaxLayers - 1

// Without returns s with l taken out.
func (s LayerSet) Without(l Layer) LayerSet { return s &^ LayerSet(0).With(l) }

// Has reports whether l is in s.
func (s LayerSet) Has(l Layer) bool { return l != NoLayer && s&(1<<l) != 0 }

// Frame is one encoded picture, as a camera makes it and a viewer gets it.
type Frame struct {
	Codec     Codec
	Layer     Layer
	Keyframe  bool
	Rotation  Rotation
	Timestamp Timestamp
	// Captured is on the holder's clock: exact at the camera, and downstream
	// no later than the truth. What it is the time of is the Origin's Basis.
	Captured units.Instant
	// Credit is how much of Captured rests on an operator's word: see package wayback. What is proved is so much earlier.
	Credit    time.Duration
	Origin    Origin    // for a viewer
	Telemetry Telemetry // likewise
	// Grace is zero unless it is a frame of a delayed picture.
	Grace time.Duration
	// Data is a VP8 frame, or an H.264 access unit in Annex B form.
	Data []byte
}

// Camera is one camera's video on one relay. It outlives the sessions that
// fill it, so viewers stay attached while the camera moves between relays.
type Camera struct {
	// Codec is what its publisher makes now. Each packet has its own.
	Codec Codec
	// Timeline names the clock that the timestamps are read from. It changes
	// when an encoder restarts, and not when it fails over.
	Timeline uint32
	// Basis is that timeline's, and Publisher the name in its token.
	Basis     Basis
	Publisher string
	Clock     Clock
	// Readings is what others are told of that clock. Clock itself rests on ours, and is too low just after a pause.
	Readings Readings
	// Watched is when a sender that tells of its clock last wrote video.
	Watched units.Instant
	Tracks  [MaxLayers]Track
	// ArrivalAge is the most that the newest frame's age can have been when it had arrived whole.
	ArrivalAge time.Duration
	// Haul is the part of that which is the round trip to the camera's region, if that is another.
	Haul time.Duration

	delay   SourceDelay
	delayAt units.Instant
	rival   Rival
	rivalAt units.Instant
}

// Ladder returns what each layer costs, and whether it can be had.
func (c *Camera) Ladder(now units.Instant) (ladder Ladder) {
	for l := range c.Tracks {
		ladder[l] = c.Tracks[l].Rung(now)
	}
	c.bridgePause(now, &ladder)
	return ladder
}

// Arriving reports whether any layer has grown lately. A Ladder that was told outlasts that by seconds.
func (c *Camera) Arriving(now units.Instant) bool {
	for l := range c.Tracks {
		if c.Tracks[l].meter.Rung(now).Live {
			return true
		}
	}
	return false
}
