package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Sharing is known from this score, which takes two confirmations: other traffic may end just
	// in time for one. The score goes no higher than certain.
	known, certain = 4, 9
	// presumed is what a common address or a common delay counts for: two chances to prove itself.
	presumed = 7
	// A ramp repeated alone counts for more one way than the other. A neighbour who has left the
	// crowd does harm to all, and a stranger who has stayed in it only pads for nothing.
	confirmed, refuted = 3, 2
	// A suspicion lasts so many ramps, so that it takes in one that everybody is part of.
	suspicionRamps = 3
	// If it comes to nothing a rest follows, each so many times longer than the last.
	firstRest, longestRest, restGrowth = 5 * time.Second, 320 * time.Second, 3
)

// evidence is whether others are behind a viewer's bottleneck. The zero evidence says not.
//
//	alone ── its link contradicts itself ──→ suspected ── it gets more by itself ────→ known
//	  ↑                                          │                                       │
//	  └─────────────────── it gets no more by itself than with all ──────────────────────┘
//
// A suspect takes no layer that a ramp has not allowed, so it harms no neighbours while it finds
// out. An address or a matching delay leads straight to known, and the same test leads out again:
// a carrier puts strangers behind one address, and two like links can fail at the same moment.
type evidence struct {
	score     int8 // what speaks for it, less what speaks against
	rampsLeft int8 // ramps that a suspicion has left, counting the one under way

	// anomalous says that the last ramp found the link full where a private one would not have been.
	anomalous bool
	// gained is what the link has just carried in a ramp of its own, if that was more. The next ramp has yet to bear it out.
	gained units.Bitrate

	// limit is where the link has been full both in a common ramp and alone, for as long as ramps bear that out.
	// No likeness to other viewers counts meanwhile: their links are just like its own.
	limit units.Bitrate

	rest      time.Duration
	restUntil units.Instant
	// resumed says that the viewer has come from another relay. It may still be counted
	// there, and so seem to have a neighbour at its address.
	resumed bool
	// choseAlone says that its layer was chosen while it took the link for its own.
	choseAlone bool
}

func (c *evidence) known() bool     { return c.score >= known }
func (c *evidence) suspected() bool { return c.known() || c.rampsLeft > 0 }

// likely reports whether it rests on more than the least score.
func (c *evidence) likely() bool { return c.score > known }

func (c *evidence) presume(score int8) {
	if c.limit == 0 {
		c.score, c.rampsLeft = max(c.score, score), 0
	}
}

// doubt lowers what an address counts for, unless a ramp repeated alone has borne it out.
func (c *evidence) doubt(score int8) {
	if c.score <= presumed {
		c.score = min(c.score, score)
	}
}

// introduce takes the news that another viewer has the same address.
func (c *evidence) introduce() {
	if !c.resumed {
		c.limit = 0
		c.presume(presumed)
	}
}

// resume takes up the score of another relay, which knew the viewer for longer than its address tells.
func (c *evidence) resume(score int8) {
	*c = evidence{score: min(max(score, 0), certain), resumed: true}
}

func (c *evidence) suspect(now units.Instant) {
	if !c.suspected() && now >= c.restUntil {
		c.rampsLeft = suspicionRamps + 1
	}
}

// ramped says that another ramp begins.
func (c *evidence) ramped(now units.Instant) {
	if c.rampsLeft == 1 {
		c.dismiss(now)
	}
	c.rampsLeft = max(c.rampsLeft-1, 0)
}

func (c *evidence) confirm() {
	if c.score = min(c.score+confirmed, certain); c.known() {
		c.rampsLeft = 0
	}
}

func (c *evidence) refute(now units.Instant, score int8) {
	if c.score = max(c.score-score, 0); !c.known() {
		c.dismiss(now)
	}
}

func (c *evidence) dismiss(now units.Instant) {
	c.rest = min(max(restGrowth*c.rest, firstRest), longestRest)
	c.score, c.rampsLeft, c.restUntil = 0, 0, now.Add(c.rest)
}
