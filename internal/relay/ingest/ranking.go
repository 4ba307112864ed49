package ingest

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// measureFor is how long a new stream is watched before it gets a layer.
	measureFor = 400 * time.Millisecond
	// Trading places costs the viewers of both layers a keyframe, so a stream
	// must outdo the one above it clearly, and for a while.
	outdoBy  = 1.25
	outdoFor = 2 * time.Second
)

// ranking orders a foreign publisher's streams by the size of their pictures, and those of one size by their measured rates.
// Nothing else can be trusted: OBS lists its largest first, browsers stay well under the rates that
// they are given, and on a poor uplink they send less of a large stream than of a small one.
type ranking struct {
	order    []*stream // from the slowest
	inverted units.Instant
}

func (s *Session) rank(now units.Instant) {
	r := &s.foreign.ranking
	for i := range s.streams {
		st := &s.streams[i]
		measured := st.stranger.since != 0 && now.Sub(st.stranger.since) >= measureFor
		if measured && st.rate(now) > 0 && !slices.Contains(r.order, st) {
			above := 0
			for above < len(r.order) && cmp.Or(compareSizes(r.order[above], st), cmp.Compare(r.order[above].rate(now), st.rate(now))) <= 0 {
				above++
			}
			r.order = slices.Insert(r.order, above, st)
		}
	}

	misplaced := -1
	for i := 1; i < len(r.order); i++ {
		if r.order[i-1].outdoes(now, r.order[i]) {
			misplaced = i
		}
	}
	switch {
	case misplaced < 0:
		r.inverted = 0
	case r.inverted == 0:
		r.inverted = now
	case now.Sub(r.inverted) >= outdoFor:
		r.order[misplaced-1], r.order[misplaced] = r.order[misplaced], r.order[misplaced-1]
	}

	for place, st := range r.order {
		if layer := layerOf(place, len(r.order)); layer != st.layer {
			st.layer, st.splice = layer, splice{}
			if layer != media.NoLayer {
				s.camera.Tracks[layer].Clear()
			}
		}
	}
}

// outdoes reports whether a stream belongs above the one that is above it.
func (st *stream) outdoes(now units.Instant, upper *stream) bool {
	if order := compareSizes(st, upper); order != 0 {
		return order > 0
	}
	own, other := st.stranger.meter.Rung(now), upper.stranger.meter.Rung(now)
	if !own.Live && st.stranger.size.pixels == 0 && upper.stranger.size.pixels > 0 { // it stopped before any keyframe came through
		return other.Live
	}
	return own.Live && other.Live && own.Rate > other.Rate.Times(outdoBy)
}

// layerOf leaves out the second best when there are too many, which keeps the
// layers furthest apart.
func layerOf(place, of int) media.Layer {
	const top = media.MaxLayers - 1
	switch {
	case place < top:
		return media.Layer(place)
	case place == of-1:
		return top
	}
	return media.NoLayer
}

func (st *stream) rate(now units.Instant) units.Bitrate { return st.stranger.meter.Rung(now).Rate }
