package overview

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/server/history"
)

// A relay samples a viewer only from its arrival. What came before a failover is in the history, of which other relays have copies.

// Earlier is how some players fared in sessions that have ended, within the remembered time. It goes by their digests.
type Earlier map[uint64][]history.Span

// EarlierIn returns what a Store, if there is one, has of the players that match. It has twice the Filter's Limit at most, since many will have left for good.
func EarlierIn(store *history.Store, now time.Time, f Filter) Earlier {
	const copied = 3 * time.Second // by when a session that goes on has been heard of again
	if store == nil || f.Limit == 0 {
		return nil
	}
	from, all := now.Add(-remembered*time.Second).UnixMilli(), Earlier{}
	picks := history.Query{Name: f.Name, Camera: f.Camera}.Picks()
	for _, part := range store.Ended(history.Interval{From: from, To: now.Add(-copied).UnixMilli()}) {
		digest := player{name: part.Name, viewing: part.Viewing, camera: part.Camera}.digest()
		if digest == 0 || !picks(&part) {
			continue
		}
		for _, s := range part.Spans {
			if s.To > from {
				all[digest] = append(all[digest], history.Span{Interval: history.Interval{From: max(s.From, from), To: s.To}, Layer: s.Layer, Why: s.Why, Broken: s.Broken})
			}
		}
	}
	return all.worst(2 * f.Limit)
}

func (e Earlier) worst(n int) Earlier {
	missed := map[uint64]int{}
	for digest, spans := range e {
		var v Viewer
		v.count(samplesOf(spans, media.MaxLayers-1))
		missed[digest] = v.missed()
	}
	digests := slices.SortedFunc(maps.Keys(e), func(a, b uint64) int { return cmp.Or(cmp.Compare(missed[b], missed[a]), cmp.Compare(a, b)) })
	for _, digest := range digests[min(n, len(digests)):] {
		delete(e, digest)
	}
	return e
}

// samplesOf returns one for each whole second of some Spans. Those may be copies of each other, or of sessions that overlap, of which one has video.
func samplesOf(spans []history.Span, wanted media.Layer) []Sample {
	bySecond := map[int64]Sample{}
	for _, s := range spans {
		sample := Sample{Status: control.Status{Layer: s.Layer, Why: s.Why}, wanted: wanted, broken: s.Broken}
		if s.Why == control.Best || s.Why == control.Capped {
			sample.wanted = s.Layer
		}
		for second := max(s.From/1000, s.To/1000-remembered) + 1; second <= s.To/1000; second++ {
			if other, had := bySecond[second]; !had || other.Layer < s.Layer {
				sample.At = 1000 * second
				bySecond[second] = sample
			}
		}
	}
	return slices.SortedFunc(maps.Values(bySecond), func(a, b Sample) int { return cmp.Compare(a.At, b.At) })
}

// countEarlier adds to each viewer's figures the time before its relay's own samples.
func (c *Cluster) countEarlier(reports []Report) {
	earlier := Earlier{}
	for _, r := range reports {
		for digest, spans := range r.Earlier {
			earlier[digest] = append(earlier[digest], spans...)
		}
	}
	for i := range c.Worst {
		v := &c.Worst[i]
		if at := slices.IndexFunc(reports, func(r Report) bool { return r.Relay.Address == v.Relay }); at >= 0 {
			samples := samplesOf(earlier[reports[at].Players[v.Session]], v.Wanted)
			v.count(slices.DeleteFunc(samples, func(s Sample) bool { return s.At > v.Since-1000 }))
		}
	}
}
