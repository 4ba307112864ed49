package share

import (
	"slices"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// alike is the factor within which two readings are of the same fair share.
	alike = 1.12
	// A level rests on up to remembered readings, and is settled once it has three.
	remembered, settledAfter = 7, 3
)

// level is a fair share, as successive readings have it. The zero level is unknown.
//
// One odd reading of a settled level is put down to a keyframe or a passing
// burst. Two in a row that are alike are a change.
type level struct {
	readings [remembered]units.Bitrate
	n        int
	rate     units.Bitrate // their median
	odd      units.Bitrate // the last reading, if it was not believed
	full     bool          // the link was, at the newest reading that was believed
}

func (l *level) take(r Reading) {
	was := l.rate
	if r.Level == 0 || !r.Full && r.Level.Times(alike) <= was || !r.Full && l.full && r.Level <= was {
		return // nothing new
	}
	switch {
	case near(r.Level, was) && (l.full || !r.Full): // rates that were only passed must not outvote a limit
	case l.n >= settledAfter && !near(l.odd, r.Level) && (l.odd <= was || r.Level < was):
		l.odd = r.Level
		return
	case near(l.odd, r.Level):
		l.readings[0], l.n = l.odd, 1
	default:
		l.n = 0
	}
	l.readings[l.n%remembered] = r.Level
	l.n, l.odd, l.full = l.n+1, 0, r.Full
	readings := l.readings
	l.rate = median(readings[:min(l.n, remembered)])
}

// unsettle keeps the level, but has the next reading believed.
func (l *level) unsettle() { l.readings[0], l.n = l.rate, min(l.n, 1) }

// sure reports whether the level is settled, and the last reading bore it out.
func (l *level) sure() bool { return l.n >= settledAfter && l.odd == 0 }

// least returns the lowest of the readings.
func (l *level) least() units.Bitrate { return slices.Min(l.readings[:min(max(l.n, 1), remembered)]) }

func near(a, b units.Bitrate) bool { return a < b.Times(alike) && b < a.Times(alike) }

// median sorts rates, and returns the middle of them.
func median(rates []units.Bitrate) units.Bitrate {
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return (rates[(len(rates)-1)/2] + rates[len(rates)/2]) / 2
}
