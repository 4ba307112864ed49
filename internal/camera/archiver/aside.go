package archiver

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"math"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// A gateway that cannot ask a relay records whoever has a genuine key. So each key's pieces have a Recorder of their own, and a
// note on the disk says whose they are. If the key proves to have been revoked, those made since then leave the recording.
// Each piece's name has its key too, so that relays need not wait for that.

// In a camera's directory, beside its recording.
const notesFolder, asideFolder = "keys", "revoked"

// sweptSuffix ends the name of an empty file in asideFolder, which says that the store has been searched for a Recorder's pieces.
const sweptSuffix = ".swept"

// heardList is a relay's word on which keys are revoked.
type heardList struct {
	*revocation.List
	at time.Time // when one that could lack nothing was last heard
}

// keyNote is the key that a Recorder's pieces came by.
type keyNote struct {
	id     string
	usedAt time.Time
	swept  int64 // the date of the revocation for which it was put in unswept
	// searchedBefore says that an earlier run marked all that the store had of it.
	searchedBefore bool

	mu     sync.Mutex // for the storeJudge
	goodAt time.Time  // when it was last heard not to be revoked
}

func (n *keyNote) heardGood(at time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.After(n.goodAt) {
		n.goodAt = at
	}
}

func (n *keyNote) lastGood() time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.goodAt
}

func (n *keyNote) badFrom(revokedAt int64) time.Time {
	return archive.BadFrom(revokedAt, n.lastGood())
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
	judge   storeJudge
	// These are keepStoreTold's.
	toldAt   time.Time
	tellWait time.Duration
}

func (v *vetting) addNote(recorder string, note *keyNote) {
	v.notes[recorder] = note
	v.judge.notes.Store(recorder, note)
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
func (f *Fleet) ConnectByKey(name, id string, publisher func() *client.Publisher) (Recorder, error) {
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
func (a *Archiver) recallKeys() {
	a.notes = map[string]*keyNote{}
	a.readNotes()
	a.moved.Store(true)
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
			searches, _ := fs.Glob(os.DirFS(a.beside(asideFolder, "")), file.Name()+"-*"+sweptSuffix)
			a.addNote(file.Name(), &keyNote{id: id, goodAt: goodAt, usedAt: time.Now(), searchedBefore: len(searches) > 0})
			a.disk.outdated.Store(true)
		}
	}
}

// noteKey gives the cutter a new Recorder, unless its own is that key's. It returns false if ctx has ended.
func (a *Archiver) noteKey(ctx context.Context, c *cutter, id string) bool {
	if note := a.notes[c.last.Recorder]; id == "" || note != nil && note.id == id {
		c.note = note
		return true
	}
	c.finish()
	c.closed, c.last.Recorder = nil, archive.NewRecorder()
	c.note = &keyNote{id: id, usedAt: time.Now()}
	a.addNote(c.last.Recorder, c.note)
	return a.persist(ctx, func() error { return a.writeNote(c.last.Recorder, false) })
}

// writeNote saves one. Each later run judges a revoked key again, and must spare the same.
func (a *Archiver) writeNote(recorder string, revoked bool) error {
	text := a.notes[recorder].id
	if revoked {
		text += " " + a.notes[recorder].lastGood().UTC().Format(time.RFC3339Nano)
	}
	return a.disk.withReserve(func() error { return a.disk.writeWhole(a.beside(notesFolder, recorder), []byte(text)) })
}

// carryNotes gives them to a disk that has replaced the last.
func (a *Archiver) carryNotes() {
	if a.onDisk == a.disk.claims {
		return
	}
	for recorder, note := range a.notes {
		if _, err := os.Stat(a.beside(notesFolder, recorder)); err == nil {
			continue
		}
		if err := a.writeNote(recorder, note.swept != 0); err != nil {
			a.complain.Do(func() { a.Log.Error("the disk has no note of which key its video came by", "why", err) })
			return
		}
	}
	a.onDisk = a.disk.claims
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
	heard, shared := a.fleet.heard.Load(), a.disk.siblingMayWrite()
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
		if shared { // the note may be of a sibling's pieces
			note.usedAt = time.Now()
		}
		if !revoked {
			note.heardGood(heard.at)
		} else if note.swept == e.At && time.Since(note.usedAt) > settled && !review {
			continue
		} else if err := a.setAside(recorder, note.badFrom(e.At)); err != nil {
			a.complain.Do(func() { a.Log.Error("a revoked key's video cannot be set aside", "key", note.id, "why", err) })
			continue
		}
		if revoked && note.swept != e.At { // some may have been deleted from the disk
			if a.writeNote(recorder, true) != nil {
				continue
			}
			note.swept = e.At
			a.unswept.Store(recorder, note.badFrom(e.At))
			a.moved.Store(true)
		}
		if !revoked && heard.at.Sub(note.usedAt) > settled && !a.disk.outdated.Load() {
			os.Remove(a.beside(notesFolder, recorder)) // if it stays, the next run judges it again
			delete(a.notes, recorder)
			a.judge.notes.Delete(recorder)
		}
	}
}

// readForStore gives the storeJudge what it needs of a disk that can only be read.
func (a *Archiver) readForStore() {
	if a.fleet == nil {
		return
	}
	if time.Since(a.readAt) > time.Minute {
		a.polls.try(a.readNotes)
	}
	if len(a.notes) > 0 && !a.disk.everStocked.Load() {
		a.disk.takeStock()
	}
}

// setAside moves what a Recorder made from some time on.
func (a *Archiver) setAside(recorder string, from time.Time) (failed error) {
	all, _ := a.disk.lists()
	taken := a.takenUp(recorder)
	for _, p := range slices.Concat(all, a.markedAround(from)) {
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
	cut, err := archive.CutAt(p, from, read)
	if len(cut.Marks) == 0 {
		return false, err
	}
	a.marking.Lock()
	defer a.marking.Unlock()
	if len(cut.Data) > 0 {
		if err := a.disk.writeWhole(a.disk.path(cut.Head.Key()), cut.Data); err != nil {
			if a.Store == nil { // relays then list this directory. The piece stays, so its head is made once there is room
				a.writeMark(p)
			}
			return false, err
		}
		a.disk.outdated.Store(true)
	}
	for _, marked := range cut.Marks {
		if err := a.writeMark(marked); err != nil {
			return false, err
		}
	}
	return true, a.disk.makeDir(a.beside(asideFolder, ""))
}

// writeMark makes an empty file, which a full disk can still take.
func (a *Archiver) writeMark(p archive.Piece) error {
	return a.disk.writeWhole(a.disk.path(p.AsideKey()), nil)
}

// markedAround returns the pieces that may have been open at some time, and have a mark but have not been moved.
// No list of the disk has them, so after a restart their heads would otherwise never be made.
func (a *Archiver) markedAround(at time.Time) (pieces []*kept) {
	hourOf := func(t time.Time) string { return path.Dir(archive.Piece{Start: t}.Key()) }
	for _, hour := range slices.Compact([]string{hourOf(at.Add(-archive.MaxPieceLength)), hourOf(at)}) {
		files, _ := os.ReadDir(a.disk.path(hour)) // there may be none
		for _, file := range files {
			p, isPiece := archive.ParseKey(path.Join(hour, file.Name()))
			if !isPiece || !p.Start.Before(at) || !p.Overruns(at) {
				continue
			}
			if _, err := os.Stat(a.disk.path(p.AsideKey())); err == nil {
				pieces = append(pieces, &kept{Piece: p})
			}
		}
	}
	return pieces
}
