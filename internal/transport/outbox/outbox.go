// Package outbox gets what a loop sends sealed and written, on links of any kind.
// It owns the batches, the workers, and the record of when each packet left.
package outbox

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const (
	// maxHold is how long a datagram may wait in a long turn for others to join it.
	maxHold = time.Millisecond
	// TolerableLag is what a write may trail the machine's now by before the
	// machine is told. Less is no worse than the jitter of an ordinary link.
	TolerableLag = 5 * time.Millisecond
)

// Outbox collects what the machine sends during a turn, and gets it written.
//
// Each worker has a lane. Batches go to whichever is idlest, except that a
// session keeps to a lane for as long as it has packets in it. So its packets
// stay in order, and its keys need no lock.
type Outbox struct {
	lanes   []lane
	current *lane         // for sessions that are free to go anywhere
	oldest  units.Instant // when the first datagram now held was sent; zero if none is
	spare   int           // datagrams that the loop may yet write before it next rests
	helped  time.Duration // that the loop has spent on what a worker could have done
	serial  uint64
	holding bool
	held    []heldBatch
	strict  bool // a relay's: lag is reported, and stale batches are dropped
	lag     lag
	count   *link.Counters
	workers sync.WaitGroup
}

// heldBatch is one that is ready, and waits for the end of a Hold.
type heldBatch struct {
	lane  *lane
	batch *batch
}

// Hold says whether the loop has a lock that others may want. Only Settle writes meanwhile.
func (o *Outbox) Hold(holding bool) {
	if o.holding = holding; !holding && len(o.held) > 0 {
		for _, h := range o.held {
			o.dispatch(h.lane, h.batch)
		}
		o.held = o.held[:0]
	}
}

// Start starts the workers. A strict outbox reports its lag, and drops what has grown stale.
func (o *Outbox) Start(workers int, strict bool, count *link.Counters) {
	o.lanes = make([]lane, max(workers, 1))
	o.current, o.strict, o.count = &o.lanes[0], strict, count
	for i := range workers {
		l := &o.lanes[i]
		bell := make(chan struct{}, 1)
		l.queue, l.bell = make(chan *batch, laneDepth), bell
		o.workers.Go(func() {
			for range bell {
				l.empty(o.writeAside)
			}
		})
	}
}

// Stop waits for the workers to end.
func (o *Outbox) Stop() {
	for i := range o.lanes {
		if bell := o.lanes[i].bell; bell != nil {
			close(bell)
		}
	}
	o.workers.Wait()
}

// Spare says how many datagrams the loop has time to write itself before it next rests.
func (o *Outbox) Spare(datagrams int) { o.spare = datagrams }

// TakeHelped returns how long the loop has spent on what a worker could have done, since the last call.
func (o *Outbox) TakeHelped() (helped time.Duration) {
	helped, o.helped = o.helped, 0
	return helped
}

// TakeLag returns the span of the writes that were late since the last call, if any were.
func (o *Outbox) TakeLag() (from, until units.Instant, late bool) { return o.lag.take() }

// Add takes a copy of a datagram, in two parts, that was decided now.
func (o *Outbox) Add(now units.Instant, s *Stream, head, body []byte) {
	w := o.To(now, s)
	w.Add(head, body)
}

// AddSealed takes a copy of a datagram that is not SRTP, and need not keep its order.
func (o *Outbox) AddSealed(now units.Instant, s *Stream, datagram []byte) {
	l := o.laneFor(now, s)
	if l.filling.addSealed(s, datagram); l.filling.full() {
		o.handOver(l)
	}
}

// laneFor returns the lane for a session's next datagram, with a batch that has room for it.
func (o *Outbox) laneFor(now units.Instant, s *Stream) *lane {
	l := s.place.lane
	if l == nil || !l.holds(s.place.serial) {
		// Ending a batch early, between sessions, keeps their trains whole.
		if b := o.current.filling; b != nil && len(b.packets) >= o.enough() {
			o.handOver(o.current)
		}
		l = o.current
	}
	if l.filling == nil {
		o.serial++
		l.filling = batches.Get().(*batch)
		l.filling.decided, l.filling.serial = now, o.serial
		o.oldest = cmp.Or(o.oldest, now)
	}
	s.place.lane = l
	return l
}

// enough returns how many packets are worth writing. The loop takes a frame or two at a time,
// which are then still in its nearest cache. A worker is woken only for nearly a whole batch.
func (o *Outbox) enough() int {
	const few = 24
	if o.spare >= batchPackets {
		return few
	}
	return batchPackets * 3 / 4
}

// Overdue reports whether a datagram has been held for long enough.
func (o *Outbox) Overdue(now units.Instant) bool { return o.oldest != 0 && now.Sub(o.oldest) > maxHold }

// Flush sends off all that is held.
func (o *Outbox) Flush() {
	for i := range o.lanes {
		if l := &o.lanes[i]; l.filling != nil {
			o.handOver(l)
		}
	}
	o.oldest = 0
}

// Relieve writes what no worker has come for.
func (o *Outbox) Relieve(now units.Instant) {
	for i := range o.lanes {
		if l := &o.lanes[i]; l.neglected(now) {
			l.empty(o.writeOnLoop)
		}
	}
}

// Settle returns once nothing that was sent can still be written. Lanes keep no
// order among themselves, so it goes before any word that a feed has stopped.
func (o *Outbox) Settle() {
	const aWrite = 50 * time.Microsecond
	defer o.Hold(o.holding)
	o.Hold(false)
	o.Flush()
	stale := link.Now().Add(session.StaleAfter)
	for i := range o.lanes {
		l := &o.lanes[i]
		for l.empty(o.writeOnLoop); l.pending.Load() > 0 && link.Now() <= stale; {
			time.Sleep(aWrite)
		}
	}
}

// handOver ends a lane's batch.
func (o *Outbox) handOver(l *lane) {
	b := l.filling
	if l.filling = nil; o.holding {
		o.held = append(o.held, heldBatch{l, b})
	} else {
		o.dispatch(l, b)
	}
}

// dispatch gets a batch written. Waking a worker costs as much as writing
// a dozen packets, so the loop does what it has time for itself.
func (o *Outbox) dispatch(l *lane, b *batch) {
	if l.bell == nil {
		o.write(l, b)
		return
	}
	if o.spare -= len(b.packets); o.spare >= 0 && l.pending.Load() == 0 {
		o.writeOnLoop(l, b)
		return
	}
	if len(l.queue) == laneDepth {
		l.empty(o.writeOnLoop)
	}
	l.push(b)
	if l != o.current {
		return
	}
	// The first lanes are preferred, since their workers' caches are warm.
	least := int32(math.MaxInt32)
	for i := 0; i < len(o.lanes) && least > 0; i++ {
		if pending := o.lanes[i].pending.Load(); pending < least {
			o.current, least = &o.lanes[i], pending
		}
	}
}

func (o *Outbox) writeOnLoop(l *lane, b *batch) {
	began := link.Now()
	o.write(l, b)
	o.helped += link.Now().Sub(began)
}

func (o *Outbox) writeAside(l *lane, b *batch) {
	began := link.Now()
	o.write(l, b)
	o.count.Writing.Add(int64(link.Now().Sub(began)))
}

func (o *Outbox) write(l *lane, b *batch) {
	defer contain.Never() // a batch is many sessions', and the lane may be locked
	defer b.recycle()
	defer l.written.Store(b.serial)
	if !o.strict {
		b.write(units.Never, o.count)
		return
	}
	b.write(b.decided.Add(session.StaleAfter), o.count)
	if now := link.Now(); now.Sub(b.decided) > TolerableLag {
		o.lag.add(b.decided, now)
	}
}

// lag is the span of late writes that the machine has yet to be told of.
type lag struct {
	any         atomic.Bool
	mu          sync.Mutex
	from, until units.Instant
}

func (l *lag) add(from, until units.Instant) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.any.Swap(true) {
		from, until = min(from, l.from), max(until, l.until)
	}
	l.from, l.until = from, until
}

func (l *lag) take() (from, until units.Instant, any bool) {
	if !l.any.Load() {
		return 0, 0, false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.any.Store(false)
	return l.from, l.until, true
}
