package durable

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"
)

// hungAfter is how long a load or a save may take before it counts as failing.
const hungAfter = 30 * time.Second

var errHung = errors.New("the disk does not answer")

// Copy is the copy, on a disk, of something in memory.
type Copy interface {
	// Load takes what it can, and returns an error if that is not all.
	Load() error
	// Save writes what has changed.
	Save() error
	// Unread is as for a File. Load is then called again.
	Unread() bool
}

// Keeper loads a Copy, and then keeps it saved. Nothing can interrupt a call to a disk that hangs,
// so it has a goroutine to itself, for which no caller waits beyond its context.
type Keeper struct {
	loaded   chan struct{}
	requests chan saveRequest
	failing  atomic.Bool
	stopped  atomic.Bool
}

type saveRequest struct {
	last bool
	done chan error
}

// Keep starts a Keeper that saves at an interval. Stop must follow.
func Keep(c Copy, interval time.Duration, log *slog.Logger) *Keeper {
	k := &Keeper{loaded: make(chan struct{}), requests: make(chan saveRequest)}
	go func() {
		told := false
		load := func() {
			if err := k.watch(c.Load); err != nil && !told {
				log.Error("carrying on with as much of a saved file as could be read", "error", err)
			}
		}
		load()
		k.failing.Store(c.Unread())
		close(k.loaded)
		for tick := time.Tick(interval); ; {
			request := saveRequest{done: make(chan error, 1)}
			select {
			case <-tick:
			case request = <-k.requests:
			}
			if k.stopped.Load() { // Stop gave up waiting, so the file may be another process's
				return
			}
			err := k.watch(func() error {
				if c.Unread() {
					load()
				}
				return c.Save()
			})
			if err != nil && !told {
				log.Error("cannot save; a restart would lose what is only in memory", "error", err)
			}
			told = err != nil
			k.failing.Store(told)
			if request.done <- err; request.last {
				return
			}
		}
	}()
	return k
}

func (k *Keeper) watch(call func() error) error {
	defer time.AfterFunc(hungAfter, func() { k.failing.Store(true) }).Stop()
	return call()
}

// AwaitLoad returns once the Copy has been loaded, or ctx ends.
func (k *Keeper) AwaitLoad(ctx context.Context) {
	select {
	case <-k.loaded:
	case <-ctx.Done():
	}
}

// Failing reports whether the last save failed, or the disk hangs.
func (k *Keeper) Failing() bool { return k.failing.Load() }

// Flush saves now.
func (k *Keeper) Flush(ctx context.Context) error { return k.save(ctx, false) }

// Stop saves for the last time.
func (k *Keeper) Stop(ctx context.Context) error {
	defer k.stopped.Store(true)
	return k.save(ctx, true)
}

func (k *Keeper) save(ctx context.Context, last bool) error {
	request := saveRequest{last, make(chan error, 1)}
	for requests := k.requests; ; requests = nil {
		select {
		case requests <- request:
		case err := <-request.done:
			return err
		case <-ctx.Done():
			return errHung
		}
	}
}
