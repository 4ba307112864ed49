package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A surge is shed once it has lasted for surgeAfter, which keyframes that come together do not. surgeKept of it stays for each such time.
	surgeAfter, surgeKept = 200 * time.Millisecond, 0.5
	// A loop that is less late than surgeLag is busy, but harms nobody.
	surgeLag = 3 * stall
	// For backlogFor after the host has held a loop up, cameras' backlogs and repairs look like a surge.
	backlogFor = time.Second
)

// surge tells a loop that its cameras have saturated from one that its host has slowed, which may pass by itself.
type surge struct {
	packets   int           // of cameras, in the shell's present period
	usual     float64       // a second, over the longer of the memories
	keptUpAt  units.Instant // when a period last was not saturated
	calmAt    units.Instant // when there last was no surge
	starvedAt units.Instant // when the host last held the loop up
	waryUntil units.Instant // a surge has been shed, so any growth may be its return
}

// surged takes the share of a period for which the loop worked. It returns how long the loop has stayed saturated,
// with its packets grown by enough to explain that.
func (r *Relay) surged(now units.Instant, elapsed time.Duration, share float64) time.Duration {
	s := &r.strain.surge
	rate, stalled := float64(s.packets)/elapsed.Seconds(), now.Sub(r.lag.stalledAt) <= caughtUp
	s.packets, s.usual = 0, s.usual+meanWeight(elapsed, memories[1])*(rate-s.usual)
	if stalled && rate < s.usual && (share >= saturated || elapsed >= surgeAfter) {
		s.starvedAt = now
	}
	keptUp := share < involved || share < saturated && elapsed < surgeAfter
	if keptUp {
		s.keptUpAt = now
	}
	// A scheduler favours a thread that mostly sleeps, so a loop may have had less room than it measured.
	growth := saturated / max(r.strain.means[1].Loop, easy.loop)
	if now < s.waryUntil {
		growth = 1
	}
	if !stalled || keptUp || rate < growth*s.usual {
		s.calmAt = now
	}
	if now.Sub(s.starvedAt) < backlogFor || r.lag.recent(now) < surgeLag {
		return 0
	}
	return now.Sub(s.calmAt)
}
