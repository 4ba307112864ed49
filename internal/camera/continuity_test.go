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

func unitsIn(t *testing.T, file string) (units []ingest.Unit) {
	stream := testkit.Must(ingest.OpenPipe(t.Context(), ingest.Config{}, testkit.Must(os.Open(file))))
	defer stream.Close(nil)
	for u, err := stream.Read(); err == nil; u, err = stream.Read() {
		units = append(units, u)
	}
	return units
}
