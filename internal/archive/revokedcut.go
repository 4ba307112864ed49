package archive

import (
	"errors"
	"io/fs"
	"time"
)

// A revocation is dated in whole seconds, and a gateway that hears of it at once takes about as long again to hang up.
const revokedRounding, revokedHangUp = time.Second, 2 * time.Second

// RevokedCut is what takes a piece's video out of the recording from some time on. With no marks, the piece stays as it is.
type RevokedCut struct {
	// Head is what came before, as a shorter piece. It has no data if nothing did.
	Head Piece
	Data []byte
	// Marks hide the piece, and any copy of it that is longer than the head.
	Marks []Piece
}

// BadFrom returns the time from which a revoked key's video is set aside. Should the gateway's clock differ from
// the one that dated the revocation, that still leaves what was made while the key was known to be good.
func BadFrom(revokedAt int64, goodAt time.Time) time.Time {
	return later(time.Unix(revokedAt, 0), goodAt)
}

// Overruns reports whether a piece has too much from that time on to stay as it is.
func (p Piece) Overruns(from time.Time) bool {
	return !p.Start.Before(from) || p.End().Sub(from) > revokedRounding+revokedHangUp
}

// CutAt reads a piece only if that began before from.
func CutAt(p Piece, from time.Time, read func() ([]byte, error)) (cut RevokedCut, _ error) {
	if !p.Overruns(from) {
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
		head, data := Head(whole, from.Add(revokedRounding).Sub(p.Start))
		if head.Length >= p.Length || head.Length < from.Sub(p.Start) { // no good frame goes for the sake of that
			return cut, nil
		}
		cut.Head, cut.Data, shortest.Length = head, data, head.Length+time.Millisecond
	}
	cut.Marks = []Piece{p, shortest}
	return cut, nil
}
