package archive

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"
	"time"
)

func TestTheStartOfAPieceIsItsTwinHoweverTheWholeWasDatedLater(t *testing.T) {
	const s = time.Second
	piece := func(start, length time.Duration, take int, cause Cause, size int64) Piece {
		return Piece{Start: dusk.Add(start), Length: length, Recorder: "0123456789ab", Number: 2, Take: take, Cause: cause, Size: size}
	}
	for _, tc := range []struct {
		rule        string
		copy, whole Piece
		twins       bool
	}{
		{"a queue drained after a hole", piece(14*s, 2*s, 1, Source, 20), piece(12*s, 10*s, 2, Source, 100), true},
		{"a queue drained after a loss", piece(14*s, 2*s, 1, Loss, 20), piece(12*s, 10*s, 2, Loss, 100), true},
		{"timestamps proved to run fast", piece(3*s, 15*s, 2, Clock, 60), piece(10*s, 20*s, 1, None, 100), true},
		{"the whole was fitted into less time", piece(3*s, 24*s, 2, Clock, 96), piece(10*s, 20*s, 1, None, 100), true},
		{"the first version went on from a copy", piece(12*s, 2*s, 2, Restart, 20), piece(10*s, 10*s, 1, None, 100), false},
		{"it made a new take much later", piece(90*s, 2*s, 2, Source, 20), piece(10*s, 10*s, 1, None, 100), false},
	} {
		kept := withoutTwins(slices.SortedFunc(slices.Values([]Piece{tc.copy, tc.whole}), byStart))
		if twins := len(kept) == 1 && kept[0].Size == tc.whole.Size; twins != tc.twins || !twins && len(kept) != 2 {
			t.Errorf("%s: it keeps %+v", tc.rule, kept)
		}
	}
}

// listed is a store that has only names.
type listed struct {
	endless
	pieces []Piece
}

func (l listed) Pieces(_ context.Context, _ string, from time.Time) iter.Seq2[Piece, error] {
	return func(yield func(Piece, error) bool) {
		for _, p := range slices.SortedFunc(slices.Values(l.pieces), byStart) {
			if !p.Start.Before(from) && !yield(p, nil) {
				return
			}
		}
	}
}

func TestTwoTakesAreToldApartWhereTheirPiecesEndTogether(t *testing.T) {
	const length, ms = 10 * time.Second, time.Millisecond
	take := func(recorder string, start time.Duration, pieces int) (all []Piece) {
		for n := range pieces {
			all = append(all, Piece{Start: dusk.Add(start + time.Duration(n)*length), Length: length, Recorder: recorder, Number: n + 1, Take: 1, Cause: None})
		}
		return all
	}
	for want, pieces := range map[bool][]Piece{
		true:  append(take("a", 0, 2), take("b", 150*ms, 2)...),
		false: append(take("a", 0, 1), take("b", length-150*ms, 1)...),
	} {
		for at := length - time.Second; at < length+time.Second; at += 10 * ms {
			_, err := PlanClip(t.Context(), listed{pieces: pieces}, Request{From: dusk.Add(at), To: dusk.Add(at)})
			if no, refused := errors.AsType[*Refusal](err); refused != want || refused && len(no.Takes) != 2 {
				t.Errorf("at %v, of takes that run side by side: %v, it gives %v", at, want, err)
			}
		}
	}
}
