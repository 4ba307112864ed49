package archiver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/camera"
)

// A gateway may have no time to read a picture to its end as it comes. An empty file then names its piece, which is read when there is.

const unreadFolder = "unread"

func unreadName(p archive.Piece) string { return fmt.Sprintf("%s-%d", p.Recorder, p.Number) }

// unreadPieces finds those pieces. A picture is passed over within a flush of when it is written.
type unreadPieces struct {
	before []string // written by the last flush
	lately bool     // one was passed over before that
}

// after takes a flush, and whether a picture has been passed over since the last.
func (u *unreadPieces) after(writes []write, passedOver bool) (names []string) {
	var now []string
	for _, w := range writes {
		now = append(now, unreadName(w.piece))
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
		if os.MkdirAll(a.beside(unreadFolder, ""), 0o750) == nil {
			_ = os.WriteFile(a.beside(unreadFolder, name), nil, 0o640)
		}
	}
}

// Proofread reads those pieces within an allowance, until ctx ends.
func (f *Fleet) Proofread(ctx context.Context, allowance *camera.Allowance) {
	for sleep(ctx, 5*time.Second) {
		f.mu.Lock()
		members := slices.Collect(maps.Values(f.members))
		f.mu.Unlock()
		for _, m := range members {
			if a, err := m.archiver(); err == nil {
				a.proofread(ctx, allowance)
			}
		}
	}
}

func (a *Archiver) proofread(ctx context.Context, allowance *camera.Allowance) {
	notes, _ := os.ReadDir(a.beside(unreadFolder, "")) // there may be none
	if len(notes) == 0 || !a.disk.stocked.Load() {
		return
	}
	all, _ := a.disk.lists()
	longest := map[string]*kept{}
	for _, p := range all {
		if name := unreadName(p.Piece); longest[name] == nil || longest[name].Size < p.Size {
			longest[name] = p
		}
	}
	for _, note := range notes {
		if p := longest[note.Name()]; p == nil {
			if info, err := note.Info(); err != nil || time.Since(info.ModTime()) < 24*time.Hour { // it may still be open
				continue
			}
		} else if err := a.amend(ctx, p, allowance); ctx.Err() != nil {
			return
		} else if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, archive.ErrCorrupt) {
			a.complain.Do(func() { a.Log.Error("a piece cannot be checked for pictures that lack a part", "why", err) })
			continue
		}
		os.Remove(a.beside(unreadFolder, note.Name())) // if it stays, its piece is read again
	}
}

func (a *Archiver) amend(ctx context.Context, p *kept, allowance *camera.Allowance) error {
	data, err := os.ReadFile(a.disk.path(p.Key()))
	if err != nil {
		return err
	}
	broken := allowance.Proofreader(ctx, p.Codec)
	twin, data, err := archive.Amend(p.Piece, data, func(f archive.Frame) bool { return broken(f.Data, f.Key) })
	if err != nil || data == nil || twin.Key() == p.Key() || ctx.Err() != nil {
		return err
	}
	defer a.disk.outdated.Store(true)
	return a.disk.writeWhole(a.disk.path(twin.Key()), data)
}
