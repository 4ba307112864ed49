package archive

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Window is the time that a token opens. No list or clip that is made through it has a frame, a reading or a time
// from outside it, but for when a frame that is inside arrived. The zero Window is all time.
type Window token.Span

// Why says what is withheld, and what to do about it.
func (w Window) Why() string {
	return fmt.Sprintf("this token opens recordings %s; for another time, ask for one made with --recordings", token.Span(w))
}

func (w Window) refusal() *Refusal { return &Refusal{Status: http.StatusForbidden, Why: w.Why()} }

func (w Window) endsBy(t time.Time) bool { return !w.To.IsZero() && !w.To.After(t) }

// crop returns the part of a period that is inside. It ends before it begins if there is none.
func (w Window) crop(p Period) Period {
	p.From.Time = later(p.From.Time, w.From)
	if w.endsBy(p.To.Time) {
		p.To.Time = w.To
	}
	return p
}

func (w Window) meets(p Period) bool { return p.To.After(w.From) && !w.endsBy(p.From.Time) }

// cropAll crops the period that each item has, and drops those that are wholly outside.
func cropAll[T any](w Window, items []T, when func(*T) *Period) []T {
	items = slices.DeleteFunc(items, func(item T) bool { return !w.meets(*when(&item)) })
	for i := range items {
		*when(&items[i]) = w.crop(*when(&items[i]))
	}
	return items
}

// cropListing leaves the Listing's own Period as it is.
func (w Window) cropListing(l Listing) Listing {
	ofHole := func(h *Hole) *Period { return &h.Period }
	l.Spans = cropAll(w, l.Spans, func(s *Span) *Period { return &s.Period })
	l.Holes, l.Unknown, l.TakeHoles = cropAll(w, l.Holes, ofHole), cropAll(w, l.Unknown, ofHole), cropAll(w, l.TakeHoles, ofHole)
	l.Silences = cropAll(w, l.Silences, func(s *Silence) *Period { return &s.Period })
	for i, s := range l.Spans { // a frame that is inside may have arrived after it, but by no more than that
		if by := s.To.Add(time.Duration(s.LateMS) * time.Millisecond); by.Before(s.FilmedBy.Time) {
			l.Spans[i].FilmedBy.Time = by
		}
	}
	return l
}

// List is the function of that name. What was asked for and is outside is listed as unknown and Withheld.
func (w Window) List(ctx context.Context, s Store, camera string, from, to, now time.Time) (Listing, error) {
	if w == (Window{}) {
		return List(ctx, s, camera, from, to, now)
	}
	l, err := w.listInside(ctx, s, camera, from, to, now)
	if err != nil {
		return Listing{}, err
	}
	l.Limited = w.Why()
	switch {
	case !from.IsZero():
		l.From.Time = from
	case len(l.Spans) > 0: // it begins with the first piece that may be seen
		l.From = slices.MinFunc(l.Spans, func(a, b Span) int { return a.From.Compare(b.From.Time) }).From
		l = Window{From: l.From.Time}.cropListing(l)
	}
	if !to.IsZero() && l.Next.IsZero() {
		l.To.Time = to
	}
	inside := Period{Time{w.From}, Time{w.To}}
	if w.To.IsZero() {
		inside.To.Time = later(w.From, l.To.Add(time.Millisecond))
	}
	for _, when := range without([]Period{l.Period}, inside) {
		l.Unknown = append(l.Unknown, Hole{Period: when, Why: l.Limited, Withheld: true})
	}
	slices.SortStableFunc(l.Unknown, func(a, b Hole) int { return a.From.Compare(b.From.Time) })
	return l, nil
}

// listInside lists the part of a time that is inside. If there is none, it lists nothing, and asks the store nothing.
func (w Window) listInside(ctx context.Context, s Store, camera string, from, to, now time.Time) (Listing, error) {
	if !to.IsZero() && to.Before(w.From) || w.endsBy(from) {
		return Listing{Camera: camera, Period: period(later(from, to), later(from, to)), Spans: []Span{}, Holes: []Hole{}, Unknown: []Hole{}}, nil
	}
	if w.endsBy(to) || to.IsZero() && w.endsBy(now) {
		to = w.To
	}
	l, err := List(ctx, s, camera, later(from, w.From), to, now)
	l.Period = w.crop(l.Period)
	if w.endsBy(l.Next.Time) {
		l.Next = Time{}
	}
	return w.cropListing(l), err
}

// HasAny reports whether a camera has a piece inside.
func (w Window) HasAny(ctx context.Context, s Store, camera string) (bool, error) {
	for p, err := range s.Pieces(ctx, camera, w.From.Add(-MaxPieceLength)) {
		if err != nil || w.endsBy(p.Start) {
			return false, err
		}
		if p.End().After(w.From) {
			return true, nil
		}
	}
	return false, nil
}

// narrow takes from a request the time that is outside its window, and reports whether there was any.
func (r *Request) narrow() (narrowed bool, err error) {
	w, asked := r.Within, *r
	if r.To.Before(w.From) || w.endsBy(r.From) {
		return false, w.refusal()
	}
	r.From = later(r.From, w.From)
	if w.endsBy(r.To) {
		r.To = w.To.Add(-time.Millisecond)
	}
	return *r != asked, nil
}

// sift takes frames that are timed from origin, in the order of decoding. It returns those that are inside and
// need none that is not, and how long after origin the first that it dropped from their end is shown, or else end.
func (w Window) sift(frames []Frame, origin time.Time, end time.Duration) ([]Frame, time.Duration) {
	if w.From.After(origin) {
		first := slices.IndexFunc(frames, func(f Frame) bool { return f.Key && !origin.Add(f.At).Before(w.From) })
		if first < 0 {
			return nil, end
		}
		frames = frames[first:]
	}
	if beyond := slices.IndexFunc(frames, func(f Frame) bool { return w.endsBy(origin.Add(f.At)) }); beyond >= 0 {
		frames, end = frames[:beyond], slices.MinFunc(frames[beyond:], byTime).At
	}
	if w.endsBy(origin.Add(end)) {
		end = w.To.Sub(origin)
	}
	for i, f := range frames {
		came := origin.Add(f.At - f.Telemetry.Age)
		if f.Lead > 0 {
			came = f.Received.Add(-f.Lead)
		}
		if came.Before(w.From) { // a position may be one from an earlier flight
			frames[i].Telemetry, frames[i].Lead = media.Telemetry{}, 0
		}
	}
	return frames, end
}

// needsOutside is the refusal of a time that is inside, when its frames are built on one that is not.
func (w Window) needsOutside() *Refusal {
	return &Refusal{Status: http.StatusForbidden, Why: "the pictures of that time are built on one that may not be opened: " + w.Why()}
}
