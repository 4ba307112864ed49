package archiver

import (
	"cmp"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// kept is a finished piece on the disk.
type kept struct {
	archive.Piece
	made     time.Time // by the clock that is never set, so that no step of the other expires it
	modified time.Time // by the wall clock, as it was then

	unreadable atomic.Bool // its pictures cannot be checked, since its file is damaged

	// The rest is the uploader's.
	failures    atomic.Int32
	retryAt     atomic.Pointer[time.Time]
	forbiddenAt atomic.Pointer[time.Time] // if the store refused its last reading
	excused     atomic.Bool               // see excuse
	suspect     atomic.Bool               // the store's copy is not to be judged by its size
}

// inventory is those, oldest first. A slice that it has given out is never changed.
type inventory struct {
	outdated    atomic.Bool  // the folder may have pieces that it lacks
	stocked     atomic.Bool  // it has been filled
	everStocked atomic.Bool  // and stays set while it is filled again
	stockings   atomic.Int64 // how often it has been

	mu     sync.Mutex
	pieces []*kept
	unsent []*kept // those that the store is not known to have
}

// reviewEvery is how often so many pieces are compared with the folder's list, and with the store's.
func reviewEvery(pieces int) time.Duration { return max(time.Minute, time.Duration(pieces)*50*ms) }

// piecesIn passes over what cannot be read.
func (d *disk) piecesIn(folder fs.FS) (pieces []*kept) {
	for file, err := range archive.Walk(folder, time.Time{}) {
		if err == nil {
			pieces = append(pieces, &kept{Piece: file.Piece, modified: file.Modified})
			continue
		}
		d.saidUnreadable.Do(func() {
			d.Log.Error("some of the recording cannot be read, so it is neither uploaded nor deleted", "why", err)
		})
	}
	return pieces
}

// takeStock adds the pieces that earlier runs have made, or that have been copied in.
func (d *disk) takeStock() {
	d.stocked.Store(false)
	d.outdated.Store(false)
	found := d.piecesIn(os.DirFS(d.path("")))
	slices.SortStableFunc(found, func(a, b *kept) int { return cmp.Compare(a.Number, b.Number) })
	d.readAges().date(found, time.Now(), d.Keep)
	if d.add(found...); d.fleet != nil {
		d.adoptMarks(found)
	}
	d.stocked.Store(true)
	d.everStocked.Store(true)
	d.stockings.Add(1)
	d.unread.Store(true)
}

func (v *inventory) needsStock() bool { return v.outdated.Load() || !v.everStocked.Load() }

func oldestFirst(a, b *kept) int {
	return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Number, b.Number), cmp.Compare(a.Recorder, b.Recorder), cmp.Compare(a.Length, b.Length), cmp.Compare(a.Size, b.Size))
}

// with returns a list that has some more pieces, and those of them that are new to it.
func with(list []*kept, more ...*kept) (all, added []*kept) {
	for _, p := range more {
		if _, has := slices.BinarySearchFunc(list, p, oldestFirst); !has {
			added = append(added, p)
		}
	}
	if all = append(list, added...); !slices.IsSortedFunc(all[max(0, len(list)-1):], oldestFirst) {
		all = slices.SortedFunc(slices.Values(all), oldestFirst)
	}
	return all, added
}

func less(list []*kept, p *kept) []*kept {
	switch i, has := slices.BinarySearchFunc(list, p, oldestFirst); {
	case !has:
		return list
	case i == 0:
		return list[1:]
	default:
		return slices.Concat(list[:i], list[i+1:])
	}
}

func (v *inventory) add(pieces ...*kept) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pieces, pieces = with(v.pieces, pieces...)
	v.unsent, _ = with(v.unsent, pieces...)
}

func (v *inventory) forget(p *kept) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pieces, v.unsent = less(v.pieces, p), less(v.unsent, p)
}

// lists returns all the pieces, and those of them that the store is not known to have.
func (v *inventory) lists() (all, unsent []*kept) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.pieces, v.unsent
}

func (v *inventory) isSent(p *kept) bool {
	_, unsent := v.lists()
	_, waits := slices.BinarySearchFunc(unsent, p, oldestFirst)
	return !waits
}

func (v *inventory) setSent(p *kept, sent bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if sent {
		v.unsent = less(v.unsent, p)
	} else {
		v.unsent, _ = with(v.unsent, p)
	}
}

// sortOut decides anew of every piece whether the store has it.
func (v *inventory) sortOut(stored func(*kept) bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.unsent = slices.DeleteFunc(slices.Clone(v.pieces), stored)
}
