package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// SharedLink is how the viewers behind one queue got on together.
type SharedLink struct {
	Name    string `json:"name"`
	Viewers int    `json:"viewers"`
	// Fill is the share of the link that video's payload took in steady time.
	Fill float64 `json:"video_fill"`
	// MedianChanges and MostChanges count a viewer's layer changes in steady time.
	MedianChanges int `json:"median_steady_changes"`
	MostChanges   int `json:"most_steady_changes"`
	// MostAtOnce is the most viewers that changed layer in one second of steady time.
	MostAtOnce int `json:"most_changing_at_once"`

	Capacity Steps[units.Bitrate] `json:"-"`
	Payload  Steps[units.Bitrate] `json:"-"`
	Layers   []Steps[int]         `json:"-"` // of each viewer
}

// total turns rises and falls, in any order, into the running sum.
func total[T int | units.Bitrate](deltas []Step[T]) (sums Steps[T]) {
	slices.SortFunc(deltas, func(a, b Step[T]) int { return cmp.Compare(a.At, b.At) })
	var sum T
	for _, d := range deltas {
		sum += d.Value
		sums.set(d.At, sum)
	}
	return sums
}

// weigh adds up the layers that the link's viewers were on, and finds when
// that was over 85% of what the link leaves for them.
func (l *link) weigh(end time.Duration) {
	var heads []Step[int]
	var rates []Step[units.Bitrate]
	for _, v := range l.viewers {
		holding := v.holding()
		for _, w := range v.watches {
			heads = append(heads, Step[int]{w.From, 1}, Step[int]{w.To, -1})
			for layer, rate := range w.camera.ladder {
				for _, s := range holding[layer].within(w.From, w.To) {
					rates = append(rates, Step[units.Bitrate]{s.From, rate}, Step[units.Bitrate]{s.To, -rate})
				}
			}
		}
	}
	l.watchers, l.payload, l.crowded = total(heads), total(rates), nil
	for piece := range l.pieces(Span{0, end}) {
		l.crowded.addIf(overfills(l.payload.At(piece.From), l.room(piece.From)), piece)
	}
}

// holding returns the time in which the viewer weighs on a shared queue with
// each layer. A freeze must not lift the load that may have caused it, so a frozen
// viewer holds the layer that it was last shown.
func (v *viewer) holding() (holding [maxLayers]Times) {
	if v.reading == original {
		return v.on
	}
	for _, fz := range v.freezes {
		if last := v.runAt(fz.From); last != nil {
			holding[last.layer].add(fz.From, fz.To)
		}
	}
	for layer, on := range v.on {
		holding[layer] = union(holding[layer], on)
	}
	return holding
}

func (l *link) pieces(whole Span) func(func(Span) bool) {
	return cut(whole, slices.Concat(l.states.moments(), l.watchers.moments(), l.payload.moments()))
}

// room returns what cross traffic leaves for all the link's viewers together.
func (l *link) room(t time.Duration) units.Bitrate {
	state, watchers := l.states.At(t), max(1, l.watchers.At(t))
	return state.rate.Times(float64(watchers) / float64(watchers+state.flows))
}

// withCrowding returns when each layer is forbidden: if it is oversized, beyond its TCP connections, or above
// the fair-share one while a shared queue is crowded.
func (v *viewer) withCrowding() [maxLayers]Times {
	forbidden := v.beyondReno()
	for layer := range forbidden {
		forbidden[layer] = union(forbidden[layer], v.oversized[layer])
	}
	links := slices.Concat(v.paths...)
	if v.behind != nil {
		links = append(links, v.behind)
	}
	for _, l := range links {
		for layer := range forbidden {
			forbidden[layer] = union(forbidden[layer], l.crowded.and(v.aboveFair[layer]))
		}
	}
	return forbidden
}

// judge holds no_lockstep, and sums the link up.
func (l *link) judge(end time.Duration) SharedLink {
	summary := SharedLink{Name: l.Name, Viewers: len(l.viewers), Payload: l.payload}
	var steady []Times
	var counts []int
	var changes []Step[*viewer]
	for _, v := range l.viewers {
		if summary.Layers = append(summary.Layers, v.layers); v.delayed() {
			continue
		}
		own := v.steadyChanges()
		for _, c := range own {
			if !v.regaining.has(c.at) {
				changes = append(changes, Step[*viewer]{c.at, v})
			}
		}
		if len(v.steady) > 0 {
			v.cases(NoLockstep).checked++
			steady, counts = append(steady, v.steady), append(counts, len(own))
		}
	}
	summary.MostAtOnce = l.judgeLockstep(changes)
	if slices.Sort(counts); len(counts) > 0 {
		summary.MedianChanges, summary.MostChanges = counts[len(counts)/2], counts[len(counts)-1]
	}

	var payload, room float64
	settled := union(steady...)
	for piece := range l.pieces(Span{0, end}) {
		summary.Capacity.set(piece.From, l.room(piece.From))
		seconds := settled.within(piece.From, piece.To).length().Seconds()
		payload += float64(l.payload.At(piece.From)) * seconds
		room += float64(l.room(piece.From)) * seconds
	}
	summary.Fill = ratio(payload, room)
	return summary
}

// judgeLockstep slides a second over the changes, and returns the most viewers in it.
func (l *link) judgeLockstep(changes []Step[*viewer]) (most int) {
	slices.SortStableFunc(changes, func(a, b Step[*viewer]) int { return cmp.Compare(a.At, b.At) })
	inWindow := map[*viewer]int{}
	oldest, reported := 0, -forever
	for _, c := range changes {
		inWindow[c.Value]++
		for ; c.At-changes[oldest].At >= time.Second; oldest++ {
			v := changes[oldest].Value
			if inWindow[v]--; inWindow[v] == 0 {
				delete(inWindow, v)
			}
		}
		n, watchers := len(inWindow), l.watchers.At(c.At)
		most = max(most, n)
		if n > 2 && 10*n > watchers && c.At-reported >= time.Second {
			reported = c.At
			c.Value.cases(NoLockstep).fail(c.At, "made it %d of the %d viewers behind %s to change layer within a second", n, watchers, l.Name)
		}
	}
	return most
}
