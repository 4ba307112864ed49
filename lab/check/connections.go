package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/record"
)

// carrying is how long a TCP connection counts after its last packet. One that waits out a timeout still carries the video.
const carrying = time.Second

// connections is when each TCP connection carried a viewer's video, by its number in the record.
// Only one session does at a time, or one_feed is broken.
type connections [record.MaxConnections]Times

func (c *connections) send(e *record.Send) {
	if e.Kind != record.Resent {
		c[e.Connection].add(e.At, e.At+carrying)
	}
}

// beyondReno returns, by layer, when several connections carried the viewer's video, and as many of Reno's forbid that layer.
func (v *viewer) beyondReno() (forbidden [maxLayers]Times) {
	if !slices.ContainsFunc(v.connections[1:], func(t Times) bool { return len(t) > 0 }) {
		return forbidden
	}
	var changes []time.Duration
	for _, s := range slices.Concat(v.connections[:]...) {
		changes = append(changes, s.From, s.To)
	}
	for i := range v.watches {
		w := &v.watches[i]
		for piece := range cut(w.Span, append(v.moments(w), changes...)) {
			var n units.Bitrate
			for _, carried := range v.connections {
				if carried.has(piece.From) {
					n++
				}
			}
			one := v.paths[w.ways.At(piece.From).own].reno(piece.From)
			for layer := range w.camera.ladder {
				forbidden[layer].addIf(n > 1 && one < Unlimited && layer > w.camera.ladder.allowed(n*one), piece)
			}
		}
	}
	return forbidden
}
