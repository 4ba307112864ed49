package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/steadycast/steadycast/internal/protocol/revocation"
)

// unrevoked is a store as it will be once every gateway has set aside what came by revoked keys. One that is cut off or lost has not.
type unrevoked struct {
	Store
	revoked func() *revocation.List
	reading *semaphore.Weighted // one piece at a time, since each is held in memory
	kept    sync.Map            // a Piece by straddler
}

// straddler is a piece that was open when its key was revoked.
type straddler struct {
	camera, key string
	from        int64
}

// Unrevoked returns a store that lacks what came by a stream key after its revocation.
func Unrevoked(s Store, revoked func() *revocation.List) Store {
	return &unrevoked{Store: s, revoked: revoked, reading: semaphore.NewWeighted(1)}
}

// Pieces implements Store.
func (u *unrevoked) Pieces(ctx context.Context, camera string, from time.Time) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		list := u.revoked()
		for p, err := range u.Store.Pieces(ctx, camera, from) {
			if err == nil && p.StreamKey.Serial != "" {
				e, revoked := list.Find(revocation.StreamKey, p.StreamKey.id(camera))
				if bad := BadFrom(e.At, p.StreamKey.GoodAt); revoked && p.Overruns(bad) {
					if p, err = u.keptOf(ctx, camera, p, bad); err == nil && p.Size == 0 {
						continue
					}
				}
			}
			if !yield(p, err) || err != nil {
				return
			}
		}
	}
}

// keptOf returns what stays of a piece that overruns some time. Its Size is zero if nothing does.
func (u *unrevoked) keptOf(ctx context.Context, camera string, p Piece, from time.Time) (Piece, error) {
	if !p.Start.Before(from) {
		return Piece{}, nil
	}
	id := straddler{camera, p.Key(), from.UnixMilli()}
	if kept, known := u.kept.Load(id); known {
		return p.shortenedTo(kept.(Piece)), nil
	}
	if err := u.reading.Acquire(ctx, 1); err != nil {
		return Piece{}, err
	}
	defer u.reading.Release(1)
	data, err := Read(ctx, u.Store, camera, p)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, ErrCorrupt) { // it costs no list the other pieces
		return Piece{}, nil
	} else if err != nil {
		return Piece{}, err
	}
	if Verify(p, data) != nil { // it may be sent again, so its sound start is not remembered
		sound, _ := Head(data, from.Add(revokedRounding).Sub(p.Start))
		return p.shortenedTo(sound), nil
	}
	kept := p
	if cut, _ := CutAt(p, from, func() ([]byte, error) { return data, nil }); len(cut.Marks) > 0 {
		kept = cut.Head
	}
	u.kept.Store(id, kept)
	return p.shortenedTo(kept), nil
}

// shortenedTo returns a head that is read from p's file.
func (p Piece) shortenedTo(head Piece) Piece {
	head.Unchecked, head.within = p.Unchecked, &p
	return head
}

// Open implements Store.
func (u *unrevoked) Open(ctx context.Context, camera string, p Piece) (io.ReadCloser, error) {
	if p.within != nil {
		p = *p.within
	}
	return u.Store.Open(ctx, camera, p)
}
