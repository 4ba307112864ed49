package archive

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sort"
	"time"
)

// What a piece's name says is missing is only its own recorder's word. Another may have that
// time, and so may the same one, if its clock was wrong or its directory is an old copy.

func (p Piece) gap() Period { return period(p.Start.Add(-p.Gap), p.Start) }

func (p Piece) timeOf(f Flaw) Period { return period(p.Start.Add(f.From), p.Start.Add(f.To)) }

// disputes reports whether a piece lies within a gap, by more than neighbours may overlap.
func (p Piece) disputes(gap Period) bool {
	return p.End().Sub(gap.From.Time) > MaxOverlap && p.Start.Before(gap.To.Time)
}

// holesOf yields the holes that a piece tells of. Where any other of all, which are in order of time, has frames, a hole is only its Take's.
func holesOf(p Piece, all []Piece) iter.Seq[Hole] {
	return func(yield func(Hole) bool) {
		var told []Hole
		tell := func(h Hole) {
			if h.Cause == Source {
				told = append(told, p.proved(h.Period)...)
			} else {
				told = append(told, h)
			}
		}
		if gap := p.gap(); p.Cause != None && (p.Gap > 0 || p.Cause != Clock) {
			// Whoever has recorded some of the time between two takes may have more of it, so none of that is known to be a hole.
			if p.Number != p.Take || !slices.ContainsFunc(near(all, gap), func(other Piece) bool { return other.disputes(gap) }) {
				tell(Hole{Period: gap, Cause: p.Cause, Empty: p.Cause.Damages()})
			}
		}
		for _, f := range p.Flaws {
			tell(Hole{Period: p.timeOf(f), Cause: f.Cause})
		}
		for _, h := range told {
			parts := []Period{h.Period}
			for _, other := range near(all, h.Period) {
				if other.take() != p.take() {
					parts = without(parts, other.filmed()...)
				}
			}
			own := without([]Period{h.Period}, parts...)
			switch {
			case slices.Equal(parts, []Period{h.Period}):
				own = nil
			case h.Cause.Damages(): // damage is told whole
				parts, own = nil, []Period{h.Period}
			case p.Number == p.Take && h.From.Before(p.Start): // that is before its take
				own = nil
			}
			for i, when := range append(parts, own...) {
				if h.Period = when; i >= len(parts) {
					h.Take = p.take()
				}
				if !yield(h) {
					return
				}
			}
		}
	}
}

// near returns those of some pieces, which are in order of time, that may touch a period.
func near(pieces []Piece, when Period) []Piece {
	first, _ := slices.BinarySearchFunc(pieces, Piece{Start: when.From.Add(-MaxPieceLength)}, byStart)
	end, _ := slices.BinarySearchFunc(pieces, Piece{Start: when.To.Time}, byStart)
	return pieces[first:max(first, end)]
}

// filmed returns the times of which a piece has frames.
func (p Piece) filmed() []Period {
	parts := []Period{period(p.begins(), p.End())}
	for _, f := range p.Flaws {
		if !f.Cause.Damages() {
			parts = without(parts, p.timeOf(f))
		}
	}
	return parts
}

// without returns what is left of some parts, in their order. A long list has thousands of both, so each part meets only the cuts that touch it.
func without(parts []Period, cuts ...Period) (left []Period) {
	cuts = united(cuts)
	for _, part := range parts {
		first := sort.Search(len(cuts), func(i int) bool { return cuts[i].To.After(part.From.Time) })
		remains := true
		for _, cut := range cuts[first:] {
			if !remains || !cut.From.Before(part.To.Time) {
				break
			}
			if cut.From.After(part.From.Time) {
				left = append(left, Period{part.From, cut.From})
			}
			part.From, remains = cut.To, cut.To.Before(part.To.Time)
		}
		if remains {
			left = append(left, part)
		}
	}
	return left
}

// united returns some periods in order, with those that overlap as one.
func united(periods []Period) (all []Period) {
	inOrder := func(a, b Period) int { return cmp.Or(a.From.Compare(b.From.Time), a.To.Compare(b.To.Time)) }
	for _, p := range slices.SortedFunc(slices.Values(periods), inOrder) {
		if last := len(all) - 1; last < 0 || !p.From.Before(all[last].To.Time) {
			all = append(all, p)
		} else if p.To.After(all[last].To.Time) {
			all[last].To = p.To
		}
	}
	return all
}

func periodsOf(holes []Hole) []Period {
	periods := make([]Period, len(holes))
	for i, h := range holes {
		periods[i] = h.Period
	}
	return periods
}

// withinGaps takes the pieces from a time on. For each gap between takes that reaches back
// beyond that, it returns an earlier piece which disputes it, if there is one. So a narrow list agrees with a wide one.
func withinGaps(ctx context.Context, s Store, camera string, pieces []Piece, since time.Time) (earlier []Piece, err error) {
	for _, p := range pieces {
		gap := p.gap()
		if p.Cause == None || p.Number != p.Take || !gap.From.Before(since) || slices.ContainsFunc(earlier, func(e Piece) bool { return e.disputes(gap) }) {
			continue
		}
		for other, err := range s.Pieces(ctx, camera, gap.From.Add(-MaxPieceLength)) {
			if err != nil {
				return nil, err
			}
			if !other.Start.Before(since) {
				break
			}
			if other.disputes(gap) {
				earlier = append(earlier, other)
				break
			}
		}
	}
	slices.SortFunc(earlier, byStart)
	return earlier, nil
}
