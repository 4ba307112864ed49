package netem

import "github.com/steadycast/steadycast/internal/base/units"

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
