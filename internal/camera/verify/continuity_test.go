package verify

import (
	"slices"
	"testing"
	"time"
)

// The pause and the loss are at the same place, and the numbers follow on across both.
func TestAPauseAndALostKeyframeAreBothDoubtedUntilTheNextKeyframe(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		keyframes               string
		gap, lost, pause, mends int
	}{
		{"0", 17, 0, 2, 30}, {"eq(n,17)", 17, 1, 0, 46}, {"eq(n,17)+eq(n,23)", 17, 7, 0, 46},
		{"0", 62, 0, 10, 90}, {"eq(n,70)", 62, 10, 0, 90},
		{"0", 31, 0, 1, 60}, {"eq(n,31)", 31, 1, 0, 60},
	} {
		units := unitsIn(t, encodeTo(t, "flight.flv", "-s 96x64 -c:v libx264 -preset ultrafast -g 30 -forced-idr 1 -force_key_frames expr:"+tc.keyframes))
		for n, by := tc.gap, time.Duration(tc.pause)*frameTime; n < len(units); n++ {
			units[n].PTS, units[n].DTS = units[n].PTS+by, units[n].DTS+by
		}
		var c Continuity
		for n, u := range slices.Delete(units, tc.gap, tc.gap+tc.lost) {
			if garbled := c.Garbled(u); garbled != (tc.gap <= n && n < tc.mends) || garbled && !c.Doubts() {
				t.Fatalf("%+v: picture %d may be garbled: %v, with no proof: %v", tc, n, garbled, c.Doubts())
			}
		}
	}
}

func TestADoubtDoesNotTakeThePlaceOfAProvedLoss(t *testing.T) {
	t.Parallel()
	units := unitsIn(t, encodeTo(t, "flight.flv", "-s 96x64 -c:v libx264 -preset ultrafast -g 30"))
	for n := 47; n < len(units); n++ {
		units[n].PTS, units[n].DTS = units[n].PTS+frameTime, units[n].DTS+frameTime
	}
	var c Continuity
	for n, u := range slices.Delete(units, 40, 41) {
		if garbled := c.Garbled(u); garbled != (40 <= n && n < 59) || garbled && c.Doubts() {
			t.Fatalf("picture %d may be garbled: %v, with no proof: %v", n, garbled, c.Doubts())
		}
	}
}

// RTP has no decoding timestamps, and those that are made up for the first B-frames are uneven.
func TestTimestampsThatBeginAgainAmongBFramesAreNoGap(t *testing.T) {
	t.Parallel()
	units := unitsIn(t, encodeTo(t, "flight.flv", "-s 96x64 -c:v libx264 -preset veryfast -g 30 -bf 3 -x264-params b-adapt=0:scenecut=0"))
	var c Continuity
	for n, u := range slices.Concat(units, units) {
		if u.DTS, u.NoDTS = u.PTS, true; c.Garbled(u) {
			t.Fatalf("picture %d may be garbled", n)
		}
	}
}
