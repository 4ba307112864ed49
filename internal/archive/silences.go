package archive

import (
	"slices"
	"time"
)

// A name gives the cause Source to any gap between its frames' times. Those are estimates, so a list
// says that the agent got no pictures only of the part that lies within a silence.

// Silence is a period in which no frame reached the agent. Its times are of arrival, and are no estimates.
type Silence struct {
	Period
	// Take is set if another take has frames of its time, which may have reached another agent.
	Take string `json:"take,omitempty"`
}

// silencesOf returns those that some pieces, which are in order of time, tell of between two times.
func silencesOf(pieces []Piece, from, to time.Time) (silences []Silence) {
	for _, p := range pieces {
		for _, when := range p.Arrivals.Silences {
			if !when.touches(from, to) {
				continue
			}
			s := Silence{Period: when}
			if slices.ContainsFunc(near(pieces, when), func(other Piece) bool { return other.Recorder != p.Recorder && other.disputes(when) }) {
				s.Take = p.take()
			}
			silences = append(silences, s)
		}
	}
	slices.SortStableFunc(silences, func(a, b Silence) int { return a.From.Compare(b.From.Time) })
	return silences
}

// proved returns what can be said of a gap between its frames, or before them. The frames beside the gap stand for what is left out.
func (p Piece) proved(gap Period) (holes []Hole) {
	if !p.Arrivals.stored() || gap.Length() <= 0 {
		return []Hole{{Period: gap, Cause: Source}}
	}
	for _, s := range p.Arrivals.Silences {
		if s.overlaps(gap) {
			holes = append(holes, Hole{Period: Window{gap.From.Time, gap.To.Time}.crop(s), Cause: Source})
		}
	}
	silent, opening := len(holes) > 0, gap == p.gap()
	betweenTakes := opening && p.Number == p.Take
	for _, when := range without([]Period{gap}, p.Arrivals.Silences...) {
		first, last := when.From == gap.From, when.To == gap.To
		switch {
		case opening && !first && !last: // there is no frame beside it
			holes = append(holes, Hole{Period: when, Cause: Skipped})
		case silent && when.Length() <= LeastSilence:
		case silent && betweenTakes && first: // the last take may have been dated too early
		case p.Arrivals.Untimed && !betweenTakes:
		default:
			holes = append(holes, Hole{Period: when, Cause: Skipped})
		}
	}
	slices.SortFunc(holes, func(a, b Hole) int { return a.From.Compare(b.From.Time) })
	return holes
}

// provedGap returns the part of the gap before it that is listed as holes. If none is, that is the instant of its start.
func (p Piece) provedGap() Period {
	holes := p.proved(p.gap())
	if len(holes) == 0 {
		return period(p.Start, p.Start)
	}
	return Period{holes[0].From, holes[len(holes)-1].To}
}

// withStays lets each piece's last frame stand until the hole after it begins. Between two takes it does so only for a moment, and the rest is not known.
func withStays(pieces []Piece) []Piece {
	ending := map[int64]*Piece{}
	for i, p := range pieces {
		if last := ending[p.gap().From.UnixMilli()]; last != nil && p.Cause == Source {
			if stays := p.provedGap().From.Sub(last.End()); stays <= LeastSilence || p.follows(*last) {
				last.stays = stays
			}
		}
		ending[p.End().UnixMilli()] = &pieces[i]
	}
	return pieces
}
