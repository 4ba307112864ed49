package archiver

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// There may be no time to read a picture to its end as it comes. An empty file then names its piece, which is read when there is.

// A note holds a byte once the store has its mark. It takes readSuffix when its piece has been read, until the store knows that too.
const readSuffix = ".read"

// proofreadTurn is how long one camera's pieces are read, before the next camera's are.
const proofreadTurn = 30 * time.Second

func (d *disk) unreadNote(name string) string {
	return filepath.Join(archive.Dir(d.Dir).UnreadFolder(d.Camera), name)
}

// noteUnread writes one, which the next save syncs.
func (d *disk) noteUnread(p archive.Piece) error {
	if err := d.makeDir(d.unreadNote("")); err != nil {
		return err
	}
	note, err := os.OpenFile(d.unreadNote(p.UnreadName()), os.O_WRONLY|os.O_CREATE, 0o640)
	if err != nil {
		return err
	}
	d.changed(d.unreadNote(""))
	d.unread.Store(true)
	d.leftUnread.Store(true)
	return note.Close()
}

// Proofread gives the fleet an allowance for reading pictures, and reads those pieces with what is left of it, until ctx ends.
func (f *Fleet) Proofread(ctx context.Context, allowance *verify.Allowance) {
	f.allowance.Store(allowance)
	keepProofreading(ctx, allowance, f.all)
}

func keepProofreading(ctx context.Context, allowance *verify.Allowance, cameras func() []*Archiver) {
	for sleep(ctx, 5*time.Second) {
		for _, a := range cameras() {
			if a.ownsFolder() && a.disk.unread.Swap(false) && a.proofread(ctx, allowance) {
				a.disk.unread.Store(true)
			}
		}
	}
}

// proofreadLast is for a stop, after which nobody may read the pieces for long. A backlog that came all at once has just been left unread.
func (a *Archiver) proofreadLast() {
	const patience = 5 * time.Second
	allowance := a.allowance()
	if allowance == nil || !a.disk.leftUnread.Load() {
		return
	}
	ctx, stop := context.WithTimeout(a.life, patience)
	go func() { // since the disk may stall
		defer stop()
		for !a.proofreading.CompareAndSwap(false, true) {
			if !sleep(ctx, often) {
				return
			}
		}
		defer a.proofreading.Store(false)
		a.wholes.take(func() { a.proofreadDisk(ctx, allowance) })
	}()
	<-ctx.Done()
}

// proofread gives the camera a turn, and reports whether it had any note.
func (a *Archiver) proofread(ctx context.Context, allowance *verify.Allowance) bool {
	if !a.proofreading.CompareAndSwap(false, true) {
		return true
	}
	defer a.proofreading.Store(false)
	turnEnds := time.Now().Add(proofreadTurn)
	if !a.proofreadDisk(ctx, allowance) {
		return false
	}
	if a.uploader != nil && time.Since(a.unfetched) > time.Minute && ctx.Err() == nil { // a store that is away must not hold up what is on the disk
		if err := a.proofreadStore(ctx, allowance, turnEnds); err != nil && ctx.Err() == nil {
			a.unfetched = time.Now()
			a.cannotCheck(err)
		}
	}
	return true
}

func (a *Archiver) cannotCheck(err error) {
	a.complain.Do(func() { a.Log.Error("a piece cannot be checked for pictures that lack a part", "why", err) })
}

func (a *Archiver) proofreadDisk(ctx context.Context, allowance *verify.Allowance) (noted bool) {
	notes, _ := os.ReadDir(a.disk.unreadNote("")) // there may be none
	if len(notes) == 0 || !a.disk.stocked.Load() {
		return len(notes) > 0
	}
	all, _ := a.disk.lists()
	longest := map[string]*kept{}
	for _, p := range all {
		if name := p.UnreadName(); longest[name] == nil || longest[name].Size < p.Size {
			longest[name] = p
		}
	}
	turnEnds := time.Now().Add(proofreadTurn)
	for _, note := range notes {
		name, read := strings.CutSuffix(note.Name(), readSuffix)
		p, path := longest[name], a.disk.unreadNote(note.Name())
		switch {
		case strings.HasPrefix(name, bookmarkPrefix), p == nil && a.disk.adoptDeparture(note.Name()), read:
		case p == nil:
			if info, err := note.Info(); err == nil && time.Since(info.ModTime()) > 24*time.Hour && !a.disk.hasPiece(name) {
				os.Remove(path)
			}
		case time.Now().After(turnEnds), ctx.Err() != nil:
		default:
			// One that is damaged cannot be read, and stays unchecked.
			if err := a.amend(ctx, p, allowance); err == nil {
				a.disk.noteRead(path)
			} else if ctx.Err() != nil {
				return true
			} else if !errors.Is(err, fs.ErrNotExist) {
				a.cannotCheck(err)
			}
		}
	}
	return true
}

// hasPiece reports whether a note's piece is among the unfinished.
func (d *disk) hasPiece(note string) bool {
	for key := range archive.Dir(d.Dir).UnfinishedKeys(d.Camera) {
		if strings.HasSuffix(key, note+".mp4") {
			return true
		}
	}
	return false
}

// noteRead takes a note's path. If that stays, its piece is read again.
func (d *disk) noteRead(path string) {
	if d.Store == nil {
		os.Remove(path)
	} else if os.Rename(path, path+readSuffix) == nil {
		d.read.Add(1)
	}
}

func (a *Archiver) amend(ctx context.Context, p *kept, allowance *verify.Allowance) error {
	if p.unreadable.Load() || undecodable(p.Piece) {
		return fs.ErrNotExist
	}
	data, err := os.ReadFile(a.disk.path(p.Key()))
	if err != nil {
		return err
	}
	twin, data, err := amended(ctx, p.Piece, data, allowance)
	if p.unreadable.Store(errors.Is(err, archive.ErrCorrupt)); err != nil || data == nil {
		return err
	}
	return a.disk.writeTwin(twin, data)
}

// amended reads a piece's pictures. It returns no bytes unless they have damage that its name lacks.
func amended(ctx context.Context, p archive.Piece, data []byte, allowance *verify.Allowance) (archive.Piece, []byte, error) {
	broken := allowance.Proofreader(ctx, p.Codec)
	if verify.NeedsDecoder(p.Codec) {
		verdicts, err := decoded(ctx, p, data, allowance)
		if err != nil {
			return p, nil, err
		}
		n := -1
		broken = func([]byte, bool) bool { n++; return verdicts[n] }
	}
	twin, data, err := archive.Amend(p, data, func(f archive.Frame) bool { return broken(f.Data, f.Key) })
	if err = cmp.Or(err, ctx.Err()); err != nil || twin.Key() == p.Key() {
		return p, nil, err
	}
	return twin, data, nil
}

// decoded reports which of a piece's frames are malformed, from its first keyframe on.
func decoded(ctx context.Context, p archive.Piece, data []byte, allowance *verify.Allowance) (malformed []bool, err error) {
	var units []ingest.Unit
	if _, _, err = archive.Amend(p, data, func(f archive.Frame) bool {
		units = append(units, ingest.Unit{Codec: ingest.Codec(p.Codec), Key: f.Key, Data: f.Data})
		return false
	}); err != nil {
		return nil, err
	}
	allowance.Await(ctx, func() { malformed, err = decode.Malformed(ctx, units) })
	return malformed, cmp.Or(ctx.Err(), err)
}

// undecodable reports whether a piece can be checked only by a decoder, and none can start on it. It stays unchecked.
func undecodable(p archive.Piece) bool { return p.Keyless && verify.NeedsDecoder(p.Codec) }

func (d *disk) writeTwin(twin archive.Piece, data []byte) error {
	err := d.writeShared(d.path(twin.Key()), data)
	if twin.Unchecked = false; err == nil {
		d.add(&kept{Piece: twin, made: time.Now(), modified: time.Now().Round(0)})
	}
	return err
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

// updateMarks tells the store which pieces have been read, once it has any twin that was made of them, and of notes that came late.
func (u *uploader) updateMarks(ctx context.Context) error {
	var notes []fs.DirEntry
	defer u.told.Store(u.read.Load())                                // if this fails, it is tried again in a while
	u.polls.take(func() { notes, _ = os.ReadDir(u.unreadNote("")) }) // there may be none
	if len(notes) == 0 || !u.stocked.Load() {
		return nil
	}
	all, _ := u.lists()
	named := map[string][]*kept{}
	for _, p := range all {
		named[p.UnreadName()] = append(named[p.UnreadName()], p)
	}
	for _, note := range notes {
		name, read := strings.CutSuffix(note.Name(), readSuffix)
		if len(named[name]) == 0 && (!read || u.adoptDeparture(note.Name())) {
			continue
		}
		if info, err := note.Info(); err != nil || !read && info.Size() > 0 || slices.ContainsFunc(named[name], func(p *kept) bool { return !u.isSent(p) }) {
			continue
		}
		for _, p := range named[name] {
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
