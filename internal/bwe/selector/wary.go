package selector

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A link whose rate varies never gives a stretch of quiet to wait for. There a layer that has failed needs more room instead.
type wariness struct {
	most  [media.MaxLayers]float64 // so many times as much at first
	fades time.Duration            // over so long
	// credit is the share of the time that the layer had lasted, which counts as if it had passed since.
	credit float64
}

var (
	// A viewer's layer that had long held comes back as soon as the fade is over.
	viewerWariness = wariness{most: [media.MaxLayers]float64{1: 1.7, 2: 1.7}, fades: 22 * time.Second, credit: 1}
	// A camera's moves all of its viewers. Its lower step gains less, and a fade below it costs more.
	uplinkWariness = wariness{most: [media.MaxLayers]float64{1: 1.45, 2: 1.15}, fades: 20 * time.Second}
)

// toClimb returns the target from which a layer is taken.
func (s *Selector) toClimb(now units.Instant, in *Input, l media.Layer) units.Bitrate {
	from, m := in.Needs[l].Climb.From, &s.memory
	if !in.Varying || m.failures[l] == 0 {
		return from
	}
	w := &viewerWariness
	if in.Uplink {
		w = &uplinkWariness
	}
	passed := float64(now.Sub(m.failed)) + w.credit*float64(m.lasted[l])
	return from.Times(math.Pow(w.most[l], math.Exp(-passed/float64(w.fades))))
}
