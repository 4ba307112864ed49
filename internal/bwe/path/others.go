package path

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// See journal/decisions/layers/whose-queue-it-is.md.
const (
	// A queue is judged once it has been over deepFrom for deepFor, and the answer stands until it is under deepUpTo.
	// It must also have passed maxUsual, under which any queue that stands is already taken for the link's habit.
	deepFrom, deepUpTo, deepFor = 130 * time.Millisecond, 50 * time.Millisecond, time.Second
	// It is others' from the first of these shares of the link, and until they have under the second.
	othersFrom, othersUpTo = 0.5, 0.25
	othersMemory           = time.Second
	// A queue that drops othersLoss of our packets is overloaded, whoever fills it.
	othersLoss = 0.1
	// In a pause of over longestPause the queue may have risen or fallen by more than the pause shows.
	longestPause = 100 * time.Millisecond
)

// others tells a deep queue that other traffic keeps from one of our own, and sends nothing for it.
//
// Out of our own, packets come at the link's rate however they went in. In theirs, the bytes that arrive during
// a pause of ours keep that pause open. So the part of each pause that survives is their share of the link.
type others struct {
	found bool
	stood time.Duration // for which the queue has been deep
	peak  time.Duration // meanwhile

	sent fading
	// Fading sums for a regression, of how unevenly packets arrive on how unevenly they left.
	product, square float64
}

// add takes a packet, the one that arrived before it, and the recent share of packets that were lost.
func (o *others) add(s, before *Sample, loss float64) {
	if s.Queue < deepUpTo || s.Queue < deepFrom && !o.found {
		*o = others{}
		return
	}
	apart, gap := s.At.Sub(before.At), s.Arrived-before.Arrived
	if apart > longestPause {
		return
	}
	o.stood, o.peak = o.stood+apart, max(o.peak, s.Queue)
	o.sent.add(units.Bytes(s.Size), apart, othersMemory)
	even := max(o.sent.rate(), 1).TimeFor(units.Bytes(s.Size))
	left, arrived := (apart - even).Seconds(), (gap - even).Seconds()
	k := kept(apart, othersMemory)
	o.product, o.square = k*o.product+left*arrived, k*o.square+left*left

	least := othersFrom
	if o.found {
		least = othersUpTo
	}
	deep := o.stood > deepFor && o.peak > maxUsual
	o.found = deep && o.product > least*o.square && loss < othersLoss
}

// Foreign reports whether the link's queue is deep, and has shown itself to be other traffic's.
// Our packets then arrive as fast as they were sent, which says nothing of the link's rate.
func (g *Gauge) Foreign() bool { return g.Alone && g.others.found && !g.TCP }
