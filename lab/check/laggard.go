package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Laggard is one of the viewers with the least good-picture time, and where the
// rest of its time went. The four shares are of counted time.
type Laggard struct {
	Viewer  string  `json:"viewer"`
	Good    float64 `json:"good"`
	Frozen  float64 `json:"frozen"`
	TooLow  float64 `json:"too_low"`
	TooHigh float64 `json:"too_high"`
	// From and For are its longest stretch without a good picture, in seconds.
	From float64 `json:"longest_from_s"`
	For  float64 `json:"longest_for_s"`
}

func (l Laggard) String() string {
	return fmt.Sprintf("%s: %.2f%% good, %.2f%% frozen, %.2f%% too low, %.2f%% too high; longest %.1f s from %.1f s",
		l.Viewer, 100*l.Good, 100*l.Frozen, 100*l.TooLow, 100*l.TooHigh, l.For, l.From)
}

// laggardsOf returns those who lost any time.
func laggardsOf(scores []score) (laggards []Laggard) {
	for i := range scores {
		if s := &scores[i]; s.good < s.counted {
			share := func(d time.Duration) float64 { return ratio(float64(d), float64(s.counted)) }
			laggards = append(laggards, Laggard{
				Viewer: s.viewer.Name, Good: s.goodShare(), Frozen: s.frozenShare(), TooLow: share(s.tooLow), TooHigh: share(s.tooHigh),
				From: s.longestBad.From.Seconds(), For: s.longestBad.Length().Seconds(),
			})
		}
	}
	return laggards
}

// worstFew keeps the few worst off, worst first.
func worstFew(laggards []Laggard) []Laggard {
	slices.SortStableFunc(laggards, func(a, b Laggard) int { return cmp.Compare(a.Good, b.Good) })
	return laggards[:min(len(laggards), fewestWorst)]
}
