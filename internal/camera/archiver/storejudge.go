package archiver

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// storeJudge takes a revoked key's video out of the store's list. It makes no call to the disk, and waits for nothing
// that does, so a disk that is full or hangs holds none of that up. The disk's own marks follow when it lets them.
type storeJudge struct {
	notes sync.Map // a *keyNote by Recorder

	searched map[string]time.Time // by Recorder: from when the store's pieces have been marked
	marked   map[string]bool      // by Piece.Key
}

func (a *Archiver) keepStoreJudged(ctx context.Context) time.Duration {
	if err := a.judgeStore(ctx); err != nil && ctx.Err() == nil {
		a.fleet.complain.Do(func() { a.Log.Warn("the store may still list a revoked key's video", "why", err) })
		return seldom / 2
	}
	return 0
}

func (a *Archiver) hasRevokedKey() bool {
	heard := a.fleet.heard.Load()
	for _, note := range a.judge.notes.Range {
		if heard == nil {
			break
		} else if _, revoked := heard.Find(revocation.StreamKey, note.(*keyNote).id); revoked {
			return true
		}
	}
	return false
}

// judgeStore must not overlap with itself.
func (a *Archiver) judgeStore(ctx context.Context) (failed error) {
	heard := a.fleet.heard.Load()
	if heard == nil || !a.disk.everStocked.Load() { // for takenUp
		return nil
	}
	if a.judge.searched == nil {
		a.judge.searched, a.judge.marked = map[string]time.Time{}, map[string]bool{}
	}
	for recorder, value := range a.judge.notes.Range {
		note := value.(*keyNote)
		if e, revoked := heard.Find(revocation.StreamKey, note.id); !revoked {
			note.heardGood(heard.at)
		} else if !note.searchedBefore {
			failed = errors.Join(failed, a.markInStore(ctx, recorder.(string), note.badFrom(e.At)))
		}
	}
	return failed
}

// markInStore marks what the store has of a Recorder from some time on, and what it is yet to be sent.
func (a *Archiver) markInStore(ctx context.Context, recorder string, from time.Time) error {
	var pieces []archive.Piece
	var unlisted error
	if !a.judge.searched[recorder].Equal(from) {
		pieces, unlisted = a.storedOf(ctx, recorder, from)
	}
	all, _ := a.disk.lists()
	taken := a.takenUp(recorder)
	for _, p := range all {
		if p.Recorder == recorder && p.Number < taken && (!p.Start.Before(from) || a.disk.isSent(p)) {
			pieces = append(pieces, p.Piece)
		}
	}
	// The piece that was open at the revocation comes last, since its good part has to be sent first.
	slices.SortFunc(pieces, func(a, b archive.Piece) int { return b.Start.Compare(a.Start) })
	for _, p := range pieces {
		if a.judge.marked[p.Key()] || !p.Overruns(from) {
			continue
		}
		if err := a.markOneInStore(ctx, p, from); err != nil {
			return err
		}
		a.judge.marked[p.Key()] = true
	}
	if unlisted != nil && !errors.Is(unlisted, fs.ErrPermission) { // the uploader warns of keys that may not list
		return unlisted
	}
	a.judge.searched[recorder] = from
	return nil
}

func (a *Archiver) markOneInStore(ctx context.Context, p archive.Piece, from time.Time) error {
	cut, err := archive.CutAt(p, from, func() ([]byte, error) { return archive.Read(ctx, a.Store, a.Camera, p) })
	if err == nil && len(cut.Data) > 0 {
		var paced bucket = a.Store
		if a.uploader != nil {
			paced = a.uploader.store
		}
		if p.Unchecked {
			err = paced.MarkUnchecked(ctx, a.Camera, cut.Head, true)
		}
		if err == nil {
			err = paced.Put(ctx, a.Camera, cut.Head, cut.Data)
		}
	}
	for _, mark := range cut.Marks {
		if err == nil {
			err = a.Store.SetAside(ctx, a.Camera, mark)
		}
	}
	return err
}

// storedOf lists a Recorder's pieces that may reach beyond some time, and came by its key. After an error it has some.
func (a *Archiver) storedOf(ctx context.Context, recorder string, from time.Time) (pieces []archive.Piece, _ error) {
	taken := a.takenUp(recorder)
	for p, err := range a.Store.Pieces(ctx, a.Camera, from.Add(-archive.MaxPieceLength)) {
		if err != nil || p.Recorder == recorder && (p.Cause == archive.Restart || p.Number >= taken) {
			return pieces, err
		}
		if p.Recorder == recorder {
			pieces = append(pieces, p)
		}
	}
	return pieces, nil
}
