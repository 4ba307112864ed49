package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// stranding tells a story on several seeds, half of them without the Bus. Viewer 0 has watched for ten seconds when it begins, and viewer 1 joins at 20 s.
func stranding(t *testing.T, relays int, tell func(t *testing.T, s *story)) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprintf("%d relays, seed %d", relays, seed), func(t *testing.T) {
			t.Parallel()
			faults := "[]"
			if seed%2 == 0 {
				faults = "[{at: 5s, do: control_down}]"
			}
			s := newStory(t, seed, fmt.Sprintf(`
duration: 3m
relays: %d
links:
  mast: {capacity: 8Mbps, delay: 15ms}
  van: {capacity: 4Mbps, delay: 15ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: early, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 100ms}}
  - {name: late, path: [van], watch: {cameras: drone}, join: {at: 20s, over: 1ms}}
faults: %s
`, relays, faults))
			s.film(0)
			s.until(11*time.Second + time.Duration(seed)*137*time.Millisecond%time.Second)
			tell(t, s)
		})
	}
}

// sunder parts the camera's relay, and in a larger cluster its standby's, from the rest. The camera still reaches all.
func (s *story) sunder() {
	stats := s.encoders[0].Stats()
	if s.byAddress[stats.Relay].side = 1; len(s.relays) > 2 {
		s.byAddress[stats.Standby].side = 1
	}
}

// confine lets a viewer reach only the relays of one side.
func (s *story) confine(viewer, side int) {
	h := s.hosts[len(s.scenario.Cameras)+viewer]
	h.confined, h.side = true, side
}

func (s *story) darkAtMost(t *testing.T, viewer int, from, limit time.Duration) {
	t.Helper()
	if gap := s.longestGap(viewer, from); gap > limit {
		t.Errorf("viewer %d had no picture for %v", viewer, gap)
	}
}

func (s *story) movedAtMost(t *testing.T, times int) {
	t.Helper()
	if moves := s.encoders[0].Stats().Failovers; moves > times {
		t.Errorf("the camera moved %d times", moves)
	}
}

// Its sessions live on, and so does its Bus, so nothing tells it that nobody can come.
func TestACameraLeavesARelayThatTakesNoOffers(t *testing.T) {
	for _, relays := range []int{2, 3, 8} {
		stranding(t, relays, func(t *testing.T, s *story) {
			s.byAddress[s.encoders[0].Stats().Relay].shut = true
			s.until(time.Minute)
			s.darkAtMost(t, 0, 10*time.Second, 400*time.Millisecond) // the move takes a keyframe
			s.darkAtMost(t, 1, 20*time.Second, 4*time.Second)
			s.movedAtMost(t, 2) // it may go on to where they are
		})
	}
}

// Its UDP lives on, so the camera stays until it is asked for, and until the viewer on UDP is known to be able to follow.
func TestAWebSocketIsBackInTimeWhenOnlyTCPOfTheCamerasRelayIsCut(t *testing.T) {
	for seed := uint64(1); seed <= 20; seed++ {
		s := newStory(t, seed, `
duration: 1m
relays: 4
links:
  mast: {capacity: 8Mbps, delay: 15ms}
  van: {capacity: 2Mbps, delay: [10ms, 20ms]}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: tcp, path: [van], watch: {cameras: drone}, carrier: websocket, join: {at: 1s, over: 1s}}
  - {name: udp, count: 3, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 1s}}
`)
		s.film(0)
		s.until(11*time.Second + time.Duration(seed)*137*time.Millisecond%time.Second)
		home := s.byAddress[s.encoders[0].Stats().Relay]
		home.onlyUDP, home.busSide = true, 1
		s.until(20 * time.Second)
		s.darkAtMost(t, 0, 10*time.Second, 3*time.Second)
	}
}

// Each move has settled its cut, so none makes the publisher rest for longer.
func TestAWebSocketIsBackInTimeWhenTCPOfTheCamerasRelayIsCutAgainAndAgain(t *testing.T) {
	cutTCPFiveTimes(t, 8*time.Second)
}

// Pleas that are under 10 s apart are taken for a camera that goes to and fro.
func TestAWebSocketIsBackInTimeThoughCutsOfTCPFollowItsCameraWithinSeconds(t *testing.T) {
	if testkit.KnownBug(t, `cut [345]: viewer 0 had no picture`) {
		return
	}
	cutTCPFiveTimes(t, 3500*time.Millisecond)
}

func cutTCPFiveTimes(t *testing.T, lasts time.Duration) {
	s := newStory(t, 1, `
duration: 2m
relays: 4
links:
  mast: {capacity: 8Mbps, delay: 15ms}
  van: {capacity: 2Mbps, delay: [10ms, 20ms]}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: tcp, path: [van], watch: {cameras: drone}, carrier: websocket, join: {at: 1s, over: 1s}}
  - {name: udp, count: 3, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 1s}}
`)
	s.film(0)
	for cut := range 5 {
		at := 11*time.Second + time.Duration(cut)*(2*lasts+2*time.Second)
		s.until(at)
		home := s.byAddress[s.encoders[0].Stats().Relay]
		home.onlyUDP, home.busSide = true, 1
		s.until(at + lasts)
		home.onlyUDP, home.busSide = false, 0
		s.until(at + 2*lasts)
		if gap := s.longestGap(0, at-time.Second); gap > lasts+2*time.Second {
			t.Fatalf("cut %d: it stayed dark for %v", cut+1, gap)
		} else if gap > 3*time.Second {
			t.Fatalf("cut %d: viewer 0 had no picture for %v", cut+1, gap)
		}
	}
}

func TestACameraLeavesARelayThatIsCutOffFromItsViewersAndTheirRelays(t *testing.T) {
	for _, relays := range []int{2, 4} {
		stranding(t, relays, func(t *testing.T, s *story) {
			s.sunder()
			s.confine(0, 0)
			s.confine(1, 0)
			s.until(time.Minute)
			s.darkAtMost(t, 0, 10*time.Second, 3*time.Second)
			s.darkAtMost(t, 1, 20*time.Second, 3*time.Second)
			s.movedAtMost(t, relays/2) // to their side, and then to their relay
		})
	}
}

func TestViewersWhoCanFollowACameraDoNotKeepItFromThoseWhoCannotCome(t *testing.T) {
	stranding(t, 2, func(t *testing.T, s *story) {
		s.sunder()
		s.confine(1, 0)
		s.until(time.Minute)
		s.darkAtMost(t, 0, 10*time.Second, 1500*time.Millisecond)
		s.darkAtMost(t, 1, 20*time.Second, 4*time.Second)
		s.movedAtMost(t, 1)
	})
}

func TestACameraStaysWithViewersWhoCouldNotFollowIt(t *testing.T) {
	for _, relays := range []int{2, 4} {
		stranding(t, relays, func(t *testing.T, s *story) {
			s.sunder()
			s.confine(0, 1)
			s.confine(1, 0)
			s.until(time.Minute)
			s.darkAtMost(t, 0, 10*time.Second, 200*time.Millisecond)
			s.movedAtMost(t, 0)
		})
	}
}

// The other relay goes on hearing the standby's pings for a while, though its answers are lost.
func TestACameraStaysWithViewersWhoDoNotHearTheirStandby(t *testing.T) {
	stranding(t, 2, func(t *testing.T, s *story) {
		phase := s.world.Now() % time.Second
		s.sunder()
		s.confine(1, 0)
		s.until(19*time.Second + phase)
		s.confine(0, 1)
		s.hosts[len(s.scenario.Cameras)].audible = true
		s.until(30 * time.Second)
		s.darkAtMost(t, 0, 10*time.Second, 200*time.Millisecond)
		s.movedAtMost(t, 0)
	})
}

// The cut comes when that standby has just been counted. journal/bugs/failover/a-camera-that-nobody-could-pull.md says why this is open.
func TestACameraStaysWithViewersWhoHaveJustStoppedHearingTheirStandby(t *testing.T) {
	if testkit.KnownBug(t, `(?s)viewer 0 had no picture.*the camera moved`) {
		return
	}
	stranding(t, 2, func(t *testing.T, s *story) {
		s.sunder()
		s.confine(1, 0)
		if s.until(21400 * time.Millisecond); s.encoders[0].Stats().Failovers > 0 {
			return // it went while they could follow
		}
		s.confine(0, 1)
		s.hosts[len(s.scenario.Cameras)].audible = true
		s.until(30 * time.Second)
		s.darkAtMost(t, 0, 10*time.Second, 200*time.Millisecond)
		s.movedAtMost(t, 0)
	})
}

// Both have the camera's order of relays, so they stand by on the same one.
func TestADisplacedPublisherDoesNotKeepACameraOnARelayThatTakesNoOffers(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			s := newStory(t, seed, `
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: 15ms}
  van: {capacity: 4Mbps, delay: 15ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
  - {name: spare, path: [mast], layers: [300kbps]}
viewers:
  - {name: late, path: [van], watch: {cameras: drone}, join: {at: 20s, over: 1ms}}
`)
			s.film(0)
			s.until(5 * time.Second)
			s.filmAs(0, 1)
			s.until(15 * time.Second)
			s.byAddress[s.encoders[1].Stats().Relay].shut = true
			s.until(35 * time.Second)
			s.darkAtMost(t, 0, 20*time.Second, 4*time.Second)
		})
	}
}

// It went to look for viewers. Were it to stay there, the next failover would take the camera from those who have come since.
func TestAStandbyComesBackFromBeyondASplitWhenItsCameraHasViewers(t *testing.T) {
	stranding(t, 5, func(t *testing.T, s *story) {
		s.sunder()
		s.relays[slices.IndexFunc(s.relays, func(r *relay) bool { return r.side == 0 })].side = 1
		s.confine(0, 2) // it is gone
		s.confine(1, 1)
		s.until(19 * time.Second)
		if s.byAddress[s.encoders[0].Stats().Standby].side != 0 {
			t.Fatal("its standby did not go to look")
		}
		s.until(30 * time.Second)
		if standby := s.byAddress[s.encoders[0].Stats().Standby]; standby == nil || standby.side != 1 {
			t.Error("the camera has no standby on its viewer's side")
		}
		s.darkAtMost(t, 1, 25*time.Second, 200*time.Millisecond)
		s.movedAtMost(t, 0)
	})
}

func TestACameraStaysWhenItsViewersCanComeToIt(t *testing.T) {
	for _, relays := range []int{2, 4} {
		stranding(t, relays, func(t *testing.T, s *story) {
			s.sunder()
			s.until(time.Minute)
			s.darkAtMost(t, 0, 10*time.Second, 200*time.Millisecond)
			s.movedAtMost(t, 0)
		})
	}
}

// Its viewer holds the camera beyond the cut, for so long that the other relay gives that one up.
func TestARelayWhereTheCameraStandsByDoesNotTellAPlainPlayerThatThereIsNone(t *testing.T) {
	stranding(t, 2, func(t *testing.T, s *story) {
		standby := s.byAddress[s.encoders[0].Stats().Standby]
		s.sunder()
		s.byAddress[s.encoders[0].Stats().Relay].busSide = 1
		s.confine(0, 1)
		s.confine(1, 1)
		s.until(30 * time.Second)
		if no := standby.process.Admit(standby.now(), 1<<20, session.Request{Role: session.Watch, Camera: "drone-0"}); no != nil {
			t.Errorf("it is told: %s", no.Detail)
		}
	})
}

// A publisher sends each frame to one relay.
func TestViewersOnBothSidesOfASplitHaveAPicture(t *testing.T) {
	if testkit.KnownBug(t, `had no picture`) {
		return
	}
	stranding(t, 2, func(t *testing.T, s *story) {
		s.sunder()
		s.confine(0, 1)
		s.confine(1, 0)
		s.until(30 * time.Second)
		s.darkAtMost(t, 1, 20*time.Second, 4*time.Second)
	})
}

// Pleas are made to come without end, as some partial cut might.
func TestPleasDoNotKeepACameraOnTheMove(t *testing.T) {
	stranding(t, 2, func(t *testing.T, s *story) {
		s.sunder()
		s.confine(0, 0)
		s.confine(1, 0)
		for s.world.Now() < 150*time.Second { // its viewers are always on the side that it has left
			s.until(s.world.Now() + 100*time.Millisecond)
			here := slices.IndexFunc(s.relays, func(r *relay) bool { return r.process.Publishes("drone-0") })
			if here >= 0 {
				s.confine(0, 1-s.relays[here].side)
				s.confine(1, 1-s.relays[here].side)
			}
		}
		if moves := s.encoders[0].Stats().Failovers; moves < 2 || moves > 6 {
			t.Errorf("the camera moved %d times", moves)
		}
	})
}
