package netem

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	leastRoundTrip = 20 * time.Millisecond
	initialWindow  = 10      // packets; RFC 6928
	largestWindow  = 1 << 14 // packets; a receiver's limit
	leastTimeout   = 200 * time.Millisecond
	longestTimeout = time.Minute
)

// congestionControl is what differs between the flavours of TCP. It counts in packets.
type congestionControl interface {
	// window returns how many may be in flight.
	window() float64
	// pace is called for each one sent, and returns how long the next must wait.
	pace() time.Duration
	acked(ackSample)
	timedOut()
}

// ackSample is what a sender learns from one acknowledgement.
type ackSample struct {
	now      units.Instant
	rtt      time.Duration
	rate     float64 // packets delivered a second, while this one was in flight
	lost     float64 // packets that this one has shown to be missing
	inFlight float64 // without this one and those
	newRound bool    // a round trip has passed since it was last true
	recovery recoveryState
}

func (a ackSample) sentAt() units.Instant { return a.now.Add(-a.rtt) }

// recoveryState makes one congestion event of all the losses in a window (RFC 6675).
type recoveryState uint8

const (
	notRecovering recoveryState = iota
	recoveryBegins
	recovering
)

// tcpSender is a greedy TCP sender with selective acknowledgements. Only its
// load matters, so a retransmission is simply the next packet.
type tcpSender struct {
	control   congestionControl
	roundTrip time.Duration // with an empty queue
	until     units.Instant
	wire      wire // from the bottleneck to the receiver

	sent, settled uint64 // packets; the difference is in flight
	recovered     uint64 // losses before this packet have had their congestion event
	flight        flight
	receiver      tcpReceiver
	clock         units.Instant // of the last event
	paced         units.Instant // the earliest time for the next packet
	timeout       time.Duration
}

func newTCPSender(f Flavour, spec *Spec, lane *Lane, start, from, until units.Instant, d dice, own purpose) *tcpSender {
	roundTrip, random := spec.TCPRoundTrip(), d.stream(forTCP+own)
	s := &tcpSender{roundTrip: roundTrip, until: until, clock: from, timeout: time.Second}
	meets := Lane{Loss: lane.Loss, Jitter: lane.Jitter, Batch: lane.Batch}
	switch f {
	case Reno: // the textbook's, where the others are Linux's
		s.control, meets = newReno(), Lane{Loss: lane.Loss}
	case CUBIC:
		s.control, s.receiver = newCubic(), newLinuxReceiver(random)
	case BBR:
		s.control, s.receiver = newBBR(roundTrip, from, random), newLinuxReceiver(random)
	}
	s.wire = newWire(spec, &meets, roundTrip/2, start, d, own)
	return s
}

// maySend returns when congestion control lets the next packet go: Never, if
// that takes an acknowledgement.
func (s *tcpSender) maySend() units.Instant {
	if float64(s.sent-s.settled)+1 > s.control.window() {
		return units.Never
	}
	return max(s.clock, s.paced)
}

func (s *tcpSender) next() units.Instant {
	at := s.maySend()
	switch {
	case s.receiver.acks.size > 0:
		at = min(at, s.receiver.acks.peek().at)
	case at == units.Never:
		at = s.clock.Add(s.timeout)
	}
	if at >= s.until {
		return units.Never
	}
	return at
}

func (s *tcpSender) emit(now units.Instant) (uint64, bool) {
	s.clock = now
	switch {
	case s.maySend() == now:
	case s.receiver.acks.size > 0:
		s.acknowledge(s.receiver.acks.pop().seq)
	default:
		s.giveUp()
	}
	if s.maySend() > now {
		return 0, false
	}
	s.paced = now.Add(s.control.pace())
	s.flight.send(now)
	s.sent++
	return s.sent - 1, true
}

func (s *tcpSender) acknowledge(seq uint64) {
	if seq < s.settled { // given up at a timeout
		return
	}
	sample := s.flight.acknowledge(s.clock, int(seq-s.settled))
	switch {
	case seq > s.settled && seq > s.recovered:
		sample.recovery, s.recovered = recoveryBegins, s.sent
	case seq < s.recovered:
		sample.recovery = recovering
	}
	s.settled, s.timeout = seq+1, s.roundTrip+leastTimeout
	s.control.acked(sample)
}

// giveUp is a retransmission timeout: all that is in flight counts as lost.
func (s *tcpSender) giveUp() {
	s.flight.lose(int(s.sent - s.settled))
	s.settled, s.recovered = s.sent, s.sent
	s.timeout = min(2*s.timeout, longestTimeout)
	s.control.timedOut()
}

func (s *tcpSender) departed(at units.Instant, seq uint64) {
	if fate := s.wire.carry(at); fate.Verdict == Delivered {
		s.receiver.receive(ack{fate.Arrives.Add(s.roundTrip - s.wire.delay), seq}, s.sent-s.settled)
	}
}
