package media

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// pause is a layer's last silence.
type pause struct{ began, ended units.Instant }

// pausedWith reports whether the layer fell silent together with another, which has not gone on without it for as long as wait.
func (m *Meter) pausedWith(now units.Instant, other *Meter, wait time.Duration) bool {
	together := func(last units.Instant) bool { return last.Sub(m.heard).Abs() < m.patience()/2 }
	justResumed := other.pause.ended != 0 && now.Sub(other.pause.ended) < wait
	return m.heard != 0 && (together(other.heard) || justResumed && together(other.pause.began))
}

// bridgePause keeps each layer live for as long as another is, when the whole camera pauses. Layers differ in frame
// rate and in the time that they take to encode, so any one may be the last to stop and the first to resume.
// Every viewer would be put on it, if it seemed to be the only one.
func (c *Camera) bridgePause(now units.Instant, ladder *Ladder) {
	var flowing LayerSet
	for l := range Layer(MaxLayers) {
		if ladder[l].Live {
			flowing = flowing.With(l)
		}
	}
	for l := range Layer(MaxLayers) {
		if flowing.Has(l) || c.Tracks[l].isTold(now) {
			continue
		}
		meter := &c.Tracks[l].meter
		for other := range Layer(MaxLayers) {
			wait := meter.patience()
			if other < l { // its viewers can have that one meanwhile, and a browser may come back with no other
				wait /= 3
			}
			if flowing.Has(other) && meter.pausedWith(now, &c.Tracks[other].meter, wait) {
				ladder[l].Live = true
			}
		}
	}
}
