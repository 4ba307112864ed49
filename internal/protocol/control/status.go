package control

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Status is a relay's view of one viewer's link, for plots. A relay answers
// any KindStatus message from the viewer with one, so only those who draw it
// pay for it.
type Status struct {
	Layer       media.Layer   `json:"layer"`
	Why         Why           `json:"why"`
	Capacity    units.Bitrate `json:"capacity"` // measured; zero until it is
	Target      units.Bitrate `json:"target"`   // GCC's target rate
	TrendMs     float32       `json:"trend_ms"`
	ThresholdMs float32       `json:"threshold_ms"`
	QueueMs     float32       `json:"queue_ms"`
	RTTMs       float32       `json:"rtt_ms"`
	Loss        float32       `json:"loss"`
	// Source comes with LateSource, if the camera has said what its delay is made of.
	Source *media.SourceDelay `json:"source,omitempty"`
}

// Reason returns Why in plain words, with what would help if the source is to blame.
func (s Status) Reason() string {
	if s.Why == LateSource && s.Source != nil {
		if cause, remedy := s.Source.Explain(); cause != "" {
			return "the camera's pictures are withheld: " + cause + "; " + remedy
		}
	}
	return s.Why.String()
}

// Proof is what one relay learnt of a viewer's link. The relay sends it now
// and then; the viewer keeps the newest, and sends it ahead of the Pings that
// activate another session, so that the next relay need not start again.
type Proof struct {
	// Layer is the highest that the next relay may start on. The viewer fills
	// it in, since only it knows what was delivered.
	Layer media.Layer `json:"layer"`
	// Link is the relays' own business, and opaque to the viewer.
	Link []byte `json:"link,omitempty"`
	// Refused, to a relay that is already sending, says that the picture froze and
	// the viewer will not have it back on a layer above Layer.
	Refused bool `json:"refused,omitempty"`
	// Excused, to a relay that is already sending, says that it has just been silent while
	// the standby answered. The link was not to blame, and the viewer is owed its layer as after a move.
	Excused bool `json:"excused,omitempty"`
	// Inherited, to a relay that is already sending, says that Link is of another viewer on the same link, which is giving Layer up.
	Inherited bool `json:"inherited,omitempty"`
	// Roomy is all that a newcomer may know of its link: see session.Terms.
	Roomy bool `json:"roomy,omitempty"`
	// On a WebSocket the viewer adds how many packets of video it has been getting a
	// second, and this session's round trip, so that the relay can open TCP's window.
	// It adds the round trip to any Layer above the base too, so that the relay knows how long a frame can wait.
	PacketRate int `json:"packet_rate,omitempty"`
	RTTMs      int `json:"rtt_ms,omitempty"`
}

// Wish is what a viewer asks of its feed. It repeats it now and then, and to
// each session that it activates.
type Wish struct {
	// Cap is the highest layer wanted: for a metered link, or a small tile.
	Cap media.Layer `json:"cap"`
	// Paused asks for no video at all, and keeps the session.
	Paused bool `json:"paused,omitempty"`
	// Small says that it is a wall's small picture, which asks for more than the base layer only while the large one has its best.
	Small bool `json:"small,omitempty"`
	// LeadMs is how long before its deadline a frame must arrive to be decoded and shown. It is said once frames have been too late for that.
	LeadMs int `json:"lead_ms,omitempty"`
}
