// Package record is what an onlooker saw of a run: what cameras captured, what
// crossed the wire, what viewers were handed, and which faults hit. It is all
// that the checker knows. docs/reference/record.md describes its file form.
//
// Every At is true time since the start of the scenario. Cameras, viewers and
// relays are numbered from 0, in the order of the resolved scenario.
package record

import (
	"hash/crc32"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Sink takes a run's events as they happen. It is safe for concurrent use, and
// events of different viewers or cameras do not wait for one another.
//
// Callers keep three rules. The events of one source (a camera, a viewer, one
// session of a relay) come in time order, Drops aside. A Capture comes before any event
// about its frame. And no source runs more than Skew ahead of another.
type Sink interface {
	Capture(Capture)
	Carry(Carry)
	Send(Send)
	Drop(Drop)
	Watch(Watch)
	Deliver(Delivery)
	Draw(Draw)
	Fault(Fault)
	Status(Status)
}

// Skew is how far out of time order the events of different sources may come.
const Skew = 2 * time.Second

// Stand-ins for a number.
const (
	NoCamera = -1 // Watch.Camera of a viewer who leaves
	NoViewer = -1 // Drop.Viewer of a camera's packet
	NoRelay  = -1 // Carry.From of a camera's own packet; Fault.Relay of a Split, or a ControlDown of all
)

// Capture is one frame of one layer, as the encoder made it.
type Capture struct {
	At       time.Duration // of the capture itself, before any encoding delay
	Camera   int
	Layer    int
	Stamp    uint32 // its RTP timestamp, which serves only to find it again
	Keyframe bool
	Size     units.Bytes
	Digest   uint32
}

// Digest returns the digest of a frame's bytes: their CRC-32C.
func Digest(frame []byte) uint32 { return crc32.Checksum(frame, castagnoli) }

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Kind is what a packet is for. Handshakes are not recorded, nor any RTCP but an Ask.
type Kind uint8

// The kinds of packet.
const (
	Video   Kind = iota // part of a frame, sent for the first time
	Repair              // a retransmission
	Padding             // a probe, with no frame in it
	Sealed              // any of those, inside a carrier that hides which, and of what frame
	Resent              // TCP sending again, or only now, some of those that were recorded when written
	Ask                 // it goes the other way, and asks for the camera: from a delayed viewer, or from a relay that has viewers
)

// Carry is one RTP packet on its way to a relay, from a camera or from another
// relay. These show which relays are on whose path.
type Carry struct {
	At       time.Duration // when it was sent, whether or not it arrived
	Camera   int
	From, To int // relays; From is NoRelay on the camera's uplink
	Kind     Kind
	Stamp    uint32      // its RTP timestamp
	Size     units.Bytes // with all headers, IP's included
}

// Send is one RTP packet from a relay to a viewer.
type Send struct {
	At      time.Duration // when it was sent, whether or not it arrived
	Viewer  int
	Relay   int
	Session uint64 // any number that tells this viewer's sessions with this relay apart
	Camera  int    // the one that the session asked for
	Kind    Kind
	Stamp   uint32      // its RTP timestamp
	Size    units.Bytes // with all headers, IP's included
	// Connection tells apart the TCP connections that a session has at one time. It is zero for the first, and over UDP.
	Connection int
}

// MaxConnections bounds a Send's Connection.
const MaxConnections = 8

// Drop is one packet of any kind that a link dropped in the video's direction:
// on a viewer's path, on a camera's, or on the backbone. A cut drops none.
type Drop struct {
	At     time.Duration // when it came to that link, or left a CoDel queue there
	Viewer int           // whom it was for; or else NoViewer, and
	Camera int           // whose it was, which is NoCamera with a viewer
	To     int           // the relay that it was for, on the backbone; elsewhere NoRelay
	Random bool          // by the link's random loss, and not by its queue, policer or outage
}

// Watch is a viewer's request for a camera: a join, a hop, or with NoCamera a leave.
type Watch struct {
	At     time.Duration
	Viewer int
	Camera int
}

// Delivery is one whole frame handed to a viewer's application. Its layer, and
// whether it is a keyframe, are for the checker to find out.
type Delivery struct {
	At      time.Duration
	Viewer  int
	Relay   int    // whose packets completed it
	Session uint64 // as in Send, though the two need not use the same numbers
	Stamp   uint32
	Size    units.Bytes
	Digest  uint32
}

// Draw is a new picture on the screen of a viewer who is a browser, and what its
// pixels say. Such a viewer has no Delivery.
type Draw struct {
	At     time.Duration
	Viewer int
	Intact bool // its checksum holds; if not, the rest is zero
	Camera int
	Layer  int
	Stamp  uint32
}

// Status is what a relay said of a viewer's link. It is drawn and never believed.
type Status struct {
	At               time.Duration
	Viewer           int
	Capacity, Target units.Bitrate // as measured, and as GCC would send
	Trend, Threshold time.Duration
}
