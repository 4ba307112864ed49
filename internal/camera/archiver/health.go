package archiver

import (
	"context"
	"time"
)

// Health is how a fleet's recording is doing.
type Health struct {
	// Unsaved is for how long some video has waited in memory for the disk.
	Unsaved time.Duration
	Uploads bool // to a store
	// Unsent is how much video, of the camera that has most, is on the disk and not in the store.
	Unsent time.Duration
	// LostAt is when a frame that came was last not recorded, or zero.
	LostAt time.Time
	// Free is the part of the disk that is, or 1 until that is known.
	Free float64
}

// Health does not wait for the disk.
func (f *Fleet) Health() Health {
	h, now := Health{Free: 1, Uploads: f.config.Store != nil}, time.Now()
	if at := f.lostAt.Load(); at != nil {
		h.LostAt = *at
	}
	if free := f.freeRatio.Load(); free != nil {
		h.Free = *free
	}
	for _, a := range f.all() {
		h.Unsaved = max(h.Unsaved, a.unsavedFor(now))
		if a.uploader != nil && !a.disk.guest.Load() {
			h.Unsent = max(h.Unsent, a.uploader.backlog())
		}
	}
	return h
}

func (a *Archiver) unsavedFor(now time.Time) time.Duration {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.queued == 0 && !a.holding {
		return 0
	}
	return max(now.Sub(a.unsavedAt), 1)
}

// noteLoss does nothing for an agent, which has no fleet.
func (f *Fleet) noteLoss() {
	if f != nil {
		f.lostAt.Store(new(time.Now()))
	}
}

func (f *Fleet) watchSpace(ctx context.Context) {
	for wait := time.Duration(0); sleep(ctx, wait); wait = 5 * time.Second {
		if free, size := space(f.config.Dir); size > 0 {
			f.freeRatio.Store(new(float64(free) / float64(size)))
		}
	}
}
