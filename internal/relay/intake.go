package relay

import (
	"github.com/steadycast/steadycast/internal/base/budget"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// All sessions share one loop, and a datagram's size says little of what it costs: 24 bytes
// can report on 2,048 packets. So each is priced by what it asks for, before it is parsed, and
// what a session sends beyond its limit is dropped. The unit is about 10 ns of the loop's time.
const (
	itemPrice    = 1   // of an arrival in a report, a packet named in a NACK, or a byte of a control message
	messagePrice = 400 // of an RTCP packet, which wakes a feed or draws an answer
	resendPrice  = 100 // of a packet that a pull's NACK or Want draws
	// skipsAPacket sequence numbers that a camera passes over cost as much as a packet.
	skipsAPacket = 16
)

var (
	// feedbackLimit is 2,000 messages a second, or 800,000 items. A viewer on the worst
	// link sends a few hundred messages. The burst is for TCP, which delivers an outage's in a heap.
	feedbackLimit = budget.Limit{PerSecond: 2000 * messagePrice, Burst: 4000 * messagePrice}
	// guarantorLimit is for a peer that drains, and speaks for all its viewers on one session.
	guarantorLimit = budget.Limit{PerSecond: 32 * feedbackLimit.PerSecond, Burst: 32 * feedbackLimit.Burst}
	// The viewers of a token with no limit have usualLimit each. For more, those on one loop share as much as an ordinary token's could send.
	usualLimit  = budget.Limit{PerSecond: feedbackLimit.PerSecond / 20, Burst: feedbackLimit.Burst / 20}
	sharedLimit = budget.Limit{PerSecond: ownShare * feedbackLimit.PerSecond, Burst: ownShare * feedbackLimit.Burst}
	// videoLimit is in packets. It is about 100 Mbps, which is more than a media.Track holds.
	videoLimit = budget.Limit{PerSecond: 10_000, Burst: 10_000}
)

// intake is what a session that the relay admitted has lately cost it. The relay's own
// dials need none: they are to its peers, which pass on only what their intakes allowed.
type intake struct {
	feedback, usual, video budget.Account
	skips                  int64 // as packets, that have been charged for
	packets                packetMeter
}

// metered is a party with an intake.
type metered interface {
	// takes reports whether a datagram is to be read, and if so charges for it. It goes by when
	// the datagram arrived, so what has piled up while the relay was stalled counts as no burst.
	takes(arrived units.Instant, datagram []byte) bool
}

func (in *intake) takes(arrived units.Instant, datagram []byte) bool {
	return in.takesWithin(feedbackLimit, arrived, datagram)
}

func (w *watcher) takes(arrived units.Instant, datagram []byte) bool {
	if w.holder == nil || !w.holder.Unlimited || !w.holder.many.Load() {
		return w.intake.takes(arrived, datagram)
	}
	account, limit := &w.usual, usualLimit
	if !account.Allows(arrived, limit) {
		account, limit = &w.holder.feedback[w.r.index], sharedLimit
	}
	if !account.Allows(arrived, limit) || !w.intake.takes(arrived, datagram) {
		return false
	}
	account.Spend(arrived, limit, price(datagram))
	return true
}

func (s *source) takes(arrived units.Instant, datagram []byte) bool {
	if wire.IsRTCP(datagram) {
		return s.intake.takes(arrived, datagram)
	}
	s.camera.r.strain.surge.packets++
	var newSkips int64
	if s.ingest != nil {
		skips := s.ingest.Skipped() / skipsAPacket
		newSkips, s.intake.skips = max(0, skips-s.intake.skips), skips
		s.intake.video.Spend(arrived, videoLimit, newSkips)
	}
	s.intake.packets.note(arrived, 1+newSkips*skipsAPacket)
	if !s.intake.video.Allows(arrived, videoLimit) {
		return false
	}
	s.intake.video.Spend(arrived, videoLimit, 1)
	return true
}

func (g *guarantor) takes(arrived units.Instant, datagram []byte) bool {
	return g.intake.takesWithin(guarantorLimit, arrived, datagram)
}

func (in *intake) takesWithin(limit budget.Limit, arrived units.Instant, datagram []byte) bool {
	if !in.feedback.Allows(arrived, limit) {
		return false
	}
	in.feedback.Spend(arrived, limit, price(datagram))
	return true
}

// drew charges for packets that were sent again at the session's asking.
func (in *intake) drew(arrived units.Instant, packets int64) {
	in.feedback.Spend(arrived, feedbackLimit, packets*resendPrice)
}

func price(datagram []byte) (sum int64) {
	for kind, packet := range wire.Compound(datagram) {
		sum += messagePrice + itemPrice*int64(wire.Items(kind, packet))
	}
	if _, _, ok := control.Parse(datagram); ok { // which is read to its end, whatever length it claims
		return max(sum, messagePrice+itemPrice*int64(len(datagram)))
	}
	return max(sum, messagePrice)
}
