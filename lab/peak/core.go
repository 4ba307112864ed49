//go:build linux

package main

import (
	"context"
	"math"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// core is one that a relay has to itself, and that can be made slower. A few hundred clients then
// load the relay as thousands would, and this machine has enough left to play them.
type core struct {
	taken atomic.Uint64 // the share of it that is taken away, as a float64's bits
	spent atomic.Int64  // the time that has been
}

// slowCore takes part of a core, in slices of under a millisecond at real-time priority, until ctx ends.
func slowCore(ctx context.Context, number int) (*core, error) {
	c, began := new(core), make(chan error)
	go func() {
		runtime.LockOSThread() // for good, so that no other goroutine gets its priority
		var only unix.CPUSet
		only.Set(number)
		err := unix.SchedSetaffinity(0, &only)
		if err == nil {
			err = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_FIFO, Priority: 1}, 0)
		}
		if began <- err; err == nil {
			c.take(ctx)
		}
	}()
	return c, <-began
}

func (c *core) take(ctx context.Context) {
	for ctx.Err() == nil {
		began, spent, share := time.Now(), threadTime(), 1-c.left()
		rest := time.Duration((1 - share) * float64(600*time.Microsecond+rand.N(400*time.Microsecond)))
		if share == 0 {
			rest = 20 * time.Millisecond
		}
		nap := unix.NsecToTimespec(int64(rest))
		_ = unix.Nanosleep(&nap, nil) // a signal only makes it shorter
		owed := (share*float64(time.Since(began)) - float64(threadTime()-spent)) / (1 - share)
		for until := time.Now().Add(min(time.Duration(owed), 4*time.Millisecond)); time.Now().Before(until); {
		}
		c.spent.Store(int64(threadTime()))
	}
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // which every Linux has
	return time.Duration(t.Nano())
}

// leave sets the share of the core that the relay may have.
func (c *core) leave(share float64) { c.taken.Store(math.Float64bits(1 - min(max(share, 0.1), 1))) }

func (c *core) left() float64 { return 1 - math.Float64frombits(c.taken.Load()) }
