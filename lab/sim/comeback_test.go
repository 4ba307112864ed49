package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// While a camera is away, the relay's bound on its clock and the viewer's each run on
// by their own quartz. So the next encoder's timestamps must not carry on from the relay's.
func TestNoFrameIsLateWhenACameraComesBackAfterAWhile(t *testing.T) {
	for _, tc := range []struct {
		away time.Duration
		ppm  int // of the viewer's clock
	}{{5 * time.Second, -100}, {20 * time.Minute, 0}, {20 * time.Minute, -100}, {35 * time.Minute, -50}} {
		back := 20*time.Second + tc.away
		s := newStory(t, 1, fmt.Sprintf(`
duration: 1h
links:
  mast: {capacity: 8Mbps, delay: 20ms}
  van: {capacity: 2Mbps, delay: 10ms, queue: {size: 2s}, steps: [{at: %v, capacity: 150kbps}]}
cameras:
  - {name: drone, path: [mast], layers: [300kbps], encode_delay: 60ms}
  - {name: again, path: [mast], layers: [300kbps], encode_delay: 60ms}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, clock: {drift_ppm: %d}}
`, back+5*time.Second, tc.ppm))
		s.film(0)
		s.until(20 * time.Second)
		s.quit(0)
		s.until(back)
		s.film(1)
		s.until(back + time.Minute)
		if late, oldest := s.shownLate(0); late > 0 {
			t.Errorf("away for %v, at %d ppm: %d frames were shown late, the worst %v after capture", tc.away, tc.ppm, late, oldest)
		}
	}
}

const restartsOnThreeRelays = `
duration: 10m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 20ms}
  office: {capacity: 10Mbps, delay: 15ms}
cameras:
  - {name: drone, path: [mast]}
  - {name: again, path: [mast]}
viewers:
  - {name: crew, count: 3, path: [office], watch: {cameras: drone}}
`

// If a feed shifted the timestamps of an encoder that has restarted, the next relay's would not.
func TestADrainFreezesNobodyWhoseCameraOnceRestarted(t *testing.T) {
	for seed := uint64(1); seed <= 8; seed++ {
		s := newStory(t, seed, restartsOnThreeRelays+"faults: [{at: 80s, do: drain, relay: busiest}]")
		s.film(0)
		s.until(40 * time.Second)
		s.unplug(0)
		s.film(1)
		s.until(90 * time.Second)
		if gap := s.longestGap(0, 79*time.Second); gap > 200*time.Millisecond {
			t.Errorf("seed %d: the drain froze the picture for %v", seed, gap)
		}
	}
}

// shownLate returns how many frames a viewer was shown past the deadline, and the age of the oldest.
func (s *story) shownLate(viewer int) (frames int, oldest time.Duration) {
	for _, f := range s.shown[viewer] {
		if oldest = max(oldest, f.at-f.of.At); f.at-f.of.At > media.Deadline {
			frames++
		}
	}
	return frames, oldest.Round(time.Millisecond)
}
