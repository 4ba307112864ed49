package archiver

import (
	"errors"
	"io/fs"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// A revocation is dated in whole seconds, and a gateway that hears of it at once takes about as long again to hang up.
const revokedRounding, revokedHangUp = time.Second, 2 * time.Second

// revokedCut is what takes a piece's video out of the recording from some time on. With no marks, the piece stays as it is.
type revokedCut struct {
	// head is what came before, as a shorter piece. It has no data if nothing did.
	head archive.Piece
	data []byte
	// marks hide the piece, and any copy of it that is longer than the head.
	marks []archive.Piece
}

func overruns(p archive.Piece, from time.Time) bool {
	return !p.Start.Before(from) || p.End().Sub(from) > revokedRounding+revokedHangUp
}

// cutAt reads a piece only if that began before from.
func cutAt(p archive.Piece, from time.Time, read func() ([]byte, error)) (cut revokedCut, _ error) {
	if !overruns(p, from) {
		return cut, nil
	}
	shortest := p
	shortest.Length = 0
	if p.Start.Before(from) {
		whole, err := read()
		if errors.Is(err, fs.ErrNotExist) { // it has just been deleted, so the store has it
			return cut, nil
		} else if err != nil {
			return cut, err
		}
		head, data := archive.Head(whole, from.Add(revokedRounding).Sub(p.Start))
		if head.Length >= p.Length || head.Length < from.Sub(p.Start) { // no good frame goes for the sake of that
			return cut, nil
		}
		cut.head, cut.data, shortest.Length = head, data, head.Length+ms
	}
	cut.marks = []archive.Piece{p, shortest}
	return cut, nil
}
