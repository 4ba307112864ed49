package link

import "sync/atomic"

// Drop is a reason for which a datagram went no further.
type Drop uint8

// The reasons.
const (
	Garbage    Drop   = iota // not STUN, DTLS, RTP or RTCP
	Stranger                 // from an address that belongs to no session
	BadCheck                 // STUN that is malformed, or not signed with a session's password
	Forged                   // SRTP that failed its authentication, or was a replay
	Early                    // media before the handshake was done
	Overflow                 // a queue was full
	Stale                    // decided before a stall, and too old to send after it
	Unsendable               // too large, or refused by the kernel
	Unproved                 // more than an address that has not proved itself may be sent
	Flood                    // from a stranger, while there were too many to read
	Excess                   // from a session that was over its share of the loop
	Drops      = iota        // how many reasons there are
)

func (d Drop) String() string {
	return [...]string{"garbage", "stranger", "bad_check", "forged", "early", "overflow", "stale", "unsendable", "unproved", "flood", "excess"}[d]
}

// Counters is transport.Stats as the endpoint's goroutines write it.
type Counters struct {
	Open, Handshaking, PathsUp, PathsDead, BytesIn, BytesOut, Busy, Writing, Shared, Control atomic.Int64

	PacketsIn, PacketsOut, FailedHandshakes, ExpiredConnections, Moves, Stalls atomic.Uint64

	Dropped [Drops]atomic.Uint64
}

// Drop counts datagrams that went no further.
func (c *Counters) Drop(why Drop, datagrams int) { c.Dropped[why].Add(uint64(datagrams)) }

// Received counts what was read.
func (c *Counters) Received(datagrams, bytes int) {
	c.PacketsIn.Add(uint64(datagrams))
	c.BytesIn.Add(int64(bytes))
}

// Sent counts what was written.
func (c *Counters) Sent(datagrams, bytes int) {
	c.PacketsOut.Add(uint64(datagrams))
	c.BytesOut.Add(int64(bytes))
}
