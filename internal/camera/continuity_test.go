package camera

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// Both gaps are at the same place, and the numbers follow on across both.
func TestTheNextKeyframeTellsAPauseFromALostKeyframe(t *testing.T) {
	const gap, resumes = 3*30 + 2, 3*30 + 12
	for keyframes, paused := range map[string]bool{"": true, `-force_key_frames expr:eq(n,100) -forced-idr 1 `: false} {
		units := unitsIn(t, encodeTo(t, "flight.flv", "-vf tpad=stop=30 -s 96x64 -c:v libx264 -preset ultrafast -g 30 "+keyframes))
		for n := gap; paused && n < len(units); n++ {
			units[n].PTS, units[n].DTS = units[n].PTS+time.Second/3, units[n].DTS+time.Second/3
		}
		if !paused {
			units = slices.Delete(units, gap, resumes)
		}
		var c Continuity
		var doubted, acquitted bool
		for _, u := range units {
			doubted = c.Garbled(u) || doubted
			acquitted = acquitted || c.Acquits()
		}
		if !doubted || acquitted != paused {
			t.Errorf("paused %v: it is doubted: %v, and acquitted: %v", paused, doubted, acquitted)
		}
	}
}

func TestAKeyframesIDAloneTellsAShortPauseFromALostKeyframe(t *testing.T) {
	const gap = 17 // in the first interval, whose count is not known
	for rule, tc := range map[string]struct {
		keyframes string
		lost      int
	}{"a pause": {"0", 0}, "one is lost": {"eq(n,17)", 1}, "two are": {"eq(n,17)+eq(n,23)", 7}} {
		units := unitsIn(t, encodeTo(t, "flight.flv", "-s 96x64 -c:v libx264 -preset ultrafast -g 30 -forced-idr 1 -force_key_frames expr:"+tc.keyframes))
		for n := gap; tc.lost == 0 && n < len(units); n++ {
			units[n].PTS, units[n].DTS = units[n].PTS+2*frameTime, units[n].DTS+2*frameTime
		}
		var c Continuity
		var doubted, acquitted bool
		for _, u := range slices.Delete(units, gap, gap+tc.lost) {
			doubted = c.Garbled(u) || doubted
			acquitted = acquitted || c.Acquits()
		}
		if !doubted || acquitted != (tc.lost == 0) {
			t.Errorf("%s: it is doubted: %v, and acquitted: %v", rule, doubted, acquitted)
		}
	}
}

func unitsIn(t *testing.T, file string) (units []ingest.Unit) {
	stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, testkit.Must(os.Open(file))))
	defer stream.Close(nil)
	for u, err := stream.Read(); err == nil; u, err = stream.Read() {
		units = append(units, u)
	}
	return units
}
