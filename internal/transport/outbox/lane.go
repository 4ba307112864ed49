package outbox

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

const (
	// laneDepth is the batches that may wait in a lane before the loop must wait too.
	laneDepth = 16
	// wakeTime is several times what it takes to wake a worker for whom there is a core.
	wakeTime = 500 * time.Microsecond
)

// lane is batches that are written in order, by its worker if that comes in time
// and otherwise by the loop. A worker is only ever a help: while the collector
// runs, or the machine is short of cores, it may not come for tens of milliseconds.
type lane struct {
	filling *batch
	queue   chan *batch
	bell    chan struct{} // its worker's; nil if there is none
	rung    units.Instant // when the queue was last empty

	_       [64]byte      // what the worker writes has a cache line to itself
	writer  sync.Mutex    // held by whoever is emptying the queue
	pending atomic.Int32  // batches that are queued, or being written
	written atomic.Uint64 // the serial of the newest batch that is gone
	_       [64]byte
}

// holds reports whether one of the lane's batches has yet to be written.
func (l *lane) holds(serial uint64) bool {
	return l.filling != nil && l.filling.serial == serial || l.written.Load() < serial
}

// push queues a batch, and calls the worker.
func (l *lane) push(b *batch) {
	l.queue <- b
	if l.pending.Add(1) == 1 {
		l.rung = link.Now()
		select {
		case l.bell <- struct{}{}:
		default:
		}
	}
}

// neglected reports whether batches have been waiting for longer than a worker should take to come.
func (l *lane) neglected(now units.Instant) bool {
	return l.pending.Load() > 0 && now.Sub(l.rung) > wakeTime
}

// empty writes all that is queued, unless somebody else is doing so.
func (l *lane) empty(write func(*lane, *batch)) {
	for l.pending.Load() > 0 && l.writer.TryLock() {
		for ; l.pending.Load() > 0; l.pending.Add(-1) {
			write(l, <-l.queue)
		}
		l.writer.Unlock()
	}
}
