package archiver

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// A gateway that cannot ask a relay records whoever has a genuine key. So each key's pieces have a Recorder of their own, and a
// note on the disk says whose they are. If the key proves to have been revoked, those made since then leave the recording.

// In a camera's directory, beside its recording.
const notesFolder, asideFolder = "keys", "revoked"

// heardList is a relay's word on which keys are revoked.
type heardList struct {
	*revocation.List
	at time.Time // when one that could lack nothing was last heard
}

// keyNote is the key that a Recorder's pieces came by.
type keyNote struct {
	id     string
	goodAt time.Time // when it was last heard not to be revoked
	usedAt time.Time
	swept  int64 // the date of the revocation for which it was put in unswept
	early  int64 // the same, before the disk had taken its marks
}

// vetting is an Archiver's notes. Only those belong to run.
type vetting struct {
	notes  map[string]*keyNote // by Recorder
	readAt time.Time
	onDisk int         // the claim of the disk that has all the notes
	moved  atomic.Bool // the store may not know of all that is set aside
	// unswept has the Recorders of revoked keys whose pieces have yet to be looked for in the store, and from when.
	unswept sync.Map
	marking sync.Mutex // held while marks are written
}

// Heard takes the revocations, each time that a relay confirms them. Only a whole list shows that a key is still good. Calls must not overlap.
func (f *Fleet) Heard(list *revocation.List, whole bool) {
	heard := heardList{List: list}
	if whole {
		heard.at = time.Now()
	} else if last := f.heard.Load(); last != nil {
		heard.at = last.at
	}
	f.heard.Store(&heard)
}

// ConnectByKey is Connect for a pilot whose stream key has that ID.
func (f *Fleet) ConnectByKey(name, id string, publisher func() *client.Publisher) (camera.Observer, error) {
	observer, err := f.Connect(name, publisher)
	if c, ok := observer.(connection); ok {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.keys == nil {
			c.keys = map[int]string{}
		}
		const mostWaiting = 64 // connections that have brought no video yet
		maps.DeleteFunc(c.keys, func(n int, _ string) bool { return n != c.connection && n < c.number-mostWaiting })
		c.keys[c.number] = id
	}
	return observer, err
}

func (a *Archiver) beside(folder, name string) string {
	return filepath.Join(a.Dir, a.Camera, folder, filepath.FromSlash(name))
}

// recallKeys reads the notes of earlier runs.
func (a *Archiver) recallKeys(ctx context.Context) {
	a.notes = map[string]*keyNote{}
	a.readNotes()
	if a.moved.Store(true); a.Store != nil && a.fleet != nil {
		go a.keepStoreTold(ctx)
	}
}

// readNotes adds those that it lacks, which a restored backup may have brought.
func (a *Archiver) readNotes() {
	a.readAt = time.Now()
	files, _ := os.ReadDir(a.beside(notesFolder, "")) // there may be none
	for _, file := range files {
		if a.notes[file.Name()] != nil {
			continue
		}
		if text, err := os.ReadFile(a.beside(notesFolder, file.Name())); err == nil {
			id, rest, _ := strings.Cut(string(text), " ")
			goodAt, _ := time.Parse(time.RFC3339Nano, rest) // only a revoked key's has it
			a.notes[file.Name()] = &keyNote{id: id, goodAt: goodAt, usedAt: time.Now()}
			a.disk.outdated.Store(true)
		}
	}
}

// noteKey gives the cutter a new Recorder, unless its own is that key's. It returns false if ctx has ended.
func (a *Archiver) noteKey(ctx context.Context, c *cutter, id string) bool {
	if note := a.notes[c.last.Recorder]; id == "" || note != nil && note.id == id {
		return true
	}
	c.finish()
	c.closed, c.last.Recorder = nil, archive.NewRecorder()
	a.notes[c.last.Recorder] = &keyNote{id: id, usedAt: time.Now()}
	return a.persist(ctx, func() error { return a.writeNote(c.last.Recorder, false) })
}

// writeNote saves one. Each later run judges a revoked key again, and must spare the same.
func (a *Archiver) writeNote(recorder string, revoked bool) error {
	text := a.notes[recorder].id
	if revoked {
		text += " " + a.notes[recorder].goodAt.UTC().Format(time.RFC3339Nano)
	}
	return a.disk.withReserve(func() error { return a.disk.writeWhole(a.beside(notesFolder, recorder), []byte(text)) })
}

// carryNotes gives them to a disk that has replaced the last.
func (a *Archiver) carryNotes() error {
	if a.onDisk == a.disk.claims {
		return nil
	}
	for recorder, note := range a.notes {
		if _, err := os.Stat(a.beside(notesFolder, recorder)); err == nil {
			continue
		}
		if err := a.writeNote(recorder, note.swept != 0); err != nil {
			return err
		}
	}
	a.onDisk = a.disk.claims
	return nil
}

// vet sets aside what came by keys that were revoked, and drops the notes of good keys once they are settled.
// A revoked key's is kept, and heeded each minute, since a restore may bring more of its pieces at any time.
func (a *Archiver) vet(cutters *lanes) {
	if a.fleet == nil || a.fleet.heard.Load() == nil || !a.disk.stocked.Load() {
		return
	}
	const settled = 3 * time.Minute // in which its last piece is finished, or is rescued from a backup
	review := time.Since(a.readAt) > time.Minute
	if review {
		a.polls.try(a.readNotes)
	}
	heard := a.fleet.heard.Load()
	for recorder, note := range a.notes {
		e, revoked := heard.Find(revocation.StreamKey, note.id)
		for _, c := range cutters.all {
			if recorder != c.last.Recorder {
				continue
			}
			if note.usedAt = time.Now(); revoked {
				c.finish()
			}
		}
		if !revoked {
			note.goodAt = heard.at
		} else if note.swept == e.At && time.Since(note.usedAt) > settled && !review {
			continue
		} else if err := a.setAside(recorder, time.Unix(e.At, 0), note.goodAt); err != nil {
			a.complain.Do(func() { a.Log.Error("a revoked key's video cannot be set aside", "key", note.id, "why", err) })
			a.sweep(recorder, e.At, &note.early)
			continue
		}
		if revoked && note.swept != e.At { // some may have been deleted from the disk
			if a.writeNote(recorder, true) != nil {
				a.sweep(recorder, e.At, &note.early)
				continue
			}
			a.sweep(recorder, e.At, &note.swept)
		}
		if !revoked && heard.at.Sub(note.usedAt) > settled && !a.disk.outdated.Load() {
			os.Remove(a.beside(notesFolder, recorder)) // if it stays, the next run judges it again
			delete(a.notes, recorder)
		}
	}
}

// vetStore is vet for a disk that can only be read.
func (a *Archiver) vetStore() {
	if a.fleet == nil || a.fleet.heard.Load() == nil {
		return
	}
	if time.Since(a.readAt) > time.Minute {
		a.polls.try(a.readNotes)
	}
	for recorder, note := range a.notes {
		if e, revoked := a.fleet.heard.Load().Find(revocation.StreamKey, note.id); revoked {
			if !a.disk.stocked.Load() { // for takenUp
				a.disk.takeStock()
			}
			a.sweep(recorder, e.At, &note.early)
		}
	}
}

// sweep has the store searched for what a Recorder made once its key was revoked, unless done has that date already.
func (a *Archiver) sweep(recorder string, revokedAt int64, done *int64) {
	if *done != revokedAt {
		*done = revokedAt
		a.unswept.Store(recorder, slices.MaxFunc([]time.Time{time.Unix(revokedAt, 0), a.notes[recorder].goodAt}, time.Time.Compare))
		a.moved.Store(true)
	}
}

// setAside moves what a Recorder made once its key was revoked. Should the two clocks differ,
// it still leaves what was made while the key was known to be good.
func (a *Archiver) setAside(recorder string, revokedAt, goodAt time.Time) (failed error) {
	from := slices.MaxFunc([]time.Time{revokedAt, goodAt}, time.Time.Compare)
	all, _ := a.disk.lists()
	taken := a.takenUp(recorder)
	for _, p := range all {
		if p.Recorder != recorder || p.Number >= taken {
			continue
		}
		var marked bool
		if err := a.disk.withReserve(func() (err error) {
			marked, err = a.mark(p.Piece, from, func() ([]byte, error) { return os.ReadFile(a.disk.path(p.Key())) })
			return err
		}); !marked || err != nil {
			failed = cmp.Or(failed, err) // one that cannot be read holds up no other
			continue
		}
		to := a.beside(asideFolder, p.Key())
		if err := a.disk.move(a.disk.path(p.Key()), to); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		a.disk.forget(p)
		a.moved.Store(true)
		a.Log.Warn("video that came by a revoked key is set aside", "in", to)
	}
	return failed
}

// takenUp returns the number from which a Recorder's pieces on the disk may be of any key. The first version
// takes up the Recorder that it finds, after a rollback. No piece of ours at a gateway follows a restart.
func (a *Archiver) takenUp(recorder string) int {
	all, _ := a.disk.lists()
	taken := math.MaxInt
	for _, p := range all {
		if p.Recorder == recorder && p.Cause == archive.Restart {
			taken = min(taken, p.Number)
		}
	}
	return taken
}

// mark takes out of the recording what a piece has from some time on, and reports whether there was any.
// What came before stays, as a shorter piece. The marks keep the rest out, should a backup bring it back.
func (a *Archiver) mark(p archive.Piece, from time.Time, read func() ([]byte, error)) (bool, error) {
	// A revocation is dated in whole seconds, and a gateway that hears of it at once takes about as long again to hang up.
	const rounding, hangUp = time.Second, 2 * time.Second
	var head archive.Piece
	var data []byte
	if p.Start.Before(from) {
		if p.End().Sub(from) <= rounding+hangUp {
			return false, nil
		}
		whole, err := read()
		if errors.Is(err, fs.ErrNotExist) { // it has just been deleted, so the store has it
			return false, nil
		} else if err != nil {
			return false, err
		}
		head, data = archive.Head(whole, from.Add(rounding).Sub(p.Start))
		if head.Length >= p.Length || head.Length < from.Sub(p.Start) { // no good frame goes for the sake of that
			return false, nil
		}
	}
	a.marking.Lock()
	defer a.marking.Unlock()
	shortest := p
	if shortest.Length = 0; len(data) > 0 {
		if err := a.disk.writeWhole(a.disk.path(head.Key()), data); err != nil {
			return false, err
		}
		a.disk.outdated.Store(true)
		shortest.Length = head.Length + ms
	}
	for _, marked := range []archive.Piece{p, shortest} {
		if err := a.disk.writeWhole(a.disk.path(marked.AsideKey()), []byte(archive.AsideText)); err != nil {
			return false, err
		}
	}
	return true, a.disk.makeDir(a.beside(asideFolder, ""))
}
