package check

import (
	"cmp"
	"slices"
	"time"
)

// Delayed is the verdict on the viewers who chose a delayed picture. They are
// outside the promises and every figure, and owed only these.
type Delayed struct {
	Viewers int `json:"viewers"`
	// Promises has decodable, and fresh by each viewer's own deadline.
	Promises map[string]Tally `json:"promises"`
	// LeastMoving is the share of its time in which the worst viewer's picture moved, as [AllTime] counts it.
	LeastMoving float64 `json:"least_moving"`
}

// Add returns the verdict on the viewers of both. Either may be nil.
func (d *Delayed) Add(other *Delayed) *Delayed {
	if d == nil || other == nil {
		return cmp.Or(d, other)
	}
	d.Viewers, d.LeastMoving = d.Viewers+other.Viewers, min(d.LeastMoving, other.LeastMoving)
	for key, tally := range d.Promises {
		tally.add(other.Promises[key])
		d.Promises[key] = tally
	}
	return d
}

func (v *viewer) delayed() bool { return v.Deadline > 0 }

// oldest returns the greatest age at which the viewer may be handed a frame.
func (v *viewer) oldest() time.Duration { return cmp.Or(v.Deadline, deadline) }

func delayedOf(viewers []*viewer) (d *Delayed) {
	for _, v := range viewers {
		if v.delayed() {
			d = d.Add(&Delayed{1, map[string]Tally{Decodable.String(): v.tallies[Decodable], Fresh.String(): v.tallies[Fresh]}, 1 - v.allTime().figures().NoPicture})
		}
	}
	return d
}

// Broken returns the promises that did not hold, for a live picture or a delayed one.
func (r *Result) Broken() []Promise {
	broken := r.Figures.Broken()
	if r.Delayed != nil {
		broken = append(broken, Figures{Promises: r.Delayed.Promises}.Broken()...)
		slices.Sort(broken)
	}
	return slices.Compact(broken)
}

// Held reports whether every promise held.
func (r *Result) Held() bool { return len(r.Broken()) == 0 }
