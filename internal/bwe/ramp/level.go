package ramp

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Margin is the factor between two readings of one ramp that is put down to error, and
	// WideMargin the same for readings of different ramps.
	Margin     = 1.07
	WideMargin = 1.12
	// Unlimited is more than any link has.
	Unlimited = 1000 * units.Gbps
	// A level rests on up to remembered readings, and is settled once it has three.
	remembered, SettledAfter = 5, 3
)

// Level is a fair share, as successive readings have it. The zero level is unknown.
//
// One odd reading of a settled level is put down to a keyframe or a passing
// burst. Two in a row that are alike are a change.
type Level struct {
	Readings [remembered]units.Bitrate `json:"readings"`
	N        int                       `json:"n"`
	Rate     units.Bitrate             `json:"rate"`              // their median
	Outlier  units.Bitrate             `json:"outlier,omitempty"` // the last reading, if it was not believed
	Full     bool                      `json:"full,omitempty"`    // the link was, at the newest reading that was believed
}

// Take adds a reading. If wary, a level that has yet to settle does not give way to one outlier either.
func (l *Level) Take(r Reading, wary bool) {
	was := l.Rate
	if r.Level == 0 || !r.Full && r.Level.Times(WideMargin) <= was || !r.Full && l.Full && r.Level <= was {
		return // nothing new
	}
	firm := l.N >= SettledAfter || wary && l.N > 0 && (l.Full || r.Level < was)
	seconded := Near(l.Outlier, r.Level) || l.Outlier > was && r.Level >= was // two rises need not be alike
	switch {
	case Near(r.Level, was) && (l.Full || !r.Full): // rates that were only passed must not outvote a limit
	case firm && !seconded:
		l.Outlier = r.Level
		return
	case Near(l.Outlier, r.Level):
		l.Readings[0], l.N = l.Outlier, 1
	default:
		l.N = 0
	}
	l.Readings[l.N%remembered] = r.Level
	l.N, l.Outlier, l.Full = l.N+1, 0, r.Full
	readings := l.Readings
	l.Rate = median(readings[:min(l.N, remembered)])
}

// Unsettle keeps the level, but has the next reading believed.
func (l *Level) Unsettle() { l.Readings[0], l.N = l.Rate, min(l.N, 1) }

// Scale changes the level and all that it rests on, by a factor that is known without a reading.
func (l *Level) Scale(factor float64) {
	for i := range l.Readings {
		l.Readings[i] = l.Readings[i].Times(factor)
	}
	l.Rate, l.Outlier = l.Rate.Times(factor), l.Outlier.Times(factor)
}

// Limited reports whether a reading has found a limit, believed or not. On a link with room for
// all there is none to settle: its ramps stop short of the level, and so add nothing to it.
func (l *Level) Limited() bool { return l.Full || l.Outlier != 0 }

// Repeated reports whether the link has been full at this level more than once, the last time included.
func (l *Level) Repeated() bool { return l.Full && l.N > 1 && l.Outlier == 0 }

// Sure reports whether the level is settled, and the last reading bore it out.
func (l *Level) Sure() bool { return l.N >= SettledAfter && l.Outlier == 0 }

// Near reports whether two rates are within WideMargin.
func Near(a, b units.Bitrate) bool { return a < b.Times(WideMargin) && b < a.Times(WideMargin) }

// Same reports whether they are within Margin.
func Same(a, b units.Bitrate) bool { return a < b.Times(Margin) && b < a.Times(Margin) }

// median sorts rates, and returns the middle of them.
func median(rates []units.Bitrate) units.Bitrate {
	if len(rates) == 0 {
		return 0
	}
	slices.Sort(rates)
	return (rates[(len(rates)-1)/2] + rates[len(rates)/2]) / 2
}
