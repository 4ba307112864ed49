package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// awaitFeedback is how long a player has to send transport-wide feedback, before its receiver reports are gone by.
	awaitFeedback = time.Second
	// Loss is judged over at least lossWindow packets. NACKs for manyLost of so many do not wait for a report.
	lossWindow, manyLost = 60, 10
)

// reception reads the receiver reports and NACKs of a plain player that sends no transport-wide feedback.
type reception struct {
	began, acked units.Instant
	trip         time.Duration // the shortest from a packet's sending to a report of it
	sent         units.Bytes
	from, newest int64 // the first packet since the last report, and the last that was NACKed
	lost         int   // NACKed since then
	lately       [manyLost]int64
}

// coarse reports whether the feed goes by those.
func (tr *track) coarse() bool { return tr.reception.acked != 0 && tr.link.Gauge.Reported == 0 }

// acked returns when the newest packet that is known to have arrived was sent.
func (tr *track) acked() units.Instant {
	if tr.coarse() {
		return tr.reception.acked
	}
	return tr.link.Ledger.Acked()
}

// receiveReception takes a receiver report. The packet after the highest that it names had not
// arrived when it was made, so that one's age, less the shortest round trip, was spent in a queue.
func (tr *track) receiveReception(now, arrived units.Instant, packet []byte) {
	r, log := &tr.reception, &tr.repairs.Log
	highest, loss, ok := wire.Reception(packet, tr.repairs.SSRC)
	if !ok || tr.link.Steered || tr.link.Gauge.Reported != 0 || log.Len() == 0 {
		return
	}
	n, p := tr.repairs.Find(highest)
	if n >= log.Head() || n < 0 {
		return
	}
	acked, queue := arrived.Add(-media.Deadline), media.Deadline // if the log has let go of it
	if p != nil {
		if trip := arrived.Sub(p.Sent); p.Tries == 0 && (r.trip == 0 || trip < r.trip) {
			r.trip = trip
		} else if p.Tries == 0 && tr.stream.layer == media.Base && tr.link.Pacer.Train().ID == 0 {
			r.trip += (trip - r.trip) / 8 // the route may have grown
		}
		acked, queue = p.Sent, 0
	}
	if next := log.At(n + 1); next != nil {
		queue = arrived.Sub(next.Sent) - r.trip
	}
	if now.Sub(r.began) >= awaitFeedback {
		r.acked = acked
		tr.tellReception(now, queue, max(loss*min(1, float64(log.Head()-r.from)/lossWindow), float64(r.lost)/float64(max(log.Head()-r.from, lossWindow))))
	}
}

func (tr *track) countNACK(now units.Instant, seq uint16) {
	r := &tr.reception
	n, p := tr.repairs.Find(seq)
	if p == nil || n <= r.newest || !tr.coarse() {
		return
	}
	r.newest, r.lately[r.lost%manyLost] = n, n
	if r.lost++; r.lost >= manyLost && n-r.lately[r.lost%manyLost] < lossWindow {
		r.acked = max(r.acked, p.Sent)
		tr.tellReception(now, 0, float64(manyLost)/lossWindow)
	}
}

func (tr *track) tellReception(now units.Instant, queue time.Duration, loss float64) {
	r := &tr.reception
	if p, ok := tr.link.policy.(*bwe.Policy); ok {
		p.Received(now, bwe.Reception{Acked: r.acked, Queue: queue, Loss: loss, Sent: r.sent})
	}
	r.from, r.lost, tr.plan.decision.Next = tr.repairs.Log.Head(), 0, now
}
