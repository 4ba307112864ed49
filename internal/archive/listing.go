package archive

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// Time is written in UTC, to the millisecond.
type Time struct{ time.Time }

func (t Time) String() string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }

// MarshalJSON implements json.Marshaler.
func (t Time) MarshalJSON() ([]byte, error) { return strconv.AppendQuote(nil, t.String()), nil }

// ParseTime reads a time as RFC 3339 has it. No text is the zero time.
func ParseTime(text string) (time.Time, error) {
	t, err := time.Parse(time.RFC3339, text)
	if text != "" && (err != nil || t.UTC().Year() < 1969 || t.UTC().Year() > 9000) {
		return t, fmt.Errorf("%q is not a time with its zone, such as 2027-01-08T10:40:12.4Z", text)
	}
	return t.UTC(), nil
}

// Period is from one time until just before another.
type Period struct {
	From Time `json:"from"`
	To   Time `json:"to"`
}

func period(from, to time.Time) Period { return Period{Time{from}, Time{to}} }

// touches reports whether it has any instant from one to another, both included.
func (p Period) touches(from, to time.Time) bool { return p.To.After(from) && !p.From.After(to) }

// Span is a run of pieces that can be one file. It may have holes.
type Span struct {
	Period
	Format
	Take   string `json:"take"`
	LateMS int64  `json:"late_ms"`
	Bytes  int64  `json:"bytes"`
	// Estimated says that its times are not proved to be those of capture.
	Estimated bool `json:"estimated"`
	// FilmedBy is when its last frame reached the agent. It is zero, as SilencesOverMS is, if its recorder stored no arrivals.
	FilmedBy Time `json:"filmed_by,omitzero"`
	// SilencesOverMS is a length beyond which each of its silences is listed.
	SilencesOverMS int64 `json:"silences_over_ms,omitempty"`
	// Unchecked says that a gateway is yet to read its pictures, so it may have damage that no hole tells of.
	Unchecked bool `json:"unchecked,omitempty"`
}

// Hole is a time with no sound video. It has no Cause if the store only cannot say what there is.
type Hole struct {
	Period
	Cause Cause  `json:"cause,omitempty"`
	Why   string `json:"why,omitempty"`
	// Empty says that a Loss or a Doubt has no frames, as no other hole has.
	Empty bool `json:"empty,omitempty"`
	// Take is set if it is true of that one alone, since another has frames of its time.
	Take string `json:"take,omitempty"`
	// Withheld says that a time is unknown only because it is outside the asker's Window.
	Withheld bool `json:"withheld,omitempty"`
}

// Listing accounts for every instant of its Period. Spans and holes may reach beyond that.
type Listing struct {
	Camera string `json:"camera"`
	Period
	Spans   []Span `json:"spans"`
	Holes   []Hole `json:"holes"`
	Unknown []Hole `json:"unknown"`
	// TakeHoles are the times that one take lacks, and another has.
	TakeHoles []Hole    `json:"take_holes,omitempty"`
	Silences  []Silence `json:"silences,omitempty"`
	// Next is where to go on from, if the Period is less than was asked for.
	Next Time `json:"next,omitzero"`
	// Limited says in words which time the asker may open, unless that is all.
	Limited string `json:"limited,omitempty"`
}

// Sound returns the parts of a period that a take has, or any if that is empty, and that lie in no hole, nor in except.
func (l Listing) Sound(within Period, take string, except ...Period) (parts []Period) {
	for _, s := range l.Spans {
		from, to := later(s.From.Time, within.From.Time), s.To.Time
		if to.After(within.To.Time) {
			to = within.To.Time
		}
		if from.Before(to) && (take == "" || s.Take == take) {
			parts = append(parts, period(from, to))
		}
	}
	return without(parts, append(periodsOf(l.HolesIn(take)), except...)...)
}

// HolesIn returns those of a take, or of all if that is empty.
func (l Listing) HolesIn(take string) []Hole {
	return slices.DeleteFunc(slices.Concat(l.Holes, l.TakeHoles), func(h Hole) bool { return take != "" && h.Take != "" && h.Take != take })
}

// Of returns what it says of one take, or of all if that is empty.
func (l Listing) Of(take string) Listing {
	l.Holes, l.TakeHoles = l.HolesIn(take), nil
	l.Spans = slices.DeleteFunc(slices.Clone(l.Spans), func(s Span) bool { return take != "" && s.Take != take })
	l.Silences = slices.DeleteFunc(slices.Clone(l.Silences), func(s Silence) bool { return take != "" && s.Take != "" && s.Take != take })
	rest := without([]Period{l.Period}, periodsOf(slices.Concat(l.Holes, l.Unknown))...)
	l.Unknown = slices.Clip(l.Unknown)
	for _, when := range without(rest, l.Sound(l.Period, take)...) {
		if when.To.After(when.From.Time) {
			l.Unknown = append(l.Unknown, Hole{Period: when, Why: "only another take is known to have this time"})
		}
	}
	return l
}

// MaxListed is the most pieces that are looked at for one answer: 55 hours of the usual ones.
const MaxListed = 20_000

const notKnown = "nothing here tells of this time: it was not recorded, has not been uploaded yet, or has been deleted"

// List says what there is of a camera. A zero from means since its first piece, and a zero to until now or its last.
func List(ctx context.Context, s Store, camera string, from, to, now time.Time) (Listing, error) {
	pieces, next, err := around(ctx, s, camera, from, to)
	if err != nil {
		return Listing{}, err
	}
	if !next.IsZero() {
		to = next
	}
	if to.IsZero() {
		to = later(from, now.Truncate(time.Millisecond))
		for _, p := range pieces {
			to = later(to, p.End())
		}
	}
	if from.IsZero() {
		if from = time.Unix(0, 0); len(pieces) > 0 && pieces[0].Start.Before(to) {
			from = pieces[0].Start
		}
	}
	l := account(pieces, from, to)
	l.Camera, l.Next = camera, Time{next}
	// A piece that is dated so much too early tells of silences that are later than any piece near it.
	if len(pieces) > 0 && pieces[0].Late > MaxPieceLength-pieces[0].Length && !pieces[0].Start.After(from) {
		earlier, _, err := around(ctx, s, camera, from.Add(-pieces[0].Late), pieces[0].Start)
		if err != nil {
			return Listing{}, err
		}
		pieces = append(slices.DeleteFunc(earlier, func(p Piece) bool { return !p.Start.Before(pieces[0].Start) }), pieces...)
	}
	l.Silences = silencesOf(pieces, from, to)
	return l, nil
}

// around returns the pieces that may tell of a time. The one after it is among them, since it says why there is none before.
func around(ctx context.Context, s Store, camera string, from, to time.Time) (pieces []Piece, next time.Time, err error) {
	first := from
	if !from.IsZero() {
		first = from.Add(-MaxPieceLength)
	}
	for p, err := range s.Pieces(ctx, camera, first) {
		if err != nil {
			return nil, next, unreadable(err)
		}
		if pieces = append(pieces, p); !to.IsZero() && p.Start.After(to) {
			break
		}
		if len(pieces) >= MaxListed && p.Start.After(from) {
			next = p.Start
			break
		}
	}
	earlier, err := withinGaps(ctx, s, camera, pieces, first)
	if err != nil {
		return nil, next, unreadable(err)
	}
	return withStays(withForks(withoutTwins(append(earlier, pieces...)))), next, nil
}

func unreadable(err error) error {
	return fmt.Errorf("what is recorded is not known, since the store cannot be read: %w", err)
}

func account(pieces []Piece, from, to time.Time) Listing {
	l := Listing{Period: period(from, to), Spans: []Span{}, Holes: []Hole{}, Unknown: []Hole{}}
	var known []Period
	type tail struct {
		Piece
		span int
	}
	tails := map[string]tail{} // takes may overlap
	for _, p := range pieces {
		for h := range holesOf(p, pieces) {
			switch h.Why = causes[h.Cause]; {
			case !h.touches(from, to):
			case h.Take != "" && !h.Cause.Damages():
				l.TakeHoles = append(l.TakeHoles, h)
			default:
				l.Holes, known = append(l.Holes, h), append(known, h.Period)
			}
		}
		last, continues := tails[p.take()]
		continues = continues && p.follows(last.Piece) && p.Format == last.Format && p.Unchecked == last.Unchecked
		continues = continues && p.Arrivals.stored() == last.Arrivals.stored()
		when := p.covers()
		if !when.touches(from, to) {
			continue
		}
		if !continues {
			l.Spans, last.span = append(l.Spans, Span{Period: when, Format: p.Format, Take: p.take(), Estimated: Estimated(p.Basis), Unchecked: p.Unchecked}), len(l.Spans)
		}
		span := &l.Spans[last.span]
		span.To, span.Bytes, span.LateMS = when.To, span.Bytes+p.Size, max(span.LateMS, p.Late.Milliseconds())
		span.FilmedBy, span.SilencesOverMS = Time{later(span.FilmedBy.Time, p.Arrivals.Last)}, max(span.SilencesOverMS, p.Arrivals.Over.Milliseconds())
		tails[p.take()] = tail{p, last.span}
	}
	for _, span := range l.Spans {
		known = append(known, span.Period)
	}
	slices.SortStableFunc(l.Holes, func(a, b Hole) int { return a.From.Compare(b.From.Time) })
	slices.SortFunc(known, func(a, b Period) int { return a.From.Compare(b.From.Time) })
	for _, k := range append(known, period(to, to)) {
		if k.From.After(from) {
			l.Unknown = append(l.Unknown, Hole{Period: period(from, k.From.Time), Why: notKnown})
		}
		from = later(from, k.To.Time)
	}
	return l
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
