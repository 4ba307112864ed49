package relay

import (
	"cmp"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// LoopCameras is what one loop has of a Snapshot's cameras.
type LoopCameras struct {
	sources []CameraState
	unfit   []Unfit
	guests  map[string][media.MaxLayers]int // its viewers of other loops' cameras
}

// CamerasAt returns this loop's part of a Snapshot. It needs no Control.
func (r *Relay) CamerasAt(now units.Instant) LoopCameras {
	own := LoopCameras{sources: make([]CameraState, 0, r.weight/usualAudience), guests: map[string][media.MaxLayers]int{}}
	for _, c := range r.cameras {
		if c.r != r {
			if o := c.outletOn(r); o != nil {
				own.guests[c.name] = o.layersSent(now)
			}
			continue
		}
		if p := c.publisher(); p != nil && p.ingest != nil {
			if why := p.ingest.Unfit(now); why != "" {
				own.unfit = append(own.unfit, Unfit{p.id, c.name, why})
			}
		}
		if c.claimed || len(c.upstreams) > 0 {
			own.sources = append(own.sources, c.state(now))
		}
	}
	return own
}

// AddCameras completes an Outline with the parts of all the loops.
func (s *Snapshot) AddCameras(parts []LoopCameras) {
	for _, part := range parts {
		s.Sources, s.Unfit = append(s.Sources, part.sources...), append(s.Unfit, part.unfit...)
	}
	slices.SortFunc(s.Sources, func(a, b CameraState) int { return cmp.Compare(a.Name, b.Name) })
	slices.SortFunc(s.Unfit, func(a, b Unfit) int { return cmp.Compare(a.Camera, b.Camera) })
	for i := range s.Sources {
		for _, part := range parts {
			for layer, n := range part.guests[s.Sources[i].Name] {
				s.Sources[i].Viewers[layer] += n
			}
		}
	}
}

// state counts only the viewers on the camera's own loop.
func (c *camera) state(now units.Instant) CameraState {
	state := CameraState{Name: c.name, Ladder: c.video.Ladder(now), Viewers: c.outlet.layersSent(now), Pulls: len(c.downstreams), Delay: c.video.Delay(now)}
	state.Run, state.Description = c.video.Timeline, c.video.Description(now)
	state.ContestedUnknown = c.video.Rival(now).Unknown
	if c.flowing(now) {
		state.Age = c.video.ArrivalAge
	}
	if origin := c.origin(now); origin != c.r.config.Address {
		state.Upstream = origin
	}
	if c.outlet.silent(now) {
		state.Resting = false
		for l := range state.Ladder {
			state.Ladder[l].Live, state.Ladder[l].Resting = false, false
		}
	}
	return state
}

// layersSent counts the outlet's viewers on each layer. None has one while the camera is silent.
func (o *outlet) layersSent(now units.Instant) (viewers [media.MaxLayers]int) {
	if o.silent(now) {
		return viewers
	}
	for _, w := range o.watchers {
		if layer := w.feed.Layer(); layer != media.NoLayer {
			viewers[layer]++
		}
	}
	return viewers
}
