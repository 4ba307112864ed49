package archiver

import (
	"context"
	"sync/atomic"
	"time"
)

// Work piles up while a store or a disk is away, for every camera at once. So a fleet has one bounded pool for each job,
// and its cameras take turns there. An agent has one camera, and only repeats the same steps.

const (
	// uploadsAtOnce is high since one may go no faster than scavenge.Fastest. Each holds a few buffers, and no piece.
	uploadsAtOnce = 64
	// wholesAtOnce is for what needs whole pieces in memory: backlogs for the disk, and copies that are damaged.
	wholesAtOnce = 4
	// requestsAtOnce is for each of the other jobs that ask the store.
	requestsAtOnce = 16
)

// step does a little of a job, and returns how long the next is to wait.
type step func(context.Context) time.Duration

func repeat(ctx context.Context, do step) {
	for wait := time.Duration(0); sleep(ctx, wait); {
		wait = do(ctx)
	}
}

// chore is a job that each of a fleet's cameras needs.
type chore struct {
	atOnce int
	every  time.Duration // the cameras are gone through
	do     func(*Archiver, context.Context) time.Duration
	// urgent reports with no I/O whether a resting camera has work. Otherwise that has a step only now and then.
	urgent func(*Archiver) bool
}

const mostChores = 6

// schedule is one camera's, for one chore.
type schedule struct {
	busy       atomic.Bool // the rest belongs to its step while it is
	last, next time.Time
}

func (f *Fleet) startChores(ctx context.Context) {
	chores := []chore{
		{pollsAtOnce, flushEvery, (*Archiver).look, (*Archiver).needsLook},
		{2 * pollsAtOnce, often, (*Archiver).tend, func(a *Archiver) bool { return a.disk.needsStock() }},
	}
	if f.config.Store != nil {
		chores = append(chores,
			chore{uploadsAtOnce, often, (*Archiver).upload, func(a *Archiver) bool { return a.uploader.hasWork() }},
			chore{requestsAtOnce, time.Second, (*Archiver).expire, func(a *Archiver) bool { return len(a.uploader.old) > 0 }},
			chore{requestsAtOnce, time.Second, (*Archiver).keepStoreTold, func(a *Archiver) bool { return a.moved.Load() }},
			chore{requestsAtOnce, time.Second, (*Archiver).keepStoreJudged, (*Archiver).hasRevokedKey})
		go f.keepRoom(ctx)
	}
	for n, c := range chores {
		go f.keepDoing(ctx, n, c)
	}
}

// keepDoing gives each camera that is due a turn at the nth chore.
func (f *Fleet) keepDoing(ctx context.Context, n int, c chore) {
	restFor := 10 * time.Second
	if f.config.Keep > 0 {
		restFor = min(restFor, f.config.expireEvery())
	}
	pool := make(chan struct{}, c.atOnce)
	for wait := time.Duration(0); sleep(ctx, wait); wait = c.every {
		now := time.Now()
		for _, a := range f.all() {
			s := &a.schedules[n]
			if s.busy.Load() || a.life.Err() != nil || now.Before(s.next) || !a.awake.Load() && now.Sub(s.last) < restFor && !c.urgent(a) {
				continue
			}
			select {
			case pool <- struct{}{}:
			case <-ctx.Done():
				return
			}
			s.busy.Store(true)
			go func() {
				defer func() { <-pool }()
				defer s.busy.Store(false)
				s.last = time.Now()
				wait := c.do(a, a.life)
				s.next = time.Now().Add(wait)
			}()
		}
	}
}

// ownsFolder reports whether it is for this process to upload and delete the camera's pieces.
func (a *Archiver) ownsFolder() bool { return a.tended.Load() && !a.disk.guest.Load() }

// tend keeps the inventory up to date. A guest needs that to judge stream keys.
func (a *Archiver) tend(context.Context) time.Duration {
	switch {
	case a.ownsFolder():
		a.walks.take(a.disk.tendOnce)
		return time.Second
	case a.tended.Load() && a.disk.needsStock():
		a.walks.take(a.disk.takeStock)
	}
	return often
}

func (a *Archiver) upload(ctx context.Context) time.Duration {
	return a.turnAt(ctx, a.uploader.sendStep)
}

func (a *Archiver) expire(ctx context.Context) time.Duration {
	return a.turnAt(ctx, a.uploader.clearStep)
}

// turnAt repeats one of the uploader's steps for about a second. One that is to wait keeps
// its place for a moment, so that a store which is away is not asked for thousands of cameras in a rush.
func (a *Archiver) turnAt(ctx context.Context, do step) (wait time.Duration) {
	for began := time.Now(); a.ownsFolder() && wait == 0 && time.Since(began) < time.Second && ctx.Err() == nil; {
		wait = do(ctx)
	}
	if a.uploader.failing.Load() {
		sleep(ctx, often)
	}
	return wait
}

// tendAlone is an agent's chores.
func (a *Archiver) tendAlone(ctx context.Context) {
	for !a.ownsFolder() {
		if !sleep(ctx, 10*ms) {
			return
		}
	}
	if a.uploader != nil {
		go a.uploader.run(ctx)
	}
	a.disk.tend(ctx)
}
