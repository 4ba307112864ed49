package archiver

import (
	"context"
	"path/filepath"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// A gateway may have the folders of thousands of cameras that have gone. So a fleet's camera with nothing to write rests:
// it has no goroutine and no lock, and only a few have an open folder. Its next unit wakes it, and meanwhile the fleet's chores look after it.

// A disk may yet be mounted over one camera's folder, which can then be emptied only if it was kept open. So many resting cameras keep theirs,
// and fewer of those that this run has not written.
const mostPlaces, mostUnwrittenPlaces = 512, 128

// wake needs the lock.
func (a *Archiver) wake() {
	if !a.awake.Swap(true) {
		go a.run(a.life)
	}
}

// rest reports whether it has gone to rest. If so, the caller is no longer its writer.
func (a *Archiver) rest() bool {
	if a.fleet == nil || len(a.counts.waiting) > 0 || !a.cutters.idle() || !a.hasNoVideo() || !a.putAway() {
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

// putAway lets go of the disk, unless it has something left to do there. The next claim takes that again.
func (a *Archiver) putAway() bool {
	d := a.disk
	if len(d.unsaved) > 0 || len(d.unsynced) > 0 || d.place.mayBeCovered() {
		return false
	}
	if d.holdsLock() {
		d.laidDown, _ = d.lock.Stat() // without it, the folder is taken for another
	}
	d.lock.Close()
	most := int32(mostUnwrittenPlaces)
	if a.recovered && a.cutters.latest != nil {
		most = mostPlaces
	}
	a.releasePlace()
	if d.place.isAt(filepath.Join(d.Dir, d.Camera)) && a.fleet.places.Load() < most {
		a.fleet.places.Add(1)
		a.keepsPlace.Store(true)
	} else {
		d.letGo()
	}
	return true
}

func (a *Archiver) releasePlace() {
	if a.keepsPlace.Swap(false) {
		a.fleet.places.Add(-1)
	}
}

// mayNeedLook is needsLook, and also asks now and then for a glance at a folder that is kept open.
func (a *Archiver) mayNeedLook() bool {
	return a.needsLook() || a.keepsPlace.Load() && time.Since(a.schedules[forLooking].last) > 2*time.Second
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
	due := a.needsLook()
	if !due && !a.keepsPlace.Load() || a.awake.Swap(true) {
		return 0
	}
	defer func() {
		if !a.rest() {
			go a.run(ctx)
		}
	}()
	if !due { // if its folder has been covered it cannot rest, and its writer empties that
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
	return wait
}
