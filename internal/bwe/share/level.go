package share

import (
	"slices"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// alike is the factor within which two readings are of the same fair share.
	alike = 1.12
	// A level rests on up to remembered readings, and is settled once it has three.
	remembered, settledAfter = 5, 3
)

// level is a fair share, as successive readings have it. The zero level is unknown.
//
// One odd reading of a settled level is put down to a keyframe or a passing
// burst. Two in a row that are alike are a change.
type level struct {
	Readings [remembered]units.Bitrate `json:"readings"`
	N        int                       `json:"n"`
	Rate     units.Bitrate             `json:"rate"`           // their median
	Odd      units.Bitrate             `json:"odd,omitempty"`  // the last reading, if it was not believed
	Full     bool                      `json:"full,omitempty"` // the link was, at the newest reading that was believed
}

func (l *level) take(r Reading, wary bool) {
	was := l.Rate
	if r.Level == 0 || !r.Full && r.Level.Times(alike) <= was || !r.Full && l.Full && r.Level <= was {
		return // nothing new
	}
	switch {
	case near(r.Level, was) && (l.Full || !r.Full): // rates that were only passed must not outvote a limit
	case (l.N >= settledAfter || wary && l.N > 0 && (l.Full || r.Level < was)) && !near(l.Odd, r.Level) && (l.Odd <= was || r.Level < was):
		l.Odd = r.Level
		return
	case near(l.Odd, r.Level):
		l.Readings[0], l.N = l.Odd, 1
	default:
		l.N = 0
	}
	l.Readings[l.N%remembered] = r.Level
	l.N, l.Odd, l.Full = l.N+1, 0, r.Full
	readings := l.Readings
	l.Rate = median(readings[:min(l.N, remembered)])
}

// unsettle keeps the level, but has the next reading believed.
func (l *level) unsettle() { l.Readings[0], l.N = l.Rate, min(l.N, 1) }

// met reports whether a reading has found a limit, believed or not. On a link with room for
// all there is none to settle: its ramps stop short of the level, and so add nothing to it.
func (l *level) met() bool { return l.Full || l.Odd != 0 }

// repeated reports whether the link has been full at this level more than once, the last time included.
func (l *level) repeated() bool { return l.Full && l.N > 1 && l.Odd == 0 }

// sure reports whether the level is settled, and the last reading bore it out.
func (l *level) sure() bool { return l.N >= settledAfter && l.Odd == 0 }

func near(a, b units.Bitrate) bool { return a < b.Times(alike) && b < a.Times(alike) }

func same(a, b units.Bitrate) bool { return a < b.Times(apart) && b < a.Times(apart) }

// median sorts rates, and returns the middle of them.
func median(rates []units.Bitrate) units.Bitrate {
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return (rates[(len(rates)-1)/2] + rates[len(rates)/2]) / 2
}
