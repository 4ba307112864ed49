package encode

import (
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/steadycast/steadycast/internal/base/units"
)

// In a still scene libvpx's rate control sinks to its least quantiser, and learns that frames cost nothing there. It then makes
// the first frame of a movement, and the one after a keyframe, at that quantiser whatever its bitrate: ten times what a thin
// uplink takes in a frame's time. ffmpeg cannot be given a new quantiser, but it can mark a region of interest to be coarse.
// So those frames are all coarse, and the picture is then given back to the rate control a band at a time.
// See journal/decisions/cameras/a-still-scene-on-a-thin-uplink.md.

const (
	// bands is the number of steps in which the picture is refined, from the top down.
	bands = 16
	// markTicks is the unit of an encoder's timestamps. The remainder says whether a picture is a keyframe, and how many bands are coarse.
	markTicks = 40
	// longestHold is how many frames a band may wait for the last one to be paid for.
	longestHold = 3
	// The rate control sinks to its least quantiser in sinkFor frames, and has learnt what a movement costs after settleFor.
	sinkFor, settleFor = 3, 15
	// mostDebt is in mean frames.
	mostDebt = 4

	// Change is in levels of luma from one picture to the next. Under stillChange a scene is still,
	// and a movement begins with suddenChange times the usual change, and leastMovement more.
	stillChange, suddenChange, leastMovement = 1.5, 3, 1
)

// coarseBands returns the filters that mark as many bands as each picture's timestamp says, from the bottom.
// A mark stands until the next, so the whole picture has one too, which changes nothing.
func coarseBands(ticksPerSecond int) string {
	var filters strings.Builder
	for n := bands; n > 0; n-- {
		fmt.Fprintf(&filters, ",addroi=0:ih*%d/%d:iw:ih:1,sidedata=delete:REGIONS_OF_INTEREST:enable='lt(mod(round(t*%d),%d),%d)'",
			bands-n, bands, ticksPerSecond, markTicks, 2*n)
	}
	return filters.String() + ",addroi=0:0:iw:ih:0"
}

// refinement decides how much of each picture is coarse.
type refinement struct {
	made atomic.Int64 // bytes, since the last picture

	scene   scene
	coarse  int         // bands
	keyed   bool        // the last picture was a keyframe, and the rate control has not settled
	held    int         // frames since a band was refined
	debt    units.Bytes // made beyond the budget
	overran bool        // the bands that have been refined cost more than that
	settled int         // frames of movement with no band coarse
}

// next takes a picture that is to cost budget, and returns how many of its bands are coarse.
// A keyframe is itself coarse only if its layer is short of bits.
func (r *refinement) next(p Picture, keyframe, short bool, budget units.Bytes) int {
	r.debt = min(max(0, r.debt+units.Bytes(r.made.Swap(0))-budget), mostDebt*budget)
	changed := r.scene.add(p.Pixels.I420[:p.Width*p.Height])
	follows := r.keyed
	r.settled++
	if r.scene.still || r.coarse > 0 || changed {
		r.settled = 0
	}
	r.keyed = keyframe && r.settled < settleFor
	r.held++
	r.overran = r.overran || r.coarse < bands && r.debt == mostDebt*budget
	switch {
	case !p.thin, keyframe && !(r.keyed && short):
		r.coarse = 0
	case keyframe, follows, changed:
		r.coarse, r.held, r.overran = bands, 0, false
	case r.coarse == bands && r.scene.still && r.held < sinkFor:
	case r.debt == 0 || r.held > longestHold:
		r.coarse, r.held = max(r.coarse-1, 0), 0
	}
	return r.coarse
}

// paces reports whether the bands set the rate. The rate control is then given all its bits, which holds it at its least quantiser.
// If that sank later, it would refine all the bands again in one frame.
func (r *refinement) paces() bool {
	return r.coarse > 0 && r.scene.still && !r.overran
}

// scene tells a still scene from one that moves, by samples of its luma.
type scene struct {
	still bool
	usual float64 // change
	sums  []int32
}

// add takes the next picture, and reports whether the scene has come to rest with it, or has begun to move.
func (s *scene) add(luma []byte) (changed bool) {
	const memory = 4
	first := s.sums == nil
	change := s.change(luma)
	sudden := change > suddenChange*s.usual+leastMovement
	switch {
	case first: // with nothing to go by, a keyframe is safer coarse
		s.still = true
		return false
	case sudden, !s.still && change < stillChange:
		s.still, s.usual = change < stillChange, change
		return true
	}
	s.usual += (change - s.usual) / memory
	s.still = s.still && s.usual < 2*stillChange
	return false
}

// change returns the mean difference from the last picture.
func (s *scene) change(luma []byte) float64 {
	const samples, run = 1021, 16 // a prime spreads the samples over the columns, and a run of pixels averages a sensor's noise out
	if s.sums == nil {
		s.sums = make([]int32, samples)
	}
	var total int32
	for i, before := range s.sums {
		var sum int32
		at := i * max(len(luma)-run, 0) / samples
		for _, level := range luma[at:min(at+run, len(luma))] {
			sum += int32(level)
		}
		s.sums[i], total = sum, total+max(sum-before, before-sum)
	}
	return float64(total) / samples / run
}
