package archiver

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// earlier returns so many pieces from before one.
func earlier(than *kept, count int) (pieces []*kept) {
	for n := count; n > 0; n-- {
		p := than.Piece
		p.Start = p.Start.Add(-time.Duration(n) * p.Length)
		pieces = append(pieces, &kept{Piece: p})
	}
	return pieces
}

func TestManyPiecesThatCannotBeReadHoldUpNoUpload(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r, store := newRig(t), newMemory()
		pieces, _ := r.flight()
		u := r.uploaderTo(store)
		for _, p := range earlier(pieces[0], 200) {
			r.check(os.MkdirAll(r.path(p.Key()), 0o700))
			u.add(p)
		}
		ctx, stop := context.WithTimeout(t.Context(), 10*second)
		defer stop()
		if u.run(ctx); len(store.objects) != len(pieces) {
			t.Errorf("the store has %v", store.keys())
		}
	})
}

func TestManyPiecesThatCannotBeReadBackKeepNoOtherOnTheDisk(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r, store := newRig(t), newMemory()
		pieces, _ := r.flight()
		u := r.uploaderTo(store)
		r.work(u, 10*second)
		store.fault = func(_ string, p archive.Piece) error {
			if p.Start.Before(pieces[0].Start) {
				return errors.Join(archive.ErrArchived, fs.ErrPermission)
			}
			return nil
		}
		u.old = append(earlier(pieces[0], 800), pieces...)
		ctx, stop := context.WithTimeout(t.Context(), 10*second)
		defer stop()
		u.keepClearing(ctx)
		if left, _ := u.lists(); len(left) > 0 {
			t.Errorf("%d expired pieces are left", len(left))
		}
	})
}

func TestKeysThatAreRefusedForAMomentPutOffOnlyAFewPieces(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r, store := newRig(t), newMemory()
		pieces, _ := r.flight()
		u := r.uploaderTo(store)
		r.work(u, 10*second)
		store.fault = func(string, archive.Piece) error { return fs.ErrPermission }
		u.old = earlier(pieces[0], 100)
		ctx, stop := context.WithTimeout(t.Context(), 3*second)
		defer stop()
		if u.keepClearing(ctx); len(u.old) < 90 {
			t.Errorf("only %d are left to try", len(u.old))
		}
	})
}

func TestAPieceThatIsNeverAnsweredGivesTheNextItsTurn(t *testing.T) {
	t.Parallel()
	plain()
	synctest.Test(t, func(t *testing.T) {
		r, store := newRig(t), newMemory()
		pieces, _ := r.flight()
		store.fault = func(method string, p archive.Piece) error {
			if method == "PUT" && p.Key() == pieces[0].Key() {
				return archive.ErrOnItsWay
			}
			return nil
		}
		if r.work(r.uploaderTo(store), 2*second); len(store.objects) != 1 {
			t.Errorf("after two turns the store has %v", store.keys())
		}
	})
}

func TestTheUploadCommandGivesEveryKindOfPieceLonger(t *testing.T) {
	t.Parallel()
	r, store, tries := newRig(t), newMemory(), 0
	pieces, sound := r.flight()
	store.fault = func(method string, _ archive.Piece) error {
		if tries += strings.Count(method, "PUT"); method == "PUT" && tries%3 > 0 {
			return archive.ErrOnItsWay
		}
		return nil
	}
	u := r.uploaderTo(store)
	_, finished := u.sendAll(t.Context())
	delete(store.objects, pieces[0].Key())
	r.check(os.WriteFile(r.path("open.mp4"), sound[pieces[0].Key()], 0o600))
	if _, unfinished := u.sendUnfinished(t.Context()); finished != nil || unfinished != nil || len(store.objects) != len(pieces) {
		t.Errorf("the store has %v, after %v and %v", store.keys(), finished, unfinished)
	}
}

func TestAPieceThatHasBeenPutOffComesAfterThoseThatHaveNot(t *testing.T) {
	pieces := []*kept{{}, {}, {}}
	pieces[0].putOff(-second)
	if firstInTurn(pieces, (*kept).due) != pieces[1] || firstInTurn(pieces[:1], (*kept).due) != pieces[0] {
		t.Error("they are taken out of turn")
	}
}
