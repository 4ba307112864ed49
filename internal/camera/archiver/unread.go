package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// A gateway may have no time to read a picture to its end as it comes. An empty file then names its piece, which is read when there is.

// A note holds a byte once the store has its mark. It takes readSuffix when its piece has been read, until the store knows that too.
// If its piece is deleted from the disk meanwhile, a line is added with that one's key.
const readSuffix = ".read"

// soughtFor is how long a store is asked for a piece that it no longer gives.
const soughtFor = 30 * 24 * time.Hour

var errUnfetched = errors.New("only the store has it")

func (d *disk) unreadNote(name string) string {
	return filepath.Join(archive.Dir(d.Dir).UnreadFolder(d.Camera), name)
}

// unreadPieces finds those pieces. A picture is passed over within a flush of when it is written.
type unreadPieces struct {
	before []string // written by the last flush
	lately bool     // one was passed over before that
}

// after takes a flush, and whether a picture has been passed over since the last.
func (u *unreadPieces) after(writes []write, passedOver bool) (names []string) {
	var now []string
	for _, w := range writes {
		now = append(now, w.piece.UnreadName())
	}
	if passedOver || u.lately {
		names = slices.Compact(slices.Concat(u.before, now))
	}
	if u.lately = passedOver; now != nil {
		u.before = now
	}
	return names
}

// noteUnread gives up on a disk that is failing, since video must not wait for it.
func (a *Archiver) noteUnread(names []string) {
	for _, name := range names {
		if os.MkdirAll(a.disk.unreadNote(""), 0o750) == nil {
			_ = os.WriteFile(a.disk.unreadNote(name), nil, 0o640)
		}
	}
}

// Proofread reads those pieces within an allowance, until ctx ends.
func (f *Fleet) Proofread(ctx context.Context, allowance *verify.Allowance) {
	for sleep(ctx, 5*time.Second) {
		for _, a := range f.all() {
			if a.ownsFolder() {
				a.proofread(ctx, allowance)
			}
		}
	}
}

func (a *Archiver) proofread(ctx context.Context, allowance *verify.Allowance) {
	notes, _ := os.ReadDir(a.disk.unreadNote("")) // there may be none
	if len(notes) == 0 || !a.disk.stocked.Load() {
		return
	}
	all, _ := a.disk.lists()
	longest := map[string]*kept{}
	for _, p := range all {
		if name := p.UnreadName(); longest[name] == nil || longest[name].Size < p.Size {
			longest[name] = p
		}
	}
	mayFetch := time.Since(a.unfetched) > time.Minute
	for _, note := range notes {
		p, departed := longest[note.Name()], a.disk.departed(note.Name())
		for _, gone := range departed {
			if p == nil || p.Length < gone.Length {
				p = gone
			}
		}
		if strings.HasSuffix(note.Name(), readSuffix) || departed != nil && !mayFetch {
			continue
		} else if p == nil {
			if info, err := note.Info(); err != nil || time.Since(info.ModTime()) < 24*time.Hour { // it may still be open
				continue
			}
		} else if err := a.amend(ctx, p, allowance); ctx.Err() != nil {
			return
		} else if errors.Is(err, errUnfetched) {
			a.complain.Do(func() { a.Log.Error("a piece cannot be checked for pictures that lack a part", "why", err) })
			gone := errors.Is(err, fs.ErrNotExist) || errors.Is(err, archive.ErrCorrupt) || errors.Is(err, archive.ErrArchived)
			a.unfetched, mayFetch = time.Now(), gone // a store that is away must not hold up what is on the disk
			if info, lost := note.Info(); errors.Is(err, archive.ErrCorrupt) || gone && lost == nil && time.Since(info.ModTime()) > soughtFor {
				os.Remove(a.disk.unreadNote(note.Name())) // and the store's mark stays
			}
			continue
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, archive.ErrCorrupt) {
			a.complain.Do(func() { a.Log.Error("a piece cannot be checked for pictures that lack a part", "why", err) })
			mayFetch = mayFetch && departed == nil // the disk has room once the last twin has been sent
			continue
		}
		if path := a.disk.unreadNote(note.Name()); a.Store == nil { // if it stays, its piece is read again
			os.Remove(path)
		} else {
			os.Rename(path, path+readSuffix)
			a.disk.remark.Store(true)
		}
	}
}

func (a *Archiver) amend(ctx context.Context, p *kept, allowance *verify.Allowance) error {
	data, err := os.ReadFile(a.disk.path(p.Key()))
	if errors.Is(err, fs.ErrNotExist) && a.uploader != nil {
		if data, err = a.uploader.fetch(ctx, p.Piece); err == nil {
			err = archive.Verify(p.Piece, data)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", errUnfetched, err)
		}
	}
	if err != nil {
		return err
	}
	broken := allowance.Proofreader(ctx, p.Codec)
	twin, data, err := archive.Amend(p.Piece, data, func(f archive.Frame) bool { return broken(f.Data, f.Key) })
	if err != nil || data == nil || twin.Key() == p.Key() || ctx.Err() != nil {
		return err
	}
	defer a.disk.outdated.Store(true)
	defer a.disk.amended.Store(true)
	return a.disk.writeWhole(a.disk.path(twin.Key()), data)
}

// adoptMarks makes notes of the marks that a bucket's copy has brought, so that their pieces are read too.
func (d *disk) adoptMarks(pieces []*kept) {
	for _, p := range pieces {
		if mark := archive.Dir(d.Dir).UncheckedMark(d.Camera, p.Piece); mark != "" && d.writeWhole(d.unreadNote(p.UnreadName()), nil) == nil {
			os.Remove(mark) // if it stays, its piece is read again
		}
	}
}

// markUnread tells the store of a piece that has a note or a mark.
func (u *uploader) markUnread(ctx context.Context, p *kept) error {
	if !archive.Dir(u.Dir).IsUnchecked(u.Camera, p.Piece) {
		return nil
	}
	note, _ := os.OpenFile(u.unreadNote(p.UnreadName()), os.O_WRONLY, 0) // it may have only a mark
	defer note.Close()
	err := u.store.MarkUnchecked(ctx, u.Camera, p.Piece, true)
	if err == nil {
		note.WriteString("\n") // if that fails, it is marked again
	}
	return err
}

// noteDeparture lets a piece that is about to be deleted be read from the store, and have its mark taken away there.
func (d *disk) noteDeparture(p *kept) (failed error) {
	for _, name := range []string{p.UnreadName(), p.UnreadName() + readSuffix} {
		if note, err := os.OpenFile(d.unreadNote(name), os.O_WRONLY|os.O_APPEND, 0); err == nil {
			_, err = note.WriteString("\n" + p.Key())
			failed = errors.Join(failed, err, note.Close())
		}
	}
	return failed
}

// departed returns the pieces of a note that only the store has.
func (d *disk) departed(note string) (pieces []*kept) {
	keys, _ := os.ReadFile(d.unreadNote(note)) // it may have gone
	for key := range strings.FieldsSeq(string(keys)) {
		if p, ok := archive.ParseKey(key); ok {
			pieces = append(pieces, &kept{Piece: p})
		}
	}
	return pieces
}

// updateMarks tells the store which pieces have been read, once it has any twin that was made of them, and of notes that came late.
func (u *uploader) updateMarks(ctx context.Context) error {
	var notes []fs.DirEntry
	u.remark.Store(false)
	u.polls.take(func() { notes, _ = os.ReadDir(u.unreadNote("")) }) // there may be none
	if len(notes) == 0 || !u.stocked.Load() {
		return nil
	}
	if slices.ContainsFunc(notes, func(note fs.DirEntry) bool { return strings.HasSuffix(note.Name(), readSuffix) }) && u.amended.Swap(false) {
		u.takeStock()
	}
	all, _ := u.lists()
	named := map[string][]*kept{}
	for _, p := range all {
		named[p.UnreadName()] = append(named[p.UnreadName()], p)
	}
	for _, note := range notes {
		name, read := strings.CutSuffix(note.Name(), readSuffix)
		if info, err := note.Info(); err != nil || !read && info.Size() > 0 || slices.ContainsFunc(named[name], func(p *kept) bool { return !u.isSent(p) }) {
			continue
		}
		for _, p := range append(u.departed(note.Name()), named[name]...) {
			err := u.markUnread(ctx, p)
			if read {
				err = u.store.MarkUnchecked(ctx, u.Camera, p.Piece, false)
			}
			if err != nil {
				return err
			}
		}
		if read {
			os.Remove(u.unreadNote(note.Name())) // if it stays, the store is told again
		}
	}
	return nil
}
