package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Company is known from so many signs, which takes two confirmations: other traffic may end just
	// in time for one. No more are counted than make it certain.
	known, certain = 4, 9
	// presumed is what a common address or a common delay counts for: two chances to prove itself.
	presumed = 7
	// Asking alone counts for more one way than the other. A neighbour who has left the
	// crowd does harm to all, and a stranger who has stayed in it only pads for nothing.
	confirmed, refuted = 3, 2
	// A suspicion lasts so many ramps, so that it takes in one that everybody is part of.
	tries = 3
	// If it comes to nothing a rest follows, each so many times longer than the last.
	firstRest, longestRest, restGrowth = 5 * time.Second, 320 * time.Second, 3
)

// company is whether others are behind a viewer's bottleneck. The zero company is none.
//
//	alone ── its link contradicts itself ──→ suspected ── it gets more off the beat ──→ known
//	  ↑                                          │                                       │
//	  └─────────────────── it gets no more off the beat than on it ──────────────────────┘
//
// A suspect takes no layer that a ramp has not allowed, so it harms no neighbours while it finds
// out. An address or a matching delay leads straight to known, and the same test leads out again:
// a carrier puts strangers behind one address, and two like links can fail at the same moment.
type company struct {
	signs int8 // for it, less those against
	tries int8 // ramps that a suspicion has left, counting the one under way

	// odd says that the last ramp found the link full where a private one would not have been.
	odd bool
	// gained is what the link has just carried off the beat, if that was more. The next ramp has yet to bear it out.
	gained units.Bitrate

	// limit is where the link has been full both on the beat and off it, for as long as ramps bear that out.
	// No likeness to other viewers counts meanwhile: their links are just like its own.
	limit units.Bitrate

	rest      time.Duration
	restUntil units.Instant
	// resumed says that the viewer has come from another relay. It may still be counted
	// there, and so seem to have a neighbour at its address.
	resumed bool
	// ignorant says that its layer was chosen while it took the link for its own.
	ignorant bool
}

func (c *company) known() bool     { return c.signs >= known }
func (c *company) suspected() bool { return c.known() || c.tries > 0 }

// likely reports whether it rests on more than the last of its signs.
func (c *company) likely() bool { return c.signs > known }

func (c *company) presume(signs int8) {
	if c.limit == 0 {
		c.signs, c.tries = max(c.signs, signs), 0
	}
}

// doubt lowers what an address counts for, unless a ramp off the beat has borne it out.
func (c *company) doubt(signs int8) {
	if c.signs <= presumed {
		c.signs = min(c.signs, signs)
	}
}

// introduce takes the news that another viewer has the same address.
func (c *company) introduce() {
	if !c.resumed {
		c.limit = 0
		c.presume(presumed)
	}
}

// resume takes up the count of another relay, which knew the viewer for longer than its address tells.
func (c *company) resume(signs int8) {
	*c = company{signs: min(max(signs, 0), certain), resumed: true}
}

func (c *company) suspect(now units.Instant) {
	if !c.suspected() && now >= c.restUntil {
		c.tries = tries + 1
	}
}

// ramped says that another ramp begins.
func (c *company) ramped(now units.Instant) {
	if c.tries == 1 {
		c.acquit(now)
	}
	c.tries = max(c.tries-1, 0)
}

func (c *company) confirm() {
	if c.signs = min(c.signs+confirmed, certain); c.known() {
		c.tries = 0
	}
}

func (c *company) refute(now units.Instant, signs int8) {
	if c.signs = max(c.signs-signs, 0); !c.known() {
		c.acquit(now)
	}
}

func (c *company) acquit(now units.Instant) {
	c.rest = min(max(restGrowth*c.rest, firstRest), longestRest)
	c.signs, c.tries, c.restUntil = 0, 0, now.Add(c.rest)
}
