package ingest

import (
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

// ranking orders a foreign publisher's streams by their measured rates. Nothing
// else can be trusted: OBS lists its largest first, and browsers stay well
// under the rates that they are given.
type ranking struct {
	order    []*stream // from the slowest
	inverted units.Instant
}

func (s *Session) rank(now units.Instant) {
	r := &s.foreign.ranking
	rung := func(st *stream) media.Rung { return st.stranger.meter.Rung(now) }
	for i := range s.streams {
		st := &s.streams[i]
		measured := st.stranger.since != 0 && now.Sub(st.stranger.since) >= measureFor
		if measured && st.rate(now) > 0 && !slices.Contains(r.order, st) {
			above := 0
			for above < len(r.order) && r.order[above].rate(now) <= st.rate(now) {
				above++
			}
			r.order = slices.Insert(r.order, above, st)
		}
	}

	misplaced := -1
	for i := 1; i < len(r.order); i++ {
		lower, upper := r.order[i-1], r.order[i]
		if rung(lower).Live && rung(upper).Live && lower.rate(now) > upper.rate(now).Times(outdoBy) {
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
