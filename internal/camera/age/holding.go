package age

import (
	"slices"
	"time"
)

// Holding learns how many pictures our own decoder keeps back, beyond what Reordering counts.
//
// A decoder waits for as many pictures as the stream says may be reordered, whether
// or not any is. The timestamps do not show that, but the packets that have gone in
// by the time that a picture comes out do.
type Holding struct {
	packets int
	inside  []packet // whose pictures are yet to come out
	lately  []int    // how many each of the last pictures waited for
}

type packet struct {
	dts, pts time.Duration
	nth      int
}

// Packet takes the timestamps of the next one to go in.
func (h *Holding) Packet(dts, pts time.Duration) {
	h.packets++
	h.inside = append(h.inside[max(0, len(h.inside)-4*deepest):], packet{dts, pts, h.packets})
}

// Packets returns how many have gone in.
func (h *Holding) Packets() int { return h.packets }

// Picture takes one that came out when so many packets had gone in, and returns the delay in frames.
// That is the median of the last few, since packets and pictures are heard of by different ways.
func (h *Holding) Picture(pts time.Duration, packets int) int {
	const kept = 15
	// It has no packet if the stream has no timestamps of its own, and the decoder has guessed another.
	if own := slices.IndexFunc(h.inside, func(p packet) bool { return (p.pts - pts).Abs() <= rounding }); own >= 0 {
		waited := 0
		for _, p := range h.inside[own+1:] {
			if p.nth <= packets && p.dts > pts+rounding {
				waited++
			}
		}
		if waited < deepest { // no decoder waits for so many, so they were queued
			h.lately = append(h.lately[max(0, len(h.lately)-kept+1):], waited)
		}
	}
	return h.Pass(pts)
}

// Pass is Picture for one that came in a rush, and shows nothing: the packets behind it may only have been queued.
func (h *Holding) Pass(pts time.Duration) int {
	h.inside = slices.DeleteFunc(h.inside, func(p packet) bool { return p.pts <= pts+rounding })
	if len(h.lately) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(h.lately))[len(h.lately)/2]
}
