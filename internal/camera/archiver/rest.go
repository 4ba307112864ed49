package archiver

import (
	"context"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// A gateway may have the folders of thousands of cameras that have gone. So a fleet's camera with nothing to write rests:
// it has no goroutine, no open file and no lock. Its next unit wakes it, and meanwhile the fleet's chores look after it.

// wake needs the lock.
func (a *Archiver) wake() {
	if !a.awake.Swap(true) {
		go a.run(a.life)
	}
}

// rest reports whether it has gone to rest. If so, the caller is no longer its writer.
func (a *Archiver) rest() bool {
	if a.fleet == nil || len(a.counts.waiting) > 0 || !a.cutters.idle() || !a.hasNoVideo() || !a.disk.putAway() {
		return false
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.queued > 0 || !isOpen(a.closing) {
		return false
	}
	if a.live = nil; a.ended != nil && a.recovered { // so nothing more is needed of its last call
		l := a.cutters.newest()
		l.interrupt(archive.Source)
		l.reader, l.finished, a.counts.gone = nil, nil, nil
	}
	a.awake.Store(false)
	return true
}

func (a *Archiver) hasNoVideo() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.queued == 0 && !isOpen(a.ended)
}

func (ls *lanes) idle() bool {
	return len(ls.all) <= 1 && !slices.ContainsFunc(ls.all, func(l *lane) bool { return l.open != nil || len(l.doubted) > 0 || len(l.out) > 0 })
}

// putAway closes all that it has open, unless it has something left to do. The next claim opens that again.
func (d *disk) putAway() bool {
	if len(d.unsaved) > 0 || len(d.unsynced) > 0 || d.place.mayBeCovered() {
		return false
	}
	if d.holdsLock() {
		d.laidDown, _ = d.lock.Stat() // without it, the folder is taken for another
	}
	d.letGo()
	return true
}

// needsLook reports whether a resting camera's folder has something to be done. It does no I/O.
func (a *Archiver) needsLook() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.awake.Load() {
		return false
	}
	due := a.lookedAt.IsZero() || a.disk.guest.Load() || time.Since(a.lookedAt) > time.Minute
	heard := a.fleet.heard.Load()
	if heard == nil {
		return due
	}
	for _, note := range a.notes {
		if e, revoked := heard.Find(revocation.StreamKey, note.id); revoked {
			due = due || note.swept != e.At || a.vetted != a.disk.stockings.Load()
		} else {
			note.heardGood(heard.at)
		}
	}
	return due
}

// look does once for a resting camera what a writer does in each round.
func (a *Archiver) look(ctx context.Context) (wait time.Duration) {
	if !a.needsLook() || a.awake.Swap(true) {
		return 0
	}
	a.lookedAt, a.vetted = time.Now(), a.disk.stockings.Load()
	if err := a.prepare(); err != nil {
		a.fleet.complain.Do(func() { a.Log.Error("a camera's folder cannot be written", "why", err) })
		a.readForStore()
		a.lookedAt, wait = time.Time{}, seldom
	} else {
		a.disk.rescueStranded()
		a.carryNotes()
	}
	if a.recovered {
		a.vet(&a.cutters)
	}
	if !a.rest() {
		go a.run(ctx)
	}
	return wait
}
