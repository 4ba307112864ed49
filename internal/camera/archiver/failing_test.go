package archiver

import (
	"context"
	"io/fs"
	"os"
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
				return fs.ErrPermission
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

func TestAPieceThatHasBeenPutOffComesAfterThoseThatHaveNot(t *testing.T) {
	pieces := []*kept{{}, {}, {}}
	pieces[0].putOff(-second)
	if firstInTurn(pieces, (*kept).due) != pieces[1] || firstInTurn(pieces[:1], (*kept).due) != pieces[0] {
		t.Error("they are taken out of turn")
	}
}
