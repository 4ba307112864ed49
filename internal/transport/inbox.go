package transport

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// maxWaiting bounds the inbox's datagrams, and those of its tasks that may be
// lost. The other tasks each have a goroutine or a session to bound them.
const maxWaiting = 8192

// A loop that shares the port is handed all that has come to it in a stall at once, and may have maxQueued waiting.
const maxQueued = 4 * maxWaiting

// inbox is how other goroutines reach the loop.
type inbox struct {
	wake    func()
	stopped chan struct{}
	leaving atomic.Bool // the machine has had its last call
	due     atomic.Bool // to be taken in a moment, so the loop needs no waking

	mu      sync.Mutex
	closed  bool
	tasks   []func(units.Instant)
	most    int // datagrams
	filling queue
	taken   queue // belongs to the loop
}

// queue is datagrams, and the memory of their data.
type queue struct {
	datagrams []datagram
	pages     []*page
	free      []byte // of the last
}

// A page holds a few frames. Those that a stall has needed are reused, since garbage would prolong it.
type page [32 << 10]byte

var pages = sync.Pool{New: func() any { return new(page) }}

func (q *queue) add(from link.Route, data []byte, arrived units.Instant) {
	size := min(len(data), link.MaxDatagram+1) // enough to be refused as too large
	if len(q.free) < size {
		p := pages.Get().(*page)
		q.pages, q.free = append(q.pages, p), p[:]
	}
	copy(q.free, data[:size])
	q.datagrams, q.free = append(q.datagrams, datagram{from, q.free[:size:size], arrived}), q.free[size:]
}

func (q *queue) reset() {
	for _, p := range q.pages {
		pages.Put(p)
	}
	clear(q.pages)
	clear(q.datagrams)
	*q = queue{datagrams: q.datagrams[:0], pages: q.pages[:0]}
}

// datagram is one that a goroutine other than the loop has read.
type datagram struct {
	from    link.Route
	data    []byte
	arrived units.Instant
}

// put queues a task that must not be lost, unless the loop has ended.
func (in *inbox) put(task func(units.Instant)) bool {
	return in.admit(func() bool {
		in.tasks = append(in.tasks, task)
		return true
	})
}

// offer queues a task if there is room.
func (in *inbox) offer(task func(units.Instant)) bool {
	return in.admit(func() bool {
		room := len(in.tasks) < maxWaiting
		if room {
			in.tasks = append(in.tasks, task)
		}
		return room
	})
}

// deliver queues a copy of a datagram if there is room.
func (in *inbox) deliver(from link.Route, data []byte, arrived units.Instant) bool {
	return in.admit(func() bool {
		q := &in.filling
		room := len(q.datagrams) < max(in.most, maxWaiting)
		if room {
			q.add(from, data, arrived)
		}
		return room
	})
}

func (in *inbox) admit(add func() bool) bool {
	lock(&in.mu)
	idle := in.empty() && !in.due.Load()
	added := !in.closed && add()
	in.mu.Unlock()
	if added && idle {
		in.wake()
	}
	return added
}

func (in *inbox) empty() bool { return len(in.tasks)+len(in.filling.datagrams) == 0 }

// take returns all that is waiting. The datagrams are valid until it is next called.
func (in *inbox) take() (tasks []func(units.Instant), datagrams []datagram) {
	in.taken.reset()
	lock(&in.mu)
	defer in.mu.Unlock()
	tasks, in.tasks = in.tasks, nil
	in.taken, in.filling = in.filling, in.taken
	return tasks, in.taken.datagrams
}

// maySleep reports whether nothing is waiting. Whatever comes from then on wakes the loop.
func (in *inbox) maySleep() bool {
	lock(&in.mu)
	defer in.mu.Unlock()
	in.due.Store(!in.empty())
	return in.empty()
}

// refuseOutsiders keeps the functions of Do and Post from running any more.
func (in *inbox) refuseOutsiders() { in.leaving.Store(true) }

func (in *inbox) close() {
	in.refuseOutsiders()
	in.mu.Lock()
	defer in.mu.Unlock()
	in.closed = true
	close(in.stopped)
}

// Do runs f on the loop, where it may call the machine while no other loop does, and waits for it.
// Advance follows. If Do returns an error, f has not run and never will.
func (e *Endpoint) Do(ctx context.Context, f func(now units.Instant)) error {
	return e.doOnce(ctx, e.holdAll, f)
}

// DoBeside is Do while the other loops go on, so f may touch only this loop and what all share.
// A loop that has yet to start has nothing to show, and f is then not run.
func (e *Endpoint) DoBeside(ctx context.Context, f func(now units.Instant)) error {
	if e.index >= len(e.crew.atWork()) {
		return nil
	}
	return e.doOnce(ctx, holdNone, f)
}

func (e *Endpoint) holdAll() bool { return e.loop == nil || e.loop.HoldAll() }

func holdNone() bool { return true }

// doOnce runs f in the first Control in which hold succeeds, and waits for it.
func (e *Endpoint) doOnce(ctx context.Context, hold func() bool, f func(now units.Instant)) error {
	return e.inbox.doBy(ctx, func(task func(units.Instant)) { e.inControl(e.errand(hold, task)) }, f)
}

func (e *Endpoint) errand(hold func() bool, f func(now units.Instant)) errand {
	return func(units.Instant) bool {
		held := hold()
		if held {
			f(e.now)
		}
		return held
	}
}

// do is Do for what needs only this loop.
func (in *inbox) do(ctx context.Context, f func(now units.Instant)) error {
	return in.doBy(ctx, nil, f)
}

// doBy has the loop give the task to run, if that is set.
func (in *inbox) doBy(ctx context.Context, run func(func(units.Instant)), f func(now units.Instant)) error {
	var settled atomic.Bool // by whichever comes first: the loop, or the caller giving up
	done := make(chan struct{})
	task := func(now units.Instant) {
		if !in.leaving.Load() && settled.CompareAndSwap(false, true) {
			f(now)
			close(done)
		}
	}
	if run == nil {
		in.put(task)
	} else {
		in.put(func(units.Instant) { run(task) })
	}
	var err error
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-in.stopped:
		err = ErrStopped
	}
	if settled.CompareAndSwap(false, true) {
		return err
	}
	<-done
	return nil
}

// Post is Do without the wait. It reports false, and f never runs, if the loop
// has ended or has too much waiting.
func (e *Endpoint) Post(f func(now units.Instant)) bool { return e.postErrand(e.errand(e.holdAll, f)) }

// PostBeside is DoBeside without the wait, as in Post.
func (e *Endpoint) PostBeside(f func(now units.Instant)) bool {
	return e.postErrand(e.errand(holdNone, f))
}

func (e *Endpoint) postErrand(run errand) bool {
	return !e.inbox.leaving.Load() && e.inbox.offer(func(units.Instant) {
		if len(e.errands) >= maxWaiting {
			e.count.Drop(Overflow, 1)
		} else if !e.inbox.leaving.Load() {
			e.inControl(run)
		}
	})
}
