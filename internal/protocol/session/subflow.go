package session

import "math/bits"

// One loss holds up all that follows it on a TCP connection, and halves its window. So where a path loses
// packets, a session on a WebSocket spreads its video over further connections: subflows, as RFC 8684 calls them.
// The first connection keeps the control messages, in order, and the session ends with it. A subflow ends by itself.

// MaxSubflows is how many a session may have beside its first connection.
const MaxSubflows = 7

// Subflow numbers one of a session's, below MaxSubflows. The number of one that has ended is used again.
type Subflow uint8

// SubflowSet has a bit for each.
type SubflowSet uint8

// With returns the set with one more.
func (s SubflowSet) With(f Subflow) SubflowSet { return s | 1<<f }

// Has reports whether f is in the set.
func (s SubflowSet) Has(f Subflow) bool { return s&(1<<f) != 0 }

// Len returns how many are.
func (s SubflowSet) Len() int { return bits.OnesCount8(uint8(s)) }

// After returns the one whose turn follows f's. The set must not be empty.
func (s SubflowSet) After(f Subflow) Subflow {
	if later := s >> (f + 1) << (f + 1); later != 0 {
		s = later
	}
	return Subflow(bits.TrailingZeros8(uint8(s)))
}

// SubflowSender is a relay's shell that takes subflows.
type SubflowSender interface {
	// Subflows returns those that a session has open.
	Subflows(id ID) SubflowSet
	// Ready reports whether a packet would leave on one at once, and behind no loss that TCP knows of and has yet to repair.
	Ready(id ID, on Subflow) bool
	// SendOn is Send, on a subflow.
	SendOn(id ID, on Subflow, head, body []byte)
	// ResetSubflows ends them all, and takes back what they have yet to deliver.
	ResetSubflows(id ID)
}

// SubflowDialer is a viewer's shell that can open them.
type SubflowDialer interface {
	// KeepSubflows opens or closes a session's until it has so many. They are dialled one at a time, as browsers
	// do it. A failure ends the dialling until the next call, and the machine is told nothing.
	KeepSubflows(id ID, count int)
	// Spread is Send, on the subflow whose turn it is, or on the first connection if there is none.
	Spread(id ID, datagram []byte)
}
