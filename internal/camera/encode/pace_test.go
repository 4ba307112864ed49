package encode

import (
	"math"
	"testing"
	"time"
)

func TestASourceThatSlowsDownLosesNoMorePictures(t *testing.T) {
	thin, stamp := thinning{every: 2, interval: time.Second / 30}, time.Duration(0)
	for _, tc := range []struct{ fps, kept int }{{60, 30}, {8, 8}, {30, 30}, {60, 30}} {
		kept := 0
		for range tc.fps {
			if stamp += time.Second / time.Duration(tc.fps); thin.keeps(stamp.Round(time.Millisecond)) {
				kept++
			}
		}
		if kept != tc.kept {
			t.Errorf("of %d pictures a second, %d were kept", tc.fps, kept)
		}
	}
}

func TestEncodersStartAgainOnlyForALastingChangeOfRate(t *testing.T) {
	type stretch struct{ fps, seconds int } // with no pictures, the timestamps step by so many seconds
	for _, tc := range []struct {
		rule    string
		source  []stretch
		changes int
		want    float64
	}{
		{"a source that speeds up is followed", []stretch{{25, 10}, {30, 4}}, 1, 30},
		{"and back again", []stretch{{10, 10}, {30, 10}, {5, 40}}, 2, 10},
		{"but not each time that it wavers", []stretch{{10, 5}, {30, 5}, {10, 20}, {30, 5}, {10, 20}}, 1, 30},
		{"a burst is no change", []stretch{{30, 5}, {0, 1}, {60, 1}, {30, 5}}, 0, 30},
		{"nor are jumps of the timestamps", []stretch{{30, 5}, {0, -100}, {30, 5}, {0, 1000}, {30, 5}}, 0, 30},
	} {
		first := float64(tc.source[0].fps)
		f, changes, stamp := FrameRate{Rate: first, Least: first}, 0, time.Duration(0)
		for _, s := range tc.source {
			for n := range s.fps * s.seconds {
				if f.Changed(stamp + time.Duration(n)*time.Second/time.Duration(s.fps)) {
					changes++
				}
			}
			stamp += time.Duration(s.seconds) * time.Second
		}
		if changes != tc.changes || math.Round(f.Rate) != tc.want {
			t.Errorf("%s: %d changes, to %.1f", tc.rule, changes, f.Rate)
		}
	}
}
