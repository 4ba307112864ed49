package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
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

// watchedFor10s returns a story with one viewer, and that viewer's relay.
func watchedFor10s(t *testing.T, seed uint64, drifting bool) (tapped, *relay) {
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
	for _, r := range s.relays {
		if !drifting { // suspend would let a clock drift while it stands
			r.clock.DriftPPM = 0
		}
	}
	s.film(0)
	s.until(10*time.Second + time.Duration(seed)*37*time.Millisecond)
	return s, s.relays[s.shown[0][len(s.shown[0])-1].relay]
}

// Its host keeps only the first packets for it, and so not the viewer's goodbye.
func TestARelayWhoseClockStoodStillSoonStopsSendingToAViewerWhoHasLeft(t *testing.T) {
	wholeScenario(t)
	for seed := range uint64(20) {
		s, r := watchedFor10s(t, seed, true)
		wakes := s.world.Now() + 5*time.Second
		s.at(wakes-time.Microsecond, func() { r.waiting = r.waiting[:8] })
		s.suspend(r, 5*time.Second)
		s.until(wakes + 3*time.Second)
		late, _ := s.shownLate(0)
		if gap, over := s.longestGap(0, 10*time.Second), s.lastSent[r.index]-wakes; late > 0 || gap > time.Second || over > 240*time.Millisecond {
			t.Fatalf("seed %d: %d late frames, a gap of %v, and two feeds for %v", seed, late, gap, over)
		}
	}
}

// After the short stop the viewer is still there, and the frames that waited are on time. After the long one neither is so.
// In both, the host keeps only the first packets, and its network takes a moment to come back.
func TestARelayWhoseClockStoodStillCannotTellALongStopFromAShortOne(t *testing.T) {
	const kept, deaf = 8, 240 * time.Millisecond
	for seed := range uint64(5) {
		var heard [2][]string
		var sentFor [2]time.Duration
		for twin, stop := range []time.Duration{100 * time.Millisecond, 5 * time.Second} {
			s, r := watchedFor10s(t, seed, false)
			wakes := s.world.Now() + stop
			s.at(wakes-time.Microsecond, func() {
				r.waiting, r.overdue = r.waiting[:kept], nil
				r.suffer(&scenario.Fault{At: wakes, For: deaf, Do: scenario.Isolate, From: scenario.All, Direction: scenario.Inbound})
			})
			r.noteInput(&heard[twin])
			s.suspend(r, stop)
			s.until(wakes + deaf - time.Millisecond)
			inStop := len(heard[twin])
			sentFor[twin] = s.lastSent[r.index] - wakes
			shownFromIt := slices.ContainsFunc(s.shown[0], func(f shown) bool { return f.relay == r.index && f.at > wakes })
			s.until(wakes + 3*time.Second)
			if late, _ := s.shownLate(0); late > 0 || shownFromIt != (twin == 0) {
				t.Errorf("seed %d, after %v: %d late frames were shown, and what waited was shown = %v", seed, stop, late, shownFromIt)
			}
			heard[twin] = heard[twin][:inStop]
		}
		if requireSameInput(t, heard); sentFor[0] < 0 || sentFor[0] != sentFor[1] {
			t.Errorf("seed %d: on waking it sent for %v", seed, sentFor)
		}
	}
}
