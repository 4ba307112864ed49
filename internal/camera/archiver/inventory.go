package archiver

import (
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// kept is a finished piece on the disk.
type kept struct {
	archive.Piece
	made time.Time // by the clock that is never set, so that no step of the other expires it
	rank int       // in the order of making
}

// inventory is those, oldest first. The store is sent them in that order, and they are deleted in it.
type inventory struct {
	mu     sync.Mutex
	pieces []*kept
	first  int // the rank of the oldest
	unsent int // that of the first which the store is not known to have
}

// earliest is before any recording was made. A clock that says less has not been set since its machine was switched on.
var earliest = time.Date(2025, 1, 1, 0, 0, 0, 0, time.UTC)

// load takes the pieces that earlier runs have made, in order.
func (v *inventory) load(pieces []archive.Piece, now time.Time) {
	made := append(make([]time.Time, len(pieces)), now)
	var steps time.Duration
	for i, p := range slices.Backward(pieces) {
		made[i] = made[i+1] // which is all that is known of one with no true date
		if end := p.End().Add(steps); end.After(earliest) {
			made[i] = now.Add(min(0, end.Sub(now)))
		}
		if p.Cause == archive.Clock {
			steps += p.Gap
		}
	}
	for i, p := range pieces {
		v.add(p, made[i])
	}
}

func (v *inventory) add(p archive.Piece, made time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pieces = append(v.pieces, &kept{p, made, v.first + len(v.pieces)})
}

func (v *inventory) forget(p *kept) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if p.rank == v.first {
		v.pieces, v.first, v.unsent = v.pieces[1:], v.first+1, max(v.unsent, v.first+1)
	}
}

// split returns those that the store has confirmed, and the rest.
func (v *inventory) split() (sent, unsent []*kept) {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.pieces[:v.unsent-v.first], v.pieces[v.unsent-v.first:]
}

func (v *inventory) oldest() (p *kept, sent bool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if len(v.pieces) == 0 {
		return nil, false
	}
	return v.pieces[0], v.unsent > v.first
}

func (v *inventory) sendFrom(rank int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.unsent = max(rank, v.first)
}
