package archive

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// A clip is cut in memory, from at most so much.
const (
	MaxClipBytes  = 256 << 20
	MaxClipLength = time.Hour
)

// Request asks for the frames that show from one time to another, both included.
type Request struct {
	Camera   string
	From, To time.Time
	// Take chooses among recordings that claim the same time.
	Take string
	// Part accepts the first part of what cannot be one file.
	Part bool
	// Within is the time that the asker may open.
	Within Window
}

// Refusal says why there is no such clip.
type Refusal struct {
	Status int      `json:"-"` // HTTP's
	Why    string   `json:"error"`
	Next   Time     `json:"next,omitzero"`   // where a second file would have to begin
	Takes  []string `json:"takes,omitempty"` // to choose from
}

func (r *Refusal) Error() string { return r.Why }

// Plan is the pieces that a clip will be cut from.
type Plan struct {
	Request
	Bytes int64

	pieces   []Piece
	near     []Piece // all that tell of its time
	next     time.Time
	unshown  bool // pieces before those are left out, for want of a keyframe
	narrowed bool // some of what was asked for is outside its window
}

var errNoKeyframe = &Refusal{Status: http.StatusConflict, Why: "that time is recorded, but the keyframe that it needs is missing or too far back; ask for a later time too"}

// PlanClip reads only the store's list. Its error is a *Refusal unless that cannot be read.
func PlanClip(ctx context.Context, s Store, r Request) (*Plan, error) {
	if r.From.IsZero() || r.To.IsZero() || r.To.Before(r.From) {
		return nil, &Refusal{Status: http.StatusBadRequest, Why: "a clip needs a time to go from, and one to go to that is no earlier"}
	}
	r.From, r.To = r.From.Truncate(time.Millisecond), r.To.Truncate(time.Millisecond) // as a relay is asked
	narrowed, err := r.narrow()
	if err != nil {
		return nil, err
	}
	near, next, err := around(ctx, s, r.Camera, r.From, r.To)
	if err != nil {
		return nil, err
	}
	all := slices.Clone(near)
	near = slices.DeleteFunc(near, func(p Piece) bool { return r.Take != "" && p.take() != r.Take })
	wanted := slices.DeleteFunc(slices.Clone(near), func(p Piece) bool { return !p.covers().touches(r.From, r.To) })
	if err := checkOverlap(wanted, near); err != nil {
		return nil, err
	}
	if len(wanted) > 0 { // another recorder's hole says nothing of these
		if err := checkHole(wanted, r); err != nil {
			return nil, err
		}
	} else if err := checkHole(all, r); err != nil {
		return nil, err
	} else {
		return nil, &Refusal{Status: http.StatusServiceUnavailable, Why: notKnown}
	}
	plan := &Plan{Request: r, near: near, next: next, narrowed: narrowed}
	if plan.pieces, err = leadIn(ctx, s, r, near, wanted[0]); err != nil {
		return nil, err
	}
	if plan.unshown = append(plan.pieces, wanted[0])[0].Keyless; plan.unshown {
		keyed := slices.IndexFunc(wanted, func(p Piece) bool { return !p.Keyless })
		if keyed < 0 {
			return nil, errNoKeyframe
		}
		plan.pieces, wanted = nil, wanted[keyed:]
	}
	for _, p := range plan.pieces {
		plan.Bytes += p.Size
	}
	why := fmt.Sprintf("a clip has at most %d MiB and %.0f minutes", MaxClipBytes>>20, MaxClipLength.Minutes())
	for i, p := range wanted {
		changed := p.Format != wanted[0].Format
		if changed {
			why = "the video's size, codec or basis of time changes"
		}
		if i > 0 && (changed || plan.Bytes+p.Size > MaxClipBytes || p.Start.Sub(later(r.From, wanted[0].Start)) > MaxClipLength) {
			if plan.next = later(p.begins(), wanted[i-1].End()); plan.next.After(r.To) {
				plan.next = time.Time{}
			}
			break
		}
		plan.pieces, plan.Bytes = append(plan.pieces, p), plan.Bytes+p.Size
	}
	if !plan.next.IsZero() && !r.Part {
		return nil, plan.needsParts(why)
	}
	return plan, nil
}

func (p *Plan) needsParts(why string) error {
	return &Refusal{Status: http.StatusConflict, Next: Time{p.next},
		Why: fmt.Sprintf("%s, so a second file must begin at %s; ask for less, or for the first part with part=1", why, Time{p.next})}
}

// checkHole refuses a request that lies wholly where there are known to be no frames.
func checkHole(pieces []Piece, r Request) error {
	for _, h := range r.Within.cropListing(account(pieces, r.From, r.To)).Holes {
		if (!h.Cause.Damages() || h.Empty) && !h.From.After(r.From) && h.To.After(r.To) {
			return &Refusal{Status: http.StatusNotFound, Why: fmt.Sprintf("the agent recorded nothing from %s to %s: %s", h.From, h.To, h.Why)}
		}
	}
	return nil
}

// checkOverlap refuses pieces of takes that run side by side. Where those end together, only the ones near them show it.
func checkOverlap(pieces, near []Piece) error {
	var takes []string
	for _, p := range pieces {
		if !slices.Contains(takes, p.take()) {
			takes = append(takes, p.take())
		}
	}
	near = slices.DeleteFunc(slices.Clone(near), func(p Piece) bool { return !slices.Contains(takes, p.take()) })
	if !overlap(pieces, MaxOverlap) && !(overlap(pieces, 0) && overlap(near, MaxOverlap)) {
		return nil
	}
	return &Refusal{Status: http.StatusConflict, Takes: takes,
		Why: "several recordings claim that time, as when a clock was set back or two agents had one name; choose a take: " + strings.Join(takes, ", ")}
}

// overlap reports whether pieces of two takes have more than so much time in common.
func overlap(pieces []Piece, by time.Duration) bool {
	var longest Piece // of those so far, the one that ends last
	for i, p := range pieces {
		if i > 0 && p.take() != longest.take() && longest.End().Sub(p.Start) > by {
			return true
		}
		if i == 0 || p.End().After(longest.End()) {
			longest = p
		}
	}
	return false
}

// leadIn returns the pieces before first that it takes to reach a keyframe at or before the time asked for.
func leadIn(ctx context.Context, s Store, r Request, near []Piece, first Piece) (lead []Piece, err error) {
	if first.Keyless {
		if near, _, err = around(ctx, s, r.Camera, first.Start.Add(-MaxClipLength), first.Start); err != nil {
			return nil, err
		}
	}
	for size := first.Size; first.Keyless || first.Cause == None && first.Start.After(r.From); {
		i := slices.IndexFunc(near, first.follows)
		if i < 0 || near[i].Format != first.Format || size+near[i].Size > MaxClipBytes {
			break
		}
		first, size = near[i], size+near[i].Size
		lead = slices.Insert(lead, 0, first)
	}
	return lead, nil
}

// reachBack adds the piece before the first, in which a refresh may begin. It returns false if there is none.
func (p *Plan) reachBack() bool {
	i := slices.IndexFunc(p.near, p.pieces[0].follows)
	if i < 0 || p.near[i].Format != p.pieces[0].Format || p.Bytes > MaxClipBytes {
		return false
	}
	p.pieces, p.Bytes = slices.Insert(p.pieces, 0, p.near[i]), p.Bytes+p.near[i].Size
	return true
}
