package netem

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	ackDelay  = 40 * time.Millisecond // Linux's longest wait for a second packet
	quickAcks = 16                    // and how many it acknowledges one by one at the start
	// hostNoise is the mean time by which real hosts are late with an acknowledgement.
	// BBR believes the highest rate that it sees, so without any it would keep a third
	// of the queue that it really does.
	hostNoise = 500 * time.Microsecond
)

type ack struct {
	at  units.Instant // when it reaches the sender
	seq uint64
}

// tcpReceiver is the far end of a flow, and its acknowledgements on their way
// back. The zero tcpReceiver is an ideal one, which answers each packet at once.
type tcpReceiver struct {
	acks ring[ack]

	noise    *rand.Rand
	latest   units.Instant
	holding  bool   // the last acknowledgement waits for a second packet
	expected uint64 // the next packet in order
	prompt   uint64 // no packet before this one waits
}

// newLinuxReceiver returns one that answers every second packet (RFC 5681 §4.2),
// and never quite on time.
func newLinuxReceiver(noise *rand.Rand) tcpReceiver {
	return tcpReceiver{noise: noise, prompt: quickAcks}
}

// receive takes the acknowledgement that an ideal receiver would send.
func (r *tcpReceiver) receive(a ack, inFlight uint64) {
	if r.noise == nil {
		r.acks.push(a)
		return
	}
	if a.seq != r.expected {
		r.prompt = a.seq + inFlight // until the retransmission fills the hole
	}
	r.expected = a.seq + 1
	r.latest = max(r.latest, a.at.Add(time.Duration(r.noise.ExpFloat64()*float64(hostNoise))))
	a.at = r.latest
	switch {
	case r.holding && r.acks.size > 0 && r.acks.last().at > a.at:
		r.acks.last().at, r.holding = a.at, false
	case a.seq >= r.prompt:
		a.at, r.holding = a.at.Add(ackDelay), true
	default:
		r.holding = false
	}
	r.acks.push(a)
}
