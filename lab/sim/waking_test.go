package sim

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/record"
)

// tapped is a story that notes when each relay last sent video.
type tapped struct {
	*story
	lastSent map[int]time.Duration
}

func (s tapped) Send(e record.Send) {
	if e.Kind != record.Padding {
		s.lastSent[e.Relay] = e.At
	}
}

// Its host keeps only the first packets for it, and so not the viewer's goodbye.
func TestARelayWhoseClockStoodStillSendsNothingToAViewerWhoHasLeft(t *testing.T) {
	if wholeScenario(t); testkit.KnownBug(t, "sent old video to a viewer who had left") {
		return
	}
	overlaps := 0
	for seed := range uint64(20) {
		s := tapped{newStory(t, seed, `
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 20ms}
  van: {capacity: 10Mbps, delay: 20ms}
cameras: [{name: drone, path: [mast], layers: [300kbps]}]
viewers: [{name: crew, path: [van], watch: {cameras: drone}}]
`), map[int]time.Duration{}}
		s.sink = s
		s.film(0)
		s.until(10*time.Second + time.Duration(seed)*37*time.Millisecond)
		r, wakes := s.relays[s.shown[0][len(s.shown[0])-1].relay], s.world.Now()+5*time.Second
		s.at(wakes-time.Microsecond, func() { r.waiting = r.waiting[:8] })
		s.suspend(r, 5*time.Second)
		s.until(wakes + 3*time.Second)
		late, _ := s.shownLate(0)
		if gap, over := s.longestGap(0, 10*time.Second), s.lastSent[r.index]-wakes; late > 0 || gap > time.Second || over > 240*time.Millisecond {
			t.Fatalf("seed %d is worse than is known: %d late frames, a gap of %v, and two feeds for %v", seed, late, gap, over)
		} else if over >= 0 {
			overlaps++
		}
	}
	if overlaps > 0 {
		t.Errorf("on %d seeds it sent old video to a viewer who had left", overlaps)
	}
}
