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
	// Promises has decodable, one_feed, safe_restart, and fresh by each viewer's own deadline.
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
			owed := map[string]Tally{}
			for _, p := range []Promise{Decodable, Fresh, OneFeed, SafeRestart} {
				owed[p.String()] = v.tallies[p]
			}
			d = d.Add(&Delayed{1, owed, 1 - v.allTime().figures().NoPicture})
		}
	}
	return d
}

// judgeLateHops holds that relays pass on a frame that is too old to be live only toward a delayed viewer.
// A search may take them off its way for as long as a failover. Each spell of such frames is looked at five times a second.
// A drill's record has no Ask, and so does not show which way viewers are trying while they fail over or are handed on.
func (c *camera) judgeLateHops(viewers []*viewer, faults *faults) {
	for _, h := range c.lateHops {
		onTheWayAt := h.first
		for at := h.first; at <= h.last; at += silence {
			seeking := len(c.pulls) == 0 && slices.ContainsFunc(faults.joined, func(f Fault) bool { return f.From <= at && at <= f.From+failoverLimit })
			some := func(test func(v *viewer, relay int, c *camera, t time.Duration) bool) bool {
				return slices.ContainsFunc(viewers, func(v *viewer) bool {
					return v.delayed() && v.watchesAround(c, at) && (seeking || test(v, h.to, c, at))
				})
			}
			if some((*viewer).isFedThrough) {
				onTheWayAt = at
			} else if at-onTheWayAt >= failoverLimit || !some((*viewer).isSoughtThrough) {
				c.tallies[Fresh].fail(at, "relay %d sent a late frame to relay %d, by which no delayed viewer was watching", h.from, h.to)
				break
			}
		}
	}
}

// around reports whether t is in a span, or within a failover's time of it.
func around(t time.Duration, s Span) bool {
	return s.From-failoverLimit <= t && t <= s.To+failoverLimit
}

func (v *viewer) watchesAround(c *camera, t time.Duration) bool {
	return slices.ContainsFunc(v.watches, func(w watch) bool { return w.camera == c && around(t, w.Span) })
}

// isFedThrough reports whether, around t, a camera's video passed through relay on its way to one that was sending to the viewer, or that it was asking.
func (v *viewer) isFedThrough(relay int, c *camera, t time.Duration) bool {
	return slices.ContainsFunc(v.wire.stints, func(s stint) bool { return around(t, Span{s.first, s.last}) && c.feeds(relay, s.relay, t) }) ||
		slices.ContainsFunc(v.wire.asks, func(a hop) bool { return a.first <= t && around(t, Span{a.first, a.last}) && c.feeds(relay, a.from, t) })
}

// fetchEnds is how long a relay may go on fetching a camera for another that has stopped asking.
const fetchEnds = time.Second

// isSoughtThrough reports whether a relay on the viewer's way was asking relay for the camera at t.
// One that lacks a camera asks several others, and each of them fetches it, since none can know which will be first.
func (v *viewer) isSoughtThrough(relay int, c *camera, t time.Duration) bool {
	return slices.ContainsFunc(c.pulls, func(p hop) bool {
		return p.from == relay && p.first <= t && t <= p.last+fetchEnds && v.isFedThrough(p.to, c, t)
	})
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
