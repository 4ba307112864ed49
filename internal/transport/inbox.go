package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// maxWaiting bounds the inbox's datagrams, and those of its tasks that may be
// lost. The other tasks each have a goroutine or a session to bound them.
const maxWaiting = 8192

// inbox is how other goroutines reach the loop.
type inbox struct {
	wake    func()
	stopped chan struct{}
	leaving atomic.Bool // the machine has had its last call
	due     atomic.Bool // to be taken in a moment, so the loop needs no waking

	mu        sync.Mutex
	closed    bool
	tasks     []func(units.Instant)
	datagrams []datagram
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
func (in *inbox) deliver(from link.Route, data []byte) bool {
	return in.admit(func() bool {
		room := len(in.datagrams) < maxWaiting
		if room {
			in.datagrams = append(in.datagrams, datagram{from, slices.Clone(data), Now()})
		}
		return room
	})
}

func (in *inbox) admit(add func() bool) bool {
	in.mu.Lock()
	idle := len(in.tasks)+len(in.datagrams) == 0 && !in.due.Load()
	added := !in.closed && add()
	in.mu.Unlock()
	if added && idle {
		in.wake()
	}
	return added
}

func (in *inbox) take() (tasks []func(units.Instant), datagrams []datagram) {
	in.mu.Lock()
	defer in.mu.Unlock()
	tasks, datagrams = in.tasks, in.datagrams
	in.tasks, in.datagrams = nil, nil
	in.due.Store(false)
	return tasks, datagrams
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

// Do runs f on the loop, where it may call the machine, and waits for it.
// Advance follows. If Do returns an error, f has not run and never will.
func (e *Endpoint) Do(ctx context.Context, f func(now units.Instant)) error {
	return e.inbox.do(ctx, f)
}

func (in *inbox) do(ctx context.Context, f func(now units.Instant)) error {
	var settled atomic.Bool // by whichever comes first: the loop, or the caller giving up
	done := make(chan struct{})
	in.put(func(now units.Instant) {
		if !in.leaving.Load() && settled.CompareAndSwap(false, true) {
			f(now)
			close(done)
		}
	})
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
func (e *Endpoint) Post(f func(now units.Instant)) bool {
	return !e.inbox.leaving.Load() && e.inbox.offer(func(now units.Instant) {
		if !e.inbox.leaving.Load() {
			f(now)
		}
	})
}
