package transport

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

// Drop is a reason for which a datagram went no further.
type Drop uint8

// The reasons.
const (
	Garbage    Drop = iota // not STUN, DTLS, RTP or RTCP
	Stranger               // from an address that belongs to no session
	BadCheck               // STUN that is malformed, or not signed with a session's password
	Forged                 // SRTP that failed its authentication, or was a replay
	Early                  // media before the handshake was done
	Overflow               // a queue was full
	Stale                  // decided before a stall, and too old to send after it
	Unsendable             // too large, or refused by the kernel
	Drops      = iota      // how many reasons there are
)

func (d Drop) String() string {
	return [...]string{"garbage", "stranger", "bad_check", "forged", "early", "overflow", "stale", "unsendable"}[d]
}

// Stats is what an endpoint has done since it began.
type Stats struct {
	Open, Handshaking     int // sessions, now
	PacketsIn, PacketsOut uint64
	BytesIn, BytesOut     units.Bytes // of UDP payload
	Dropped               [Drops]uint64
	FailedHandshakes      uint64
	Moves                 uint64        // sessions that proved a new address
	Stalls                uint64        // times that Server.Delayed was called
	Busy                  time.Duration // that the loop spent not waiting
}
