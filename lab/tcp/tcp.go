// Package tcp models one direction of an established TCP connection, as Linux
// runs it with Reno: selective acknowledgements, RACK and tail loss probes
// (RFC 8985), proportional rate reduction (RFC 6937), and a window that grows
// only while it is used (RFC 7661).
//
// Package netem's senders only load a link. This one delivers bytes, in order,
// so that whoever reads them meets TCP's stalls. Like the machines that it
// carries, it is told the time and does no I/O.
package tcp

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Headers is IPv4's and TCP's, with timestamps.
	Headers units.Bytes = 20 + 32
	// MSS is the most data in a segment.
	MSS = 1500 - int(Headers)
	// Never is the deadline of an end that has nothing to wait for.
	Never = time.Duration(math.MaxInt64)
)

// Segment is one sending of some data. Linux counts in segments, and so does this.
type Segment struct {
	Number int64
	Data   []byte // nobody changes it
	Sent   time.Duration
	Again  bool // it is a retransmission
	Marked bool // some of Data was written with a mark
}

// Size returns what the segment takes on a link.
func (s Segment) Size() units.Bytes { return Headers + units.Bytes(len(s.Data)) }

// Ack is an acknowledgement.
type Ack struct {
	Next   int64         // all before this have arrived
	Blocks [3]block      // and so have these; the first is the newest (RFC 2018)
	Echo   time.Duration // Sent, of the segment that drew it
}

// block is the segments from one number up to another.
type block struct{ from, to int64 }

func (b block) has(n int64) bool { return b.from <= n && n < b.to }

// Size returns what the acknowledgement takes on a link.
func (a Ack) Size() units.Bytes {
	if a.Blocks[0] == (block{}) {
		return Headers
	}
	return Headers + 12
}

func (a Ack) covers(n int64) bool {
	return n < a.Next || a.Blocks[0].has(n) || a.Blocks[1].has(n) || a.Blocks[2].has(n)
}
