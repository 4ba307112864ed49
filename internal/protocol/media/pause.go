package media

import "github.com/steadycast/steadycast/internal/base/units"

// pause is a layer's last silence.
type pause struct{ began, ended units.Instant }

// pausedWith reports whether the layer fell silent together with another, which has not gone on without it for long.
func (m *Meter) pausedWith(now units.Instant, other *Meter) bool {
	together := func(last units.Instant) bool { return last.Sub(m.heard).Abs() < m.patience()/2 }
	justResumed := other.pause.ended != 0 && now.Sub(other.pause.ended) < m.patience()
	return m.heard != 0 && (together(other.heard) || justResumed && together(other.pause.began))
}

// bridgePause keeps a layer live for as long as a higher one is, when the whole camera pauses. Layers differ in frame
// rate and in the time that they take to encode, so the top one may be the last to stop and the first to resume.
// Every viewer would be put on it, if it seemed to be the only one.
func (c *Camera) bridgePause(now units.Instant, ladder *Ladder) {
	for l := range MaxLayers - 1 {
		if ladder[l].Live || c.Tracks[l].isTold(now) {
			continue
		}
		for above := l + 1; above < MaxLayers; above++ {
			if ladder[above].Live && c.Tracks[l].meter.pausedWith(now, &c.Tracks[above].meter) {
				ladder[l].Live = true
			}
		}
	}
}
