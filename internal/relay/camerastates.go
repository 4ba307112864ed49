package relay

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// LoopPart is what one loop has of a Snapshot.
type LoopPart struct {
	lag         time.Duration
	counts      Counts
	sources     []CameraState
	unfit       []Unfit
	pulls       []Link
	outranked   map[string]string
	unforwarded map[string]time.Duration
	guests      map[string][media.MaxLayers]int // its viewers of other loops' cameras
}

// Part returns this loop's part of a Snapshot. It needs a Control of this loop, which need hold no other.
func (r *Relay) Part(now units.Instant) LoopPart {
	own := LoopPart{
		lag: r.lag.recent(now), counts: r.counts, sources: make([]CameraState, 0, r.weight/usualAudience),
		outranked: map[string]string{}, unforwarded: map[string]time.Duration{}, guests: map[string][media.MaxLayers]int{},
	}
	for c, o := range r.outlets {
		if o.remote() {
			own.guests[c.name] = o.layersSent(now)
			continue
		}
		own.pulls = c.appendPulls(own.pulls, now)
		if p := c.sendingInVain(now); p != nil {
			own.outranked[c.name] = p.name
		}
		if p := c.publisher(); p != nil && r.isEdge() && r.Publishes(c.name) && (c.uplink == nil || now.Sub(c.uplink.answeredAt) > standbySilence) {
			own.unforwarded[c.name] = now.Sub(p.began)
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

// AddParts completes an Outline with the parts of all the loops.
func (s *Snapshot) AddParts(parts []LoopPart) {
	var pulls []Link
	for _, part := range parts {
		s.Sources, s.Unfit, pulls = append(s.Sources, part.sources...), append(s.Unfit, part.unfit...), append(pulls, part.pulls...)
		s.Lag = max(s.Lag, part.lag)
		addUp(reflect.ValueOf(&s.Counts).Elem(), reflect.ValueOf(part.counts))
		maps.Copy(s.Outranked, part.outranked)
		maps.Copy(s.Unforwarded, part.unforwarded)
	}
	s.Links = sumLinks(pulls)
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
