package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// maxHold is how long a datagram may wait in a long turn for others to join it.
	maxHold = time.Millisecond
	// tolerableLag is what a write may trail the machine's now by before the
	// machine is told. Less is no worse than the jitter of an ordinary link.
	tolerableLag = 5 * time.Millisecond
	// staleAfter is when a relay's decision to send stops counting. A frame may
	// have grown too old since, or the viewer may have gone to another relay.
	staleAfter = 30 * time.Millisecond
	// laneDepth is the batches that a worker may have waiting before the loop
	// must wait for it.
	laneDepth = 16
)

// outbox collects what the machine sends during a turn, and gets it written.
// Each session keeps to one lane, so its packets stay in order and its keys
// need no lock.
type outbox struct {
	lanes   []lane
	oldest  units.Instant // when the first datagram now held was sent; zero if none is
	held    int           // datagrams since then
	serial  uint64
	strict  bool // a relay's: lag is reported, and stale batches are dropped
	lag     lag
	count   *counters
	workers sync.WaitGroup
}

type lane struct {
	filling *batch
	queue   chan *batch  // to its worker; nil if there are none
	pending atomic.Int32 // batches that the worker has not finished
}

func (o *outbox) start(workers int, strict bool, count *counters) {
	o.strict, o.count = strict, count
	for i := range workers {
		l := &o.lanes[i]
		l.queue = make(chan *batch, laneDepth)
		o.workers.Go(func() {
			for b := range l.queue {
				o.write(b)
				l.pending.Add(-1)
			}
		})
	}
}

func (o *outbox) stop() {
	for i := range o.lanes {
		if queue := o.lanes[i].queue; queue != nil {
			close(queue)
		}
	}
	o.workers.Wait()
}

func (o *outbox) add(now units.Instant, p *peer, head, body []byte) {
	l := &o.lanes[int(p.id)%len(o.lanes)]
	if l.filling == nil {
		o.serial++
		l.filling = batches.Get().(*batch)
		l.filling.decided, l.filling.serial = now, o.serial
		if o.oldest == 0 {
			o.oldest = now
		}
	}
	o.held++
	if l.filling.add(p, head, body); l.filling.full() {
		o.dispatch(l)
	}
}

func (o *outbox) overdue(now units.Instant) bool { return o.oldest != 0 && now.Sub(o.oldest) > maxHold }

func (o *outbox) flush() {
	for i := range o.lanes {
		if l := &o.lanes[i]; l.filling != nil {
			o.dispatch(l)
		}
	}
	o.oldest, o.held = 0, 0
}

// dispatch writes a lane's batch, or has its worker do so. Waking a worker
// costs as much as writing a dozen packets, so the loop does what it has time for.
func (o *outbox) dispatch(l *lane) {
	const loopsShare = 192 // datagrams in a turn: about half a millisecond
	b := l.filling
	l.filling = nil
	if l.queue == nil || o.held < loopsShare && l.pending.Load() == 0 {
		o.write(b)
		return
	}
	l.pending.Add(1)
	l.queue <- b
}

func (o *outbox) write(b *batch) {
	defer b.recycle()
	if !o.strict {
		b.write(units.Never, o.count)
		return
	}
	b.write(b.decided.Add(staleAfter), o.count)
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
