package check

import (
	"cmp"
	"sort"
	"time"
)

// gapSlack is what a gap may exceed the least that any sender could manage.
const gapSlack = 20 * time.Millisecond

// picture is what a viewer saw, worked out from its runs.
type picture struct {
	reading   reading
	forbidden [maxLayers]Times // by layer: oversized, or above the fair share of a crowded queue

	on      [maxLayers]Times // not frozen, and on that layer
	layers  Steps[int]       // the same by time, with NoPicture between
	freezes []freeze
	changes []change
	misses  []miss

	failovers []failover
	regaining Times // the grace after each failover
	blamed    Times // frozen by a relay fault, and so for failover alone to judge

	safeLayers map[*run]int // for each restart, the highest that safe_restart allows
}

// freeze is a time without a picture: a gap between frames that was too long,
// or the wait for a watch's first frame.
type freeze struct {
	Span
	watch         *watch
	limit         time.Duration // it would not have been one if no longer than this
	before, after *run          // nil at a watch's start, and at its end
}

// change is a delivered frame on another layer than the one before.
type change struct {
	at            time.Duration
	before, after *run
}

// miss is frames skipped without a freeze.
type miss struct {
	at, cost time.Duration
}

// runAt returns the run of the last frame delivered by t, or nil.
func (v *viewer) runAt(t time.Duration) *run {
	i := sort.Search(len(v.runs), func(i int) bool { return v.runs[i].first.delivered > t })
	if i == 0 {
		return nil
	}
	return &v.runs[i-1]
}

// workOutPicture divides every watch into time on a layer and time frozen.
func (v *viewer) workOutPicture(r reading, forbidden [maxLayers]Times, faults *faults) {
	v.picture = picture{reading: r, forbidden: forbidden}
	v.layers.set(0, Absent)
	next := 0
	for i := range v.watches {
		w := &v.watches[i]
		var before *run
		for ; next < len(v.runs) && v.runs[next].watch == i; next++ {
			after := &v.runs[next]
			v.bridge(w, before, after, faults)
			v.show(w, after.layer, Span{after.first.delivered, after.last.delivered})
			if next > 0 && v.runs[next-1].layer != after.layer {
				v.changes = append(v.changes, change{after.first.delivered, &v.runs[next-1], after})
			}
			before = after
		}
		v.bridge(w, before, nil, faults)
		v.layers.set(w.To, Absent)
	}
}

func (v *viewer) show(w *watch, layer int, s Span) {
	if s.To = min(s.To, w.To); s.From >= s.To {
		return
	}
	v.layers.set(s.From, layer)
	if layer != NoPicture {
		v.on[layer].add(s.From, s.To)
	}
}

// bridge accounts for the gap between two runs of a watch.
func (v *viewer) bridge(w *watch, before, after *run, faults *faults) {
	gap := freeze{Span: w.Span, watch: w, before: before, after: after}
	if after != nil {
		gap.To = min(gap.To, after.first.delivered)
	}
	if before != nil {
		gap.From = before.last.delivered
		gap.limit = v.gapLimit(&gap, faults)
	}
	if gap.Length() > gap.limit {
		v.freezes = append(v.freezes, gap)
		v.show(w, NoPicture, gap.Span)
		return
	}
	if before == nil {
		return
	}
	v.show(w, before.layer, gap.Span)
	if after != nil {
		if skipped := w.camera.skipped(before, after); skipped > 0 {
			v.misses = append(v.misses, miss{gap.From, skipped})
		}
	}
}

// skipped returns how much video is missing between two runs. A picture that the slower of their layers leaves out is not missing.
func (c *camera) skipped(before, after *run) time.Duration {
	step := max(c.LayerTime(before.layer), c.LayerTime(after.layer))
	return (after.first.captured - before.last.captured - step).Round(c.FrameTime())
}

// gapLimit returns how long a gap may be: 200 ms, or where no sender could
// have managed that, a little over the least that one could.
func (v *viewer) gapLimit(gap *freeze, faults *faults) time.Duration {
	if gap.Length() <= freezeLimit {
		return freezeLimit
	}
	camera := gap.watch.camera
	// The gap reaches the viewer later than it left the relay.
	left := gap.before.last.captured
	if v.reading == stricter {
		left = max(left, gap.From-v.paths[gap.watch.ways.At(gap.From).own].at(gap.From).delay-v.backbone.Delay)
	}
	var stalled Times
	for _, f := range faults.stalls {
		from, to := max(f.From, left), min(f.To, gap.To)
		stalled.addIf(from < to && v.meets(f, max(from, gap.From)), Span{from, to})
	}
	least := camera.LayerTime(cmp.Or(gap.after, gap.before).layer) + stalled.length()
	if r := gap.after; r != nil && !v.forbidden[r.layer].has(gap.To) && v.feasible.has(gap.To) {
		size, best := r.first.bytes(), v.offerAt(gap.watch, gap.To)
		least += best.up.crossing(size) + best.down.crossing(size)
	}
	return max(freezeLimit, least+gapSlack)
}

// frozen returns all the time without a picture.
func (p *picture) frozen() (frozen Times) {
	for _, f := range p.freezes {
		frozen.add(f.From, f.To)
	}
	return frozen
}

// onLayer returns the time spent on any layer, less that layer's own exceptions.
func (p *picture) onLayer(except func(layer int) Times) Times {
	var sets []Times
	for layer, on := range p.on {
		sets = append(sets, on.less(except(layer)))
	}
	return union(sets...)
}

// overdue returns the part of a freeze in which it was one already. The first
// moments of a gap are innocent: they may lie before what caused it.
func (f *freeze) overdue(in Times) Times { return in.within(f.From+f.limit, f.To) }
