package sim

import (
	"fmt"
	"testing"
	"time"
)

// Timestamps wrap every 13.3 hours, so after half of that the last frame seems to be from the future.
func TestThePictureComesBackWhicheverLinkWasDownAllNight(t *testing.T) {
	if testing.Short() {
		t.Skip("a night takes seconds")
	}
	const night = 7 * time.Hour
	const morning = 30*time.Second + night
	for _, cut := range []string{"mast", "van"} {
		t.Run(cut, func(t *testing.T) {
			t.Parallel()
			outages := map[string]string{cut: fmt.Sprintf(", outages: [{at: 30s, for: %v}]", night)}
			s := newStory(t, 1, fmt.Sprintf(`
duration: 14h
relays: 2
links:
  mast: {capacity: 2Mbps, delay: 20ms%s}
  van: {capacity: 2Mbps, delay: 10ms%s}
cameras:
  - {name: drone, path: [mast], layers: [20kbps, 200kbps], fps: 5, keyframe_ratio: 2}
viewers:
  - {name: stayed, path: [van], watch: {cameras: drone}}
  - {name: early, path: [van], watch: {cameras: drone}, join: {at: %v, over: 1s}}
`, outages["mast"], outages["van"], morning-time.Minute))
			s.film(0)
			s.until(morning + time.Minute)
			for viewer := range 2 {
				if gap := s.longestGap(viewer, morning+10*time.Second); gap > 500*time.Millisecond {
					t.Errorf("viewer %d: a gap of %v in the morning", viewer, gap)
				}
			}
		})
	}
}
