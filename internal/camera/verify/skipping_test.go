package verify

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// withheldOf returns the share of a whole stream's pictures that are withheld, each from a doubt to the next keyframe.
func withheldOf(codec string, interval int, skipsBefore func(n int) bool) float64 {
	const pictures = 90_000
	var at time.Duration
	stamp := func(n int) time.Duration {
		if skipsBefore(n) {
			at += frameTime
		}
		at += frameTime
		return at
	}
	var withheld, until int
	for _, n := range lossesFound(codec, interval, pictures, stamp, noneLost) {
		if n >= until {
			until = (n/interval + 1) * interval
			withheld += until - n
		}
	}
	return float64(withheld) / pictures
}

// The failures are the figures of docs/reference/picture-checks.md. No header can mend them, so a fix must bring other clues.
func TestAHealthyEncoderThatSkipsPicturesIsNotDark(t *testing.T) {
	if testkit.KnownBug(t, "of its pictures are withheld") {
		return
	}
	for _, codec := range []string{"h264", "hevc"} {
		for _, interval := range []int{30, 60, 150, 300} {
			random := rand.New(rand.NewPCG(55, 0))
			oneIn := func(n int) func(int) bool { return func(int) bool { return random.IntN(n) == 0 } }
			for _, skips := range []struct {
				which  string
				before func(int) bool
			}{
				{"one in 1,000", oneIn(1000)}, {"one in 100", oneIn(100)}, {"one in 7", oneIn(7)},
				{"the one after each keyframe", func(n int) bool { return n%interval == 1 }},
			} {
				if share := withheldOf(codec, interval, skips.before); share > 0 {
					t.Errorf("%s with a keyframe in %d skips %s, and %.2f%% of its pictures are withheld", codec, interval, skips.which, 100*share)
				}
			}
		}
	}
}
