package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// An offer to watch reserves a seat before its handshake, so that a crowd is counted as it arrives. But an offer
// may be abandoned, and the shell takes seconds to say so. A reservation therefore gives way to a viewer who was
// promised a seat. And once abandoned offers have used up the relay's room, none reserves anything for a while:
// seats then go to sessions as they open.

const (
	// A handshake that has taken offerOverdue has already missed the time for a first picture.
	offerOverdue = 2 * time.Second
	// distrustFor outlasts the shell's wait for a handshake, so that a steady stream of abandoned offers renews it.
	distrustFor = 15 * time.Second
)

// offers is the reservations among the seats that are taken.
type offers struct {
	reserved      []*watcher // oldest first
	distrustUntil units.Instant
}

// reserve seats a viewer whose handshake is yet to come, if offers are trusted.
func (w *watcher) reserve(now units.Instant) {
	if o := &w.r.offers; now >= o.distrustUntil && w.sit() {
		o.reserved = append(o.reserved, w)
	}
}

// reviewOffers releases all reservations, if they have left no room and one is overdue.
func (r *Relay) reviewOffers(now units.Instant) {
	o := &r.offers
	if len(o.reserved) == 0 || !o.reserved[0].overdue(now) || r.room() > 0 {
		return
	}
	o.distrustUntil = now.Add(distrustFor)
	for len(o.reserved) > 0 {
		o.reserved[0].release()
	}
}

func (w *watcher) overdue(now units.Instant) bool {
	return w.openedAt == 0 && now.Sub(w.heard) >= offerOverdue
}

// yield releases the oldest reservation, and reports whether there was one.
func (o *offers) yield() bool {
	if len(o.reserved) == 0 {
		return false
	}
	o.reserved[0].release()
	return true
}

// settle ends a viewer's reservation, if it has one: its session has opened, or it has lost the seat.
func (o *offers) settle(w *watcher) {
	if w.openedAt == 0 {
		o.reserved = without(o.reserved, w)
	}
}

// ended prolongs the distrust of offers while they go on being abandoned.
func (o *offers) ended(now units.Instant, w *watcher) {
	if now < o.distrustUntil && w.overdue(now) {
		o.distrustUntil = now.Add(distrustFor)
	}
}
