// Package subflow is what a sender must know to spread one stream over several TCP connections:
// what its reports then mean, when the connections are worth having, and how much they may carry.
package subflow

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// remembered is as many packets as a ledger holds.
	remembered = 4096
	// The receiver reads its connections in no particular order, so a packet may seem overtaken by up to shuffle.
	shuffle = 5 * time.Millisecond
	// TCP repairs a loss within its least timeout and a few round trips, or the link has lost more.
	leastTimeout, repairTrips = 200 * time.Millisecond, 3
)

// Reader turns reports into those that datagrams would have drawn. The zero Reader is ready to use.
//
// The first packet that is missing or overtaken on a subflow was lost, though TCP may since have repaired it. Those
// that follow it there have most likely crossed the link, and wait in the receiver's kernel. Their delay is
// no queue of the link's, and their absence is no loss, so each is given the delay of its neighbours.
type Reader struct {
	on       *[remembered]session.Subflow       // by transport sequence number
	lostAt   [session.MaxSubflows]units.Instant // when the loss that holds each up was sent, or zero
	last     uint16
	awaiting bool
	sent     []units.Instant // scratch
}

// Sent notes which subflow a packet took.
func (r *Reader) Sent(seq uint16, on session.Subflow) {
	if r.on == nil {
		r.on = new([remembered]session.Subflow)
	}
	r.on[seq%remembered], r.last, r.awaiting = on, seq, true
}

// Awaits reports whether the ledger has yet to hear of the last packet that took one.
func (r *Reader) Awaits(ledger *path.Ledger) bool {
	r.awaiting = r.awaiting && int(ledger.NextSeq()-r.last) <= ledger.Unreported()
	return r.awaiting
}

// Read rewrites a report that the ledger is about to settle. What that has heard of already is left out.
func (r *Reader) Read(report *wire.Report, ledger *path.Ledger, rtt time.Duration) {
	skip := int(int16(report.Base - (ledger.NextSeq() - uint16(ledger.Unreported()))))
	if skip < 0 {
		old := min(-skip, len(report.Arrivals))
		report.Base, report.Arrivals, skip = report.Base+uint16(old), report.Arrivals[old:], 0
	}
	arrivals := report.Arrivals
	if r.on == nil || skip+len(arrivals) > ledger.Unreported() {
		return
	}
	r.sent = r.sent[:0]
	for s := range ledger.Pending() {
		if len(r.sent) == skip+len(arrivals) {
			break
		}
		r.sent = append(r.sent, s.At)
	}
	sent := r.sent[skip:]

	loseOvertaken(arrivals, max(rtt/4, shuffle))
	before, after := -1, -1 // the nearest that came in their turn
	for i := range arrivals {
		lostAt := &r.lostAt[r.on[(report.Base+uint16(i))%remembered]]
		switch {
		case arrivals[i].Received:
			before, *lostAt = i, 0
		case *lostAt == 0 || sent[i].Sub(*lostAt) > leastTimeout+repairTrips*rtt:
			*lostAt = sent[i]
		default:
			for after = max(after, i); after < len(arrivals) && !arrivals[after].Received; after++ {
			}
			if after < len(arrivals) {
				arrivals[i] = wire.Arrival{Received: true, At: between(arrivals, sent, before, i, after)}
			}
		}
	}
}

// loseOvertaken takes for lost each packet that came more than slack after a later one.
func loseOvertaken(arrivals []wire.Arrival, slack time.Duration) {
	var next *wire.Arrival
	for i := len(arrivals) - 1; i >= 0; i-- {
		switch a := &arrivals[i]; {
		case !a.Received:
		case next != nil && a.At > next.At+slack:
			a.Received = false
		case next != nil && a.At > next.At:
			a.At = next.At
		default:
			next = a
		}
	}
}

// between returns when packet i crossed the link, by two that came in their turn. There may be none before it.
func between(arrivals []wire.Arrival, sent []units.Instant, before, i, after int) time.Duration {
	if before < 0 {
		return arrivals[after].At - sent[after].Sub(sent[i])
	}
	part := float64(i-before) / float64(after-before)
	if span := sent[after].Sub(sent[before]); span > 0 {
		part = float64(sent[i].Sub(sent[before])) / float64(span)
	}
	return arrivals[before].At + time.Duration(part*float64(arrivals[after].At-arrivals[before].At))
}
