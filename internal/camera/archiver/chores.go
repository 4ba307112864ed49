package archiver

import (
	"context"
	"sync/atomic"
	"time"
)

// Work piles up while a store or a disk is away, for every camera at once. So a fleet has one bounded pool for each job,
// and its cameras take turns there. An agent has one camera, and only repeats the same steps.

const (
	// mostUploads is high since one may go no faster than scavenge.Fastest. Each holds a few buffers, and no piece.
	mostUploads = 64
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
	schedule int // of each camera's. Chores that have the same never run for one camera at once
	atOnce   func() int
	every    time.Duration // the cameras are gone through
	do       func(*Archiver, context.Context) time.Duration
	// urgent reports with no I/O whether a resting camera has work. Otherwise that has a step only now and then.
	urgent func(*Archiver) bool
	// only, if set, reports whether a camera has this chore at all.
	only func(*Archiver) bool
}

const (
	forLooking = iota
	forTending
	forUploading
	forExpiring
	forTelling
	forJudging
	schedules
)

// schedule is one camera's.
type schedule struct {
	busy       atomic.Bool // the rest belongs to whoever has set it
	last, next time.Time
}

func (f *Fleet) startChores(ctx context.Context) {
	always := func(n int) func() int { return func() int { return n } }
	requests := always(requestsAtOnce)
	chores := []chore{
		{forLooking, always(pollsAtOnce), flushEvery, (*Archiver).look, (*Archiver).mayNeedLook, nil},
		{forTending, always(pollsAtOnce), often, (*Archiver).tend, func(a *Archiver) bool { return a.disk.needsStock() }, nil},
	}
	if f.config.Store != nil {
		sends := func(a *Archiver) bool { return a.uploader.answers.Load() && a.uploader.next() != nil }
		chores = append(chores,
			chore{forUploading, f.pacer.uploadsAtOnce, often, (*Archiver).upload, sends, sends},
			chore{forUploading, requests, often, (*Archiver).review, func(a *Archiver) bool { return a.uploader.needsReview() }, func(a *Archiver) bool { return !sends(a) }},
			chore{forExpiring, requests, time.Second, (*Archiver).expire, func(a *Archiver) bool { return len(a.uploader.old) > 0 }, nil},
			chore{forTelling, requests, time.Second, (*Archiver).keepStoreTold, func(a *Archiver) bool { return a.moved.Load() }, nil},
			chore{forJudging, requests, time.Second, (*Archiver).keepStoreJudged, (*Archiver).hasRevokedKey, nil})
		go f.keepRoom(ctx)
	}
	for _, c := range chores {
		go f.keepDoing(ctx, c)
	}
}

// awakeFirst returns the cameras. Those that rest are in another order each time.
func (f *Fleet) awakeFirst() []*Archiver {
	all, awake := f.all(), 0
	for i, a := range all {
		if a.awake.Load() {
			all[i], all[awake] = all[awake], a
			awake++
		}
	}
	return all
}

// keepDoing gives each camera that is due a turn.
func (f *Fleet) keepDoing(ctx context.Context, c chore) {
	restFor := 10 * time.Second
	if f.config.Keep > 0 {
		restFor = min(restFor, f.config.expireEvery())
	}
	var running atomic.Int32
	ended := make(chan struct{}, 1)
	for wait := time.Duration(0); sleep(ctx, wait); wait = c.every {
		began := time.Now()
		now, restingHadTurn := began, false
		for _, a := range f.awakeFirst() {
			for int(running.Load()) >= c.atOnce() {
				select {
				case <-ended:
				case <-time.After(time.Second):
				case <-ctx.Done():
					return
				}
				now = time.Now()
			}
			if now.Sub(began) > time.Second && !a.awake.Load() && restingHadTurn {
				break // so that a camera which is flying does not wait for thousands that have gone
			}
			s := &a.schedules[c.schedule]
			if s.busy.Swap(true) {
				continue
			}
			due := !now.Before(s.next) && (a.awake.Load() || now.Sub(s.last) >= restFor || c.urgent(a))
			if !due || a.life.Err() != nil || c.only != nil && !c.only(a) {
				s.busy.Store(false)
				continue
			}
			running.Add(1)
			restingHadTurn = restingHadTurn || !a.awake.Load()
			go func() {
				s.last = time.Now()
				wait := c.do(a, a.life)
				s.next = time.Now().Add(wait)
				s.busy.Store(false)
				running.Add(-1)
				select {
				case ended <- struct{}{}:
				default:
				}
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

// review has a pool of its own, since nothing can be deleted until the store has been asked, and uploads may take minutes.
func (a *Archiver) review(ctx context.Context) time.Duration {
	return a.turnAt(ctx, func(ctx context.Context) time.Duration {
		return max(ms, a.uploader.outcome(ctx, false, a.uploader.prepare(ctx)))
	})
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
	go keepProofreading(ctx, a.ownAllowance, func() []*Archiver { return []*Archiver{a} })
	a.disk.tend(ctx)
}
