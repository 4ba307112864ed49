package control

import "github.com/steadycast/steadycast/internal/protocol/media"

// Ladder describes a camera to the relay that is sent its video. It comes
// before the first packet, about once a second, and at once when a layer is
// shed or restored.
type Ladder struct {
	// Serial rises with each Ladder of a session, so that an old one cannot
	// overtake a newer.
	Serial   uint32       `json:"serial"`
	Epoch    Epoch        `json:"epoch"` // a publisher's, on this session
	Codec    media.Codec  `json:"codec"`
	Timeline uint32       `json:"timeline"`
	Rungs    media.Ladder `json:"rungs"`
	// Source is left out by a publisher that knows nothing of it. While it is
	// Withheld no video comes, and this is the only sign that the camera is there.
	Source media.SourceDelay `json:"source,omitzero"`
	// Late says that the video is too old for any live viewer, and is sent and repaired for delayed ones.
	Late bool `json:"late,omitempty"`
	// Title is the last that a publisher was told, by any relay.
	Title Title `json:"title,omitzero"`
}

// Want tells the relay that serves a Pull session which layers to send, and a publisher which must not rest.
type Want struct {
	Serial uint32         `json:"serial"`
	Layers media.LayerSet `json:"layers"`
	// Held names the newest frame that the puller has of each layer, if it is
	// recent. A layer that starts goes on from that frame, and says so, which proves
	// that none is missing. Otherwise it starts with a keyframe.
	Held [media.MaxLayers]*media.Timestamp `json:"held"`
	// OnwardMs is how much of the deadline the video needs beyond this session, if it goes on to a far relay.
	OnwardMs uint16 `json:"onward_ms,omitempty"`
	// GraceMs is the longest that a viewer of a delayed picture has, beyond this session.
	GraceMs uint16 `json:"grace_ms,omitempty"`
	// VP8 says that the video is H.264, and a viewer beyond this session has none.
	VP8 bool `json:"vp8,omitempty"`
}
