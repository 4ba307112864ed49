package session

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Role is what a session is for.
type Role uint8

// The roles.
const (
	Watch   Role = iota + 1 // WHEP: one layer at a time, to a viewer
	Publish                 // WHIP: all layers, from a camera
	Pull                    // several layers, to another relay of the cluster
)

// Request is what an offer asks for.
type Request struct {
	Role   Role
	Camera string
	// Steered is set by clients that speak the control protocol. Their
	// sessions are silent until activated; plain WHIP and WHEP ones start at once.
	Steered bool
	// Insist says that the client chose this relay on purpose, as a standby or
	// after a failure, and must not be sent to a better one.
	Insist bool
	// Purpose is for the client's own shell. A relay is told only a viewer's.
	Purpose Purpose
	// Starts has the layer on which a viewer that Joins expects to start, so that its keyframe can be asked for ahead.
	Starts media.LayerSet
	// FalseStart is set by a shell that will open the session a round trip early: see [Terms].
	FalseStart bool
	// Codec and Layers say what a publisher will send.
	Codec  media.Codec
	Layers int
	// EitherCodec says that a steered publisher can change between both. If the relay takes only one, that is the Codec.
	EitherCodec bool
	// Run names a steered publisher across its sessions, and Age is how long ago
	// it began. Of two that have one camera's name and one Rank, the younger is shown.
	Run uint32
	Age time.Duration
	// Name and Rank are those in a publisher's token. The relay's shell sets them, once it has verified that.
	Name string
	Rank uint32
	// Badge is set by the relay's shell, for a stock publisher.
	Badge Badge
	// Edge is the name of the edge whose relay dials the cluster, to Pull or Publish. The cluster's shell takes it from the token.
	Edge string
	// Missing is for the shell of a relay that pulls from a camera's own: for how long it has needed that camera in vain.
	Missing time.Duration
	// Holder is set by the relay's shell, for a client with a token.
	Holder Holder
	// Viewing is set by the relay's shell, for a viewer that gives all its sessions one name.
	Viewing string
}

// Holder is a token, as far as a relay needs to know it to share out its room.
type Holder struct {
	ID, Mark  string // the second stands for it where clients can read
	Unlimited bool   // it may have any number of sessions
}

// MaxHandshakes bounds a relay's sessions that are not yet open. It leaves room for
// all the viewers of a failed neighbour to come at once.
const MaxHandshakes = 2048

// Joins reports whether one of our own viewers is waiting for its first picture of the camera.
func (r Request) Joins() bool { return r.Starts != 0 }

// Badge has digests of a token, and of the name in it. Either is zero if there is none.
type Badge struct {
	Token  uint32 `json:"token,omitempty"`
	Holder uint32 `json:"holder,omitempty"`
}

// Purpose is why a client dials. The handshake is the same for all, but not what may be spent on it.
type Purpose uint8

const (
	Join     Purpose = iota // somebody is waiting for a first picture
	Standby                 // nobody is waiting
	Failover                // its relays have failed it, or else its own link has
)

// Reason is why a session was refused or has ended.
type Reason uint8

// The reasons, with the HTTP status of those that answer an offer.
const (
	Ended       Reason = iota // the far end closed it, or fell silent for good
	Unreachable               // no answer to the offer, a failed handshake, or a broken path
	Elsewhere                 // 307: offer it to Refusal.Relay
	NoCamera                  // 404: nobody is publishing that camera
	Busy                      // 503: full, behind, starting or draining
	Denied                    // other 4xx: a bad token or offer; retrying cannot help
	NotKnown                  // 503: the camera may be on a relay that does not answer
)

// ReasonOf returns the reason behind an HTTP status, whether a relay's or a proxy's.
// It spells them as numbers, since net/http is too large for the page's module.
func ReasonOf(status int) Reason {
	switch status {
	case 307, 421:
		return Elsewhere
	case 404:
		return NoCamera
	case 429, 503:
		return Busy
	case 400, 401, 403, 413, 415, 431:
		return Denied
	default:
		return Unreachable
	}
}

// Refusal says why there is no session, and what to do about it.
type Refusal struct {
	Reason Reason
	Relay  Address // where to go instead, if the relay knows
	Detail string  // for a person
	// RetryAfter, if set, is how long a relay that is short of CPU asks to be left alone.
	RetryAfter time.Duration
}

// Terms is what the offer and its answer agreed.
type Terms struct {
	Remote AddrPort
	// Formats has an entry for each codec that both ends accept. A viewer's
	// session agrees on all it can, since a standby may not know the camera's.
	Formats [media.Codecs]Format
	// Streams are the video's RTP streams: one to a viewer, and one for each
	// layer otherwise. Steered publishers and relays list them from Base upward.
	Streams    []Stream
	Extensions Extensions
	// Framing is what each packet costs on the wire beyond Overhead. Left uncounted,
	// it would make every link seem a few per cent narrower than it is.
	Framing units.Bytes
	// Paths is nil unless the session has several.
	Paths Paths
	// WebSocket says that one carries the session.
	WebSocket bool
	// RoundTrip is at least the path's, as the handshake showed it. It is zero unless we answered the offer, or made a FalseStart.
	RoundTrip time.Duration
	// Stopwatch is nil unless the shell goes on timing the path.
	Stopwatch Stopwatch
	// FalseStart says that the dialled relay has yet to confirm the handshake. It will open the session as our first datagram arrives.
	FalseStart bool
	// Roomy says that the dial's TLS handshake has shown room for a burst like a base keyframe: see [Roomy].
	Roomy bool
	// Name is what a relay that was dialled calls itself, if it said. It may not be reachable by that.
	Name Address
}

// Stopwatch knows the least round trip that a session has shown, in its handshake or since.
type Stopwatch interface{ Quickest() time.Duration }

// Format is one codec's payload types. Zero means not agreed. Parity (see
// package parity) travels on the repair stream, where both ends offer it.
type Format struct{ Media, RTX, Parity uint8 }

// Stream is one RTP stream and its repair stream. A simulcast offer may give
// only the RID, and leave the SSRCs to be learnt from the packets.
type Stream struct {
	RID       string
	SSRC, RTX uint32
}

// Extensions are the IDs of RTP header extensions. Zero means not agreed.
type Extensions struct {
	TransportSeq, MID, RID, RepairedRID, Orientation, SendTime uint8
}
