package archiver

import (
	"context"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// writer is what an Archiver keeps from one round of writing to the next. It belongs to whoever has made that awake.
type writer struct {
	cutters   lanes
	counts    recount
	recovered bool
}

// batch is the oldest of the queued units, up to about a piece of them.
type batch struct {
	units []unit
	size  int
	// now is when it was taken. If more units wait, it is when its last came, since those would not have been there yet.
	now  time.Duration
	more bool
}

// run writes what is queued, until Close, or until a fleet's camera can rest.
func (a *Archiver) run(ctx context.Context) {
	if !a.write(ctx) {
		a.finish()
	}
}

func (a *Archiver) finish() {
	a.releasePlace()
	a.disk.close()
	close(a.written)
}

func (a *Archiver) write(ctx context.Context) (rests bool) {
	if a.meanwhile = a.readForStore; !a.persist(ctx, a.prepare) {
		return false
	}
	a.meanwhile = func() { a.vet(&a.cutters) }
	for tick := time.Tick(flushEvery); ; {
		closing := false
		select {
		case <-tick:
		case <-a.closing:
			closing = true
		}
		for more := true; more; {
			b := a.takeBatch()
			if more = b.more; !a.writeBatch(ctx, b, closing && !more) {
				return false
			}
		}
		if closing {
			return false
		} else if a.rest() {
			return true
		}
	}
}

// prepare claims the folder. The first time, it also finishes what earlier runs have left there.
func (a *Archiver) prepare() error {
	if a.notes == nil {
		a.recallKeys()
	}
	if err := a.disk.claim(); err != nil || a.recovered {
		return err
	}
	defer a.tended.Store(true) // even if recovery fails, since that may need the room which deleting makes
	last, err := a.disk.recover()
	if err != nil {
		return err
	}
	a.cutters = lanes{all: []*lane{{cutter: cutter{last: last, cause: archive.Restart, roaming: a.fleet != nil, check: a.check}}}}
	a.readNotes() // its disk may have come only now
	a.onDisk, a.recovered = a.disk.claims, true
	return nil
}

func (a *Archiver) takeBatch() (b batch) {
	a.mu.Lock()
	defer a.mu.Unlock()
	n := 0
	for ; n < len(a.queue) && b.size < pieceBytes; n++ {
		b.size += a.queue[n].size()
	}
	b.units, b.more, b.now = slices.Clone(a.queue[:n]), n < len(a.queue), time.Since(a.began)
	clear(a.queue[:n])
	a.queue, a.located = a.queue[n:], max(0, a.located-n)
	for i := n - 1; i >= 0 && time.Since(a.vouchedAt) < flushEvery && b.now-b.units[i].queuedAt < flushEvery; i-- {
		b.units[i].decoding = true
	}
	if b.more {
		b.now = b.units[n-1].queuedAt
	} else {
		a.queue = nil
		a.cutters.noteEnds()
	}
	return b
}

// writeBatch returns false if ctx has ended.
func (a *Archiver) writeBatch(ctx context.Context, b batch, last bool) bool {
	// Frames are copied several times as they are encoded, so a fleet's backlogs take turns at that.
	var encoding turns
	if b.size > pieceBytes/8 {
		encoding = a.backlogs
	}
	units := a.counts.pass(b.units, b.now, last)
	clear(b.units)
	for i, u := range units {
		c := a.cutters.of(u)
		if !a.noteKey(ctx, c, u.streamKey) {
			return false
		}
		encoding.take(func() {
			if err := c.survive(u, c.add); err != nil {
				a.complain.Do(func() { a.Log.Error("a frame is not recorded", "why", err) })
			}
		})
		units[i] = unit{}
	}
	a.vet(&a.cutters)
	encoding.take(func() { a.disk.take(a.cutters.flush(b.now, last)) })
	if !a.persist(ctx, a.disk.save) || last && !a.persist(ctx, a.disk.save) { // the second syncs the last name
		return false
	}
	a.carryNotes()
	if err := a.heedLateVerdicts(); err != nil {
		a.complain.Do(func() { a.Log.Error("a malformed picture cannot be listed", "why", err) })
	}

	a.mu.Lock()
	defer a.mu.Unlock()
	if lost := a.cutters.lost(last); lost > a.unkept {
		a.unkept = lost
		a.fleet.noteLoss()
		a.complain.Do(func() { a.Log.Error("frames are not being recorded", "because", errUnkept, "frames", lost) })
	}
	a.queued, a.holding = a.queued-b.size, len(a.counts.waiting) > a.counts.early || a.cutters.holdFrames()
	a.unsavedAt = a.began.Add(b.now)
	a.inAll.Add(-int64(b.size))
	return true
}

// persist repeats a step until it works, or ctx ends.
func (a *Archiver) persist(ctx context.Context, step func() error) bool {
	for complained := false; ; {
		err := step()
		if err == nil {
			if complained {
				a.Log.Info("the recording is being written again")
			}
			return true
		}
		a.complain.Do(func() {
			complained = true
			a.Log.Error("the recording cannot be written, and waits in memory; the live picture goes on", "why", err)
		})
		if a.meanwhile != nil {
			a.meanwhile()
		}
		if !sleep(ctx, flushEvery) {
			return false
		}
	}
}
