package control

import (
	"cmp"
	"encoding/binary"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Stamp is an Instant cut to 32 bits of milliseconds, for its maker to read
// back from an echo. Zero is no stamp.
type Stamp uint32

// StampAt returns the Stamp for now.
func StampAt(now units.Instant) Stamp { return Stamp(now / units.Instant(time.Millisecond)) }

// Instant returns when s was made, rounded down, or false if it cannot have
// been made in the last minute.
func (s Stamp) Instant(now units.Instant) (units.Instant, bool) {
	ago := time.Duration(StampAt(now)-s) * time.Millisecond
	return now.Add(-ago - time.Duration(now)%time.Millisecond), s != 0 && ago < time.Minute
}

// Epoch counts a client's activations. The highest is the only one in force.
type Epoch uint32

// Standby is the epoch of a session that must carry no video.
const Standby Epoch = 0

// Farewell is the last epoch of a session. In a Ping it tells the relay to
// stop for good, and in a Pong it says that the relay has.
const Farewell = ^Epoch(0)

// Ping goes against the video: viewer to relay, relay to publisher. It asks
// for the camera's clock, and from a viewer it also grants the lease.
type Ping struct {
	Sent  Stamp
	Epoch Epoch
	// Echo is the newest Pong.Sent heard. With a viewer's epoch, it lets the
	// relay send until Lease after that stamp, on the relay's own clock.
	Echo  Stamp
	Lease time.Duration // fixed for an epoch; whole milliseconds
	// Pledge asks for a Bond on the leases that run from what is sent within so
	// long of the answer. It should reach to the next answer and little further: a
	// relay that loses its surety has only a short lease until its pledges are over.
	Pledge time.Duration
	// Wait, in an activation, is how much longer the viewer's last relay may
	// send. Bond is what that relay pledged for the last Credit of it, if anything.
	Wait time.Duration
	Bond Bond
	// WayBack is how much the sender's bound on the camera's clock now owes to Pongs' WayBack.
	WayBack time.Duration
	// Transit is how much older a frame seems to the sender than it did to the relay as it left. It is said
	// only where that is far less than the round trip, whose way back has filled or grown since the bound was learnt.
	Transit time.Duration
	// Urgent asks for a deferred Pong too: the sender needs an answer that rests on no earlier Ping.
	Urgent bool
	// Grace asks for a delayed picture: see media.GraceFor. Each Ping may change it.
	Grace time.Duration
	// Quiet answers a Pong's. The viewer may report a packet that states its wire.Departure so much later than usual,
	// unless it sees a loss or a queue. The Lease has room for that, and it too is fixed for an epoch.
	Quiet time.Duration
}

// Pong answers a Ping at once. If the camera's clock had first to be asked for, a [Pong.Deferred] one follows.
type Pong struct {
	Sent  Stamp
	Epoch Epoch // the one in force on this session
	Echo  Stamp // the Ping's Sent
	// Clock is no earlier than the camera's clock when the Ping came.
	Clock    media.Timestamp
	HasClock bool
	// Timeline names the camera's clock, or is zero. Basis and Contested are said of it, and only with HasClock.
	Timeline         uint32
	Basis            media.Basis
	Contested        bool        // another publisher is sending under the camera's name
	ContestedUnknown bool        // one may be, on a relay or an edge that is silent
	Layer            media.Layer // being sent to a viewer
	Why              Why
	CutOff           bool // on a standby: the relay can reach no other
	Held             bool // with HasClock: the Ping waited in the relay for HeldAfter or more
	Quiet            bool // with HasClock: the relay is busy, and asks for fewer reports. It takes a Ping behind a report
	Bond             Bond // what the relay pledges
	// WayBack is how long the Ping surely took to come, by the operator's word: see
	// package wayback. It is true only for a client that stamps its Pings and its
	// transport-wide reports from one clock.
	WayBack time.Duration
	// Since is the Sent of the Ping after which the camera's clock was read. Clock has been carried on from there by
	// the Pings' own stamps: see [Answerer]. It is zero if the sender has the clock, and read it for this Pong.
	Since Stamp
	// From, unless it is zero, is the first timestamp that Clock can date: see [media.Reading].
	From media.Timestamp
	// Grace is as much of a viewer's as the operator allows.
	Grace time.Duration
}

// Deferred reports whether the Pong waited for the camera, and so says nothing of the path that it came by.
func (p Pong) Deferred() bool { return p.Since != 0 && p.Since == p.Echo }

// Reading returns what the Pong proves without our own clock's help, or false if that is nothing.
func (p Pong) Reading(arrived units.Instant) (media.Reading, bool) {
	since := cmp.Or(p.Since, p.Echo)
	asked, ok := since.Instant(arrived)
	return media.Reading{Asked: asked, Clock: p.Clock.Add(since.since(p.Echo)), From: p.From}, ok && p.HasClock
}

// Why is the reason that a viewer has no picture, or not the best one.
type Why uint8

// The reasons.
const (
	Best        Why = iota // the camera's top layer is flowing
	Starting               // waiting for a keyframe, or still measuring the link
	Link                   // the viewer's link has no room for more
	Unsteady               // the next layer keeps failing on this link
	Shared                 // others at the viewer's site need the capacity that was stated for it
	CameraLink             // the camera has shed its higher layers
	Capped                 // the viewer asked for no more
	NoCamera               // the relay gets nothing from the camera
	TooSlow                // the link cannot bring even the base layer in time
	NoLease                // the relay has not heard from the viewer
	NoCodec                // the viewer did not offer the camera's codec
	LateSource             // the camera's pictures are too old when they reach the relay
	TooFar                 // the way to the viewer takes too long for a frame to be provably on time
	MaybeShared            // the link is held to a share, since its readings are like those of other viewers
	Undelivered            // video is sent, and the viewer has no picture of it
	RelayLink              // a link between two relays has no room for the higher layers
	FarCamera              // the way from the camera's region takes too long for a frame to be provably on time
	RelayBusy              // the relay is short of CPU
	Suspended              // the relay has no CPU even for the base layer, and keeps the viewer waiting
	Paused                 // the viewer asked for no video
	Doubted                // the camera's pictures are withheld, since they are not known to be whole
)

// These are the least sizes. Words beyond them are left off while they are zero.
const pingSize, pongSize = 16, 20

// Append appends the message to b.
func (p Ping) Append(b []byte) []byte {
	words := []uint32{
		uint32(p.Sent), uint32(p.Epoch), uint32(p.Echo), uint32(p.Lease.Milliseconds()),
		uint32(p.Pledge.Milliseconds()), uint32(p.Wait.Milliseconds()), uint32(p.Bond), uint32(p.WayBack.Milliseconds()),
		uint32(p.Transit.Milliseconds()), uint32(flag(p.Urgent)), uint32(p.Grace.Milliseconds()), uint32(p.Quiet.Milliseconds()),
	}
	words = trimZeros(words, pingSize/4)
	return appendWords(appendHeader(b, KindPing, 4*len(words)), words...)
}

// ParsePing reads the body of a KindPing message.
func ParsePing(body []byte) (Ping, error) {
	if len(body) < pingSize {
		return Ping{}, ErrMalformed
	}
	return Ping{
		Sent: Stamp(word(body, 0)), Epoch: Epoch(word(body, 1)), Echo: Stamp(word(body, 2)),
		Lease: millis(word(body, 3)), Pledge: millis(word(body, 4)), Wait: millis(word(body, 5)), Bond: Bond(word(body, 6)),
		WayBack: millis(word(body, 7)), Transit: millis(word(body, 8)), Urgent: word(body, 9) != 0, Grace: millis(word(body, 10)),
		Quiet: millis(word(body, 11)),
	}, nil
}

// Append appends the message to b.
func (p Pong) Append(b []byte) []byte {
	const reserved = 0 // older viewers add it to their bounds
	optional := trimZeros([]uint32{uint32(p.Bond), uint32(p.WayBack.Milliseconds()), reserved, uint32(p.Since), uint32(p.From), uint32(p.Grace.Milliseconds())}, 0)
	start := len(b)
	b = appendWords(appendHeader(b, KindPong, pongSize+4*len(optional)),
		uint32(p.Sent), uint32(p.Epoch), uint32(p.Echo), uint32(p.Clock))
	binary.BigEndian.PutUint32(b[start+4:], cmp.Or(p.Timeline, noSSRC))
	return appendWords(append(b, p.clockFlags(), byte(p.Layer), byte(p.Why), flag(p.CutOff)), optional...)
}

// ParsePong reads the body of a KindPong message.
func ParsePong(body []byte) (Pong, error) {
	if len(body) < pongSize || media.Layer(body[17]) < media.NoLayer || media.Layer(body[17]) >= media.MaxLayers {
		return Pong{}, ErrMalformed
	}
	pong := Pong{
		Sent: Stamp(word(body, 0)), Epoch: Epoch(word(body, 1)), Echo: Stamp(word(body, 2)),
		Clock: media.Timestamp(word(body, 3)),
		Layer: media.Layer(body[17]), Why: Why(body[18]), CutOff: body[19] != 0, Bond: Bond(word(body, 5)),
		WayBack: millis(word(body, 6)), Since: Stamp(word(body, 8)), From: media.Timestamp(word(body, 9)), Grace: millis(word(body, 10)),
	}
	pong.setClockFlags(body[16])
	return pong, nil
}

func flag(set bool) byte {
	if set {
		return 1
	}
	return 0
}

func millis(n uint32) time.Duration { return time.Duration(n) * time.Millisecond }

// trimZeros leaves off the zeros at the end of words, down to least.
func trimZeros(words []uint32, least int) []uint32 {
	for len(words) > least && words[len(words)-1] == 0 {
		words = words[:len(words)-1]
	}
	return words
}

func appendWords(b []byte, words ...uint32) []byte {
	for _, w := range words {
		b = binary.BigEndian.AppendUint32(b, w)
	}
	return b
}

// word returns the ith word of a body, or zero past its end.
func word(body []byte, i int) uint32 {
	if len(body) < 4*(i+1) {
		return 0
	}
	return binary.BigEndian.Uint32(body[4*i:])
}
