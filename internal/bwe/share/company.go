package share

import (
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Company is known from so many signs, and no more are counted than make it certain.
	known, certain = 1, 6
	// presumed is what a common address counts for: a few ramps in which to prove itself.
	presumed = 4
	// apart is the factor between two rates that is not put down to error.
	apart = 1.07
	// A member that is certain asks alone after one ramp in so many.
	recheck = 12
	// A link that has carried wide times the video within ownLasts has no reason of its own to delay it.
	wide, ownLasts = 1.5, 15 * time.Second
	// A suspicion lasts so many ramps. If it comes to nothing, a rest follows, which doubles.
	tries                  = 3
	firstRest, longestRest = 5 * time.Second, 320 * time.Second
)

// company is whether others are behind a viewer's bottleneck.
//
// A crowd's link gives each viewer the same in ramp after ramp, and more to one who asks
// alone. A viewer's own link gives it no more then, and one that fades or has other traffic
// does not repeat itself. An address is only a presumption, since a carrier puts strangers
// behind one, and a campus gives each viewer its own.
type company struct {
	signs int8 // for it, less those against
	tries int8 // ramps that a suspicion has left

	// own is the most that the link has carried off the beat, in this stretch of time and the last.
	own       [2]units.Bitrate
	widest    units.Bitrate // ever
	ownFrom   units.Instant
	rest      time.Duration
	restUntil units.Instant
}

func (c *company) known() bool     { return c.signs >= known }
func (c *company) suspected() bool { return c.known() || c.tries > 0 }

// likely reports whether it rests on more than a reading that came twice.
func (c *company) likely() bool { return c.signs > known }

func (c *company) add(signs int8) { c.signs = min(max(c.signs+signs, 0), certain) }

func (c *company) presume(signs int8) { c.signs = max(c.signs, signs) }

// carried takes what the link has carried off the beat.
func (c *company) carried(now units.Instant, rate units.Bitrate) {
	if now.Sub(c.ownFrom) > ownLasts {
		c.own, c.ownFrom = [2]units.Bitrate{0, c.own[0]}, now
	}
	c.own[0], c.widest = max(c.own[0], rate), max(c.widest, rate)
}

// filled takes the news that the link was full at a rate, which is suspicious if it has carried more.
func (c *company) filled(now units.Instant, rate units.Bitrate) {
	if !c.suspected() && now >= c.restUntil && rate < max(c.own[0], c.own[1]) {
		c.tries = tries
	}
}

// askedTogether takes whether a reading on the beat repeated the last.
func (c *company) askedTogether(now units.Instant, repeated bool) {
	switch {
	case c.known() && !repeated:
		c.add(-1)
	case c.tries == 1:
		c.acquit(now)
	case c.tries > 0:
		c.tries--
	}
}

// askedAlone takes a reading off the beat, and the level on it.
func (c *company) askedAlone(now units.Instant, r Reading, level units.Bitrate) {
	if r.Level > level.Times(apart) {
		c.add(3)
	} else if r.Full && near(r.Level, level) { // anything lower was somebody else's doing
		if c.add(-3); !c.known() {
			c.acquit(now)
		}
	} else if r.Standing { // a link that is too full to ask is no place for ramps
		c.add(-1)
	}
}

func (c *company) acquit(now units.Instant) {
	c.rest = min(max(2*c.rest, firstRest), longestRest)
	c.tries, c.restUntil = 0, now.Add(c.rest)
}

// worthAsking reports whether to ask alone before the next ramp. Not all may, or they would not be alone.
func (c *company) worthAsking(random *rand.Rand) bool {
	return c.known() && (c.signs < certain || random.IntN(recheck) == 0)
}
