package netem

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	leastRoundTrip = 20 * time.Millisecond
	initialWindow  = 10                    // packets; RFC 6928
	largestWindow  = 1 << 14               // packets; a receiver's limit
	ackDelay       = 40 * time.Millisecond // Linux's
	leastTimeout   = 200 * time.Millisecond
	longestTimeout = time.Minute
)

// congestionControl is what differs between the flavours of TCP. It counts in packets.
type congestionControl interface {
	// limits returns how many packets may be in flight, and the least time between two.
	limits() (window float64, spacing time.Duration)
	acked(ackSample)
	timedOut()
}

func newCongestionControl(f Flavour, roundTrip time.Duration, now units.Instant, random *rand.Rand) congestionControl {
	switch f {
	case CUBIC:
		return newCubic()
	case BBR:
		return newBBR(roundTrip, now, random)
	}
	return newReno()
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
	loss      randomLoss
	outages   outages

	sent, settled uint64 // packets; the difference is in flight
	recovered     uint64 // losses before this packet have had their congestion event
	flight        flight
	receiver      tcpReceiver
	acks          ring[ack]
	clock         units.Instant // of the last event
	paced         units.Instant // the earliest time for the next packet
	timeout       time.Duration
}

type ack struct {
	at  units.Instant
	seq uint64
}

// maySend returns when congestion control lets the next packet go: Never, if
// that takes an acknowledgement.
func (s *tcpSender) maySend() units.Instant {
	if window, _ := s.control.limits(); float64(s.sent-s.settled)+1 > window {
		return units.Never
	}
	return max(s.clock, s.paced)
}

func (s *tcpSender) next() units.Instant {
	at := s.maySend()
	switch {
	case s.acks.size > 0:
		at = min(at, s.acks.peek().at)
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
	case s.acks.size > 0:
		s.acknowledge(s.acks.pop().seq)
	default:
		s.giveUp()
	}
	if s.maySend() > now {
		return 0, false
	}
	_, spacing := s.control.limits()
	s.paced = now.Add(spacing)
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
	if !s.outages.cover(at) && !s.loss.loses(at) {
		s.receiver.receive(&s.acks, ack{at.Add(s.roundTrip), seq}, s.sent-s.settled)
	}
}

// tcpReceiver decides when acknowledgements are sent.
type tcpReceiver struct {
	delays   bool   // it acknowledges every second packet (RFC 5681 §4.2)
	holding  bool   // the last acknowledgement waits for a second packet
	expected uint64 // the next packet in order
	prompt   uint64 // none before this one waits: a hole is open
}

// receive queues a, whose time is the soonest that it could reach the sender.
func (r *tcpReceiver) receive(acks *ring[ack], a ack, window uint64) {
	if a.seq != r.expected {
		r.prompt = a.seq + window // the retransmission is a window behind
	}
	r.expected = a.seq + 1
	if r.holding && acks.size > 0 && acks.last().at > a.at {
		acks.last().at, r.holding = a.at, false
	} else if r.holding = r.delays && a.seq >= r.prompt; r.holding {
		a.at = a.at.Add(ackDelay)
	}
	acks.push(a)
}

// flight is the packets in flight. It samples the round trip and the delivery
// rate, as in draft-cheng-iccrg-delivery-rate-estimation.
type flight struct {
	packets    ring[sentPacket]
	latest     delivery
	roundBegan uint64 // packets delivered by then
}

// delivery is how many packets have been acknowledged, and the times of the last.
type delivery struct {
	count           uint64
	sentAt, ackedAt units.Instant
}

type sentPacket struct {
	at     units.Instant
	before delivery
}

func (f *flight) send(now units.Instant) {
	if f.packets.size == 0 {
		f.latest.sentAt, f.latest.ackedAt = now, now
	}
	f.packets.push(sentPacket{now, f.latest})
}

func (f *flight) lose(oldest int) {
	for range oldest {
		f.packets.pop()
	}
}

// acknowledge settles the oldest packets as lost, and the next as delivered.
func (f *flight) acknowledge(now units.Instant, lost int) ackSample {
	f.lose(lost)
	p := f.packets.pop()
	f.latest = delivery{f.latest.count + 1, p.at, now}
	// Acknowledgements may bunch up, but packets cannot arrive faster than they were sent.
	interval := max(p.at.Sub(p.before.sentAt), now.Sub(p.before.ackedAt))
	sample := ackSample{
		now: now, rtt: now.Sub(p.at), rate: float64(f.latest.count-p.before.count) / interval.Seconds(),
		lost: float64(lost), inFlight: float64(f.packets.size), newRound: p.before.count >= f.roundBegan,
	}
	if sample.newRound {
		f.roundBegan = f.latest.count
	}
	return sample
}
