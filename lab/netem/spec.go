// Package netem is a seeded model of a network link: a bottleneck with its
// queue and cross traffic, then loss, delay, jitter, batching, reordering and
// duplication.
//
// The model reads no clock and moves no bytes. It is told when a packet enters
// and answers when the packet arrives, so the same links serve virtual time and
// real sockets.
package netem

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Spec is one copy of a scenario's link, with every range drawn. Its times
// count from the start of the run. The zero Spec is a perfect link.
type Spec struct {
	// Lane is the direction of the video: toward a viewer, away from a camera.
	Lane
	Reverse Lane
	// Delay and Outages act in both directions.
	Delay   time.Duration
	Outages []Outage
	// Asymmetry is how much longer than Delay the way back takes. It may be negative.
	Asymmetry time.Duration `json:",omitzero"`
	// Routes replace both delays, from their times on. They are in order.
	Routes []Route `json:",omitzero"`
}

// Route is a change of a link's propagation delays. Packets keep their order across it.
type Route struct{ At, Delay, ReverseDelay time.Duration }

// DelayAt returns the propagation delay in the video's direction, t into the run.
func (s *Spec) DelayAt(t time.Duration) time.Duration {
	delay := s.Delay
	for _, r := range s.Routes {
		if r.At <= t {
			delay = r.Delay
		}
	}
	return delay
}

// ReverseDelay returns the propagation delay of the way back.
func (s *Spec) ReverseDelay() time.Duration { return s.Delay + s.Asymmetry }

// RoundTrip returns the propagation delay there and back.
func (s *Spec) RoundTrip() time.Duration { return s.Delay + s.ReverseDelay() }

// TCPRoundTrip returns the round trip of TCP cross traffic, with an empty queue.
func (s *Spec) TCPRoundTrip() time.Duration { return max(s.RoundTrip(), leastRoundTrip) }

// Lane is what a link does in one direction.
type Lane struct {
	Capacity units.Bitrate // of IP bytes; zero is unlimited
	// Trace stands in for Capacity. The run starts TraceOffset into it.
	Trace       *Trace
	TraceOffset time.Duration
	Steps       []Step // in any order; the first of them ends a Trace
	Queue       Queue
	Cross       []Cross

	Loss      Loss
	Jitter    time.Duration // standard deviation
	Batch     time.Duration // time between deliveries
	Reorder   float64       // share of packets, 0 to 1
	Duplicate float64       // share of packets, 0 to 1
	// JitterReorders delays each packet on its own, so that they pass each other.
	JitterReorders bool `json:",omitzero"`
}

// Step is a change of capacity.
type Step struct {
	At       time.Duration
	Capacity units.Bitrate
}

// Outage is a time in which a link loses everything.
type Outage struct{ At, For time.Duration }

// Discipline is how a queue chooses what to send and what to drop.
type Discipline uint8

// The disciplines.
const (
	DropTail Discipline = iota
	CoDel               // RFC 8289
	FQCoDel             // RFC 8290
	Policer             // a token bucket: it drops, and never delays
	Shaper              // a token bucket with a queue, as Linux's tbf
)

// Queue is the buffer in front of a bottleneck.
type Queue struct {
	Kind Discipline
	// Size is time at the starting capacity. Zero means DefaultQueueSize.
	Size time.Duration
	// Burst is a Shaper's bucket, also as time at the starting capacity.
	Burst time.Duration `json:",omitzero"`
}

// Loss is random loss, by the Gilbert-Elliott model.
type Loss struct {
	Rate float64 // share of packets, 0 to 1
	// Burst is the mean number lost in a row. At 1 or less, losses are independent.
	Burst float64
	// Lasts stands in for Burst: the mean length in time of a burst that loses everything.
	Lasts time.Duration `json:",omitzero"`
}

// CrossKind is how cross traffic behaves.
type CrossKind uint8

// The kinds of cross traffic.
const (
	CBR   CrossKind = iota // Rate, evenly spaced
	OnOff                  // Rate for Burst, then nothing for Idle, both exponential
	TCP                    // Flows greedy senders of one Flavour
)

// Flavour is a TCP sender's congestion control.
type Flavour uint8

// The flavours.
const (
	Reno  Flavour = iota // RFC 5681
	CUBIC                // RFC 9438
	BBR                  // version 1, as in Linux
)

// Cross is other people's traffic in the same queue.
type Cross struct {
	Kind        CrossKind
	Rate        units.Bitrate
	Burst, Idle time.Duration
	Flows       int
	Flavour     Flavour       `json:",omitzero"`
	From, Until time.Duration // a zero Until is never
}

const (
	// MTU is a full packet: the size of cross traffic, and of a trace's chances.
	MTU units.Bytes = 1500
	// DefaultQueueSize is the size of a Queue that gives none.
	DefaultQueueSize = 300 * time.Millisecond
	// ReorderHold is how long a reordered packet is held, so that others pass.
	ReorderHold = 10 * time.Millisecond
)

// StartingCapacity returns the rate by which the queue is sized: the first
// limit that the lane has, or zero if it never has one.
func (l *Lane) StartingCapacity() units.Bitrate {
	if l.Trace != nil {
		return l.Trace.Mean()
	}
	first := Step{Capacity: l.Capacity}
	for _, step := range l.Steps {
		if step.Capacity > 0 && (first.Capacity == 0 || step.At < first.At) {
			first = step
		}
	}
	return first.Capacity
}

// QueueLimit returns how much the queue, or a policer's bucket, holds.
func (l *Lane) QueueLimit() units.Bytes {
	size := l.Queue.Size
	if size == 0 {
		size = DefaultQueueSize
	}
	return max(l.StartingCapacity().In(size), 2*MTU)
}

// Bucket returns how much a shaper lets through at once, which is at least a full
// packet. For any other queue it is zero.
func (l *Lane) Bucket() units.Bytes {
	if l.Queue.Kind != Shaper {
		return 0
	}
	return max(l.StartingCapacity().In(l.Queue.Burst), MTU)
}
