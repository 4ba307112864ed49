package transport

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

const (
	// maxHold is how long a datagram may wait in a long turn for others to join it.
	maxHold = time.Millisecond
	// tolerableLag is what a write may trail the machine's now by before the
	// machine is told. Less is no worse than the jitter of an ordinary link.
	tolerableLag = 5 * time.Millisecond
)

// outbox collects what the machine sends during a turn, and gets it written.
//
// Each worker has a lane. Batches go to whichever is idlest, except that a
// session keeps to a lane for as long as it has packets in it. So its packets
// stay in order, and its keys need no lock.
type outbox struct {
	lanes   []lane
	current *lane         // for sessions that are free to go anywhere
	oldest  units.Instant // when the first datagram now held was sent; zero if none is
	spare   int           // datagrams that the loop may yet write before it next rests
	helped  time.Duration // that the loop has spent on what a worker could have done
	serial  uint64
	strict  bool // a relay's: lag is reported, and stale batches are dropped
	lag     lag
	count   *counters
	workers sync.WaitGroup
}

// place is where a session's newest packets are.
type place struct {
	lane   *lane
	serial uint64 // of the batch
	run    int
}

func (o *outbox) start(workers int, strict bool, count *counters) {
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

func (o *outbox) stop() {
	for i := range o.lanes {
		if bell := o.lanes[i].bell; bell != nil {
			close(bell)
		}
	}
	o.workers.Wait()
}

func (o *outbox) add(now units.Instant, p *peer, head, body []byte) {
	l := p.place.lane
	if l == nil || !l.holds(p.place.serial) {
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
	p.place.lane = l
	if l.filling.add(now, p, head, body); l.filling.full() {
		o.handOver(l)
	}
}

// enough returns how many packets are worth writing. The loop takes a frame or two at a time,
// which are then still in its nearest cache. A worker is woken only for nearly a whole batch.
func (o *outbox) enough() int {
	const few = 24
	if o.spare >= batchPackets {
		return few
	}
	return batchPackets * 3 / 4
}

func (o *outbox) overdue(now units.Instant) bool { return o.oldest != 0 && now.Sub(o.oldest) > maxHold }

// flush sends off all that is held.
func (o *outbox) flush() {
	for i := range o.lanes {
		if l := &o.lanes[i]; l.filling != nil {
			o.handOver(l)
		}
	}
	o.oldest = 0
}

// relieve writes what no worker has come for.
func (o *outbox) relieve(now units.Instant) {
	for i := range o.lanes {
		if l := &o.lanes[i]; l.neglected(now) {
			l.empty(o.writeOnLoop)
		}
	}
}

// settle returns once nothing that was sent can still be written. Lanes keep no
// order among themselves, so it goes before any word that a feed has stopped.
func (o *outbox) settle() {
	const aWrite = 50 * time.Microsecond
	o.flush()
	stale := Now().Add(session.StaleAfter)
	for i := range o.lanes {
		l := &o.lanes[i]
		for l.empty(o.writeOnLoop); l.pending.Load() > 0 && Now() <= stale; {
			time.Sleep(aWrite)
		}
	}
}

// handOver gets a lane's batch written. Waking a worker costs as much as writing
// a dozen packets, so the loop does what it has time for itself.
func (o *outbox) handOver(l *lane) {
	b := l.filling
	l.filling = nil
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

func (o *outbox) writeOnLoop(l *lane, b *batch) {
	began := Now()
	o.write(l, b)
	o.helped += Now().Sub(began)
}

func (o *outbox) writeAside(l *lane, b *batch) {
	began := Now()
	o.write(l, b)
	o.count.writing.Add(int64(Now().Sub(began)))
}

func (o *outbox) write(l *lane, b *batch) {
	defer contain.Never() // a batch is many sessions', and the lane may be locked
	defer b.recycle()
	defer l.written.Store(b.serial)
	if !o.strict {
		b.write(units.Never, o.count)
		return
	}
	b.write(b.decided.Add(session.StaleAfter), o.count)
	if now := Now(); now.Sub(b.decided) > tolerableLag {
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
