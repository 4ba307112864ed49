package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

const uploadBegins = 12 * time.Second

// uploadScenario has a lone viewer, whose router has a deep queue on the way back, and an upload to fill it until 40 s.
const uploadScenario = `
duration: 70s
relays: 2
links:
  up: {capacity: 20Mbps, delay: 5ms}
  v: {capacity: 2Mbps, delay: 15ms, reverse: {capacity: 1Mbps, queue: {kind: droptail, size: %v}, cross: [{kind: tcp, flows: 1, flavour: reno, from: %v, until: 40s}]}}
cameras:
  - {name: cam, path: [up], layers: [300kbps, 900kbps]}
viewers:
  - {name: v, %s path: [v], watch: {cameras: cam}, join: {at: %v, over: 2s}}
faults: [%s]
`

func besideAnUpload(t *testing.T, seed uint64, carrier string, queue time.Duration, faults string) *story {
	s := newStory(t, seed, fmt.Sprintf(uploadScenario, queue, uploadBegins, carrier, time.Second, faults))
	s.film(0)
	return s
}

const byUDP, byWebSocket = "", "carrier: websocket,"

// uploadsThatStop returns on how many of some seeds the upload stops the picture for over so long.
func uploadsThatStop(t *testing.T, seeds uint64, carrier string, queue, over time.Duration) (stopped int) {
	for seed := uint64(1); seed <= seeds; seed++ {
		s := besideAnUpload(t, seed, carrier, queue, "")
		if s.until(25 * time.Second); s.longestGap(0, uploadBegins) > over {
			stopped++
		}
	}
	return stopped
}

func TestAnUploadThatFillsADeepQueueFreezesNobodyOnUDP(t *testing.T) {
	t.Parallel()
	seeds := uint64(20)
	if testing.Short() {
		seeds = 1
	}
	for _, queue := range []time.Duration{time.Second, 1500 * time.Millisecond} {
		if n := uploadsThatStop(t, seeds, byUDP, queue, 200*time.Millisecond); n > 0 {
			t.Errorf("behind a queue of %v, the picture froze on %d seeds of %d", queue, n, seeds)
		}
	}
}

// All twenty once went dark for as long as the upload lasted. The test below is for the freezes that are left.
func TestMostWebSocketsOutliveAnUploadThatFillsADeepQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	if n := uploadsThatStop(t, 20, byWebSocket, time.Second, 2*time.Second); n > 6 {
		t.Errorf("the picture stopped for over 2 s on %d seeds of 20", n)
	}
}

func TestAnUploadThatFillsADeepQueueFreezesNoWebSocket(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	if testkit.KnownBug(t, `a WebSocket froze on`) {
		return
	}
	if n := uploadsThatStop(t, 20, byWebSocket, 1500*time.Millisecond, 200*time.Millisecond); n > 0 {
		t.Errorf("a WebSocket froze on %d seeds of 20", n)
	}
}

func TestAFailoverBehindADeepQueueDoesNotTakeItForDistance(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	const killed = 25 * time.Second
	for seed := uint64(1); seed <= 10; seed++ {
		s := besideAnUpload(t, seed, byUDP, time.Second, fmt.Sprintf("{at: %v, do: kill, relay: busiest}", killed))
		s.until(40 * time.Second)
		if gap := s.longestGap(0, killed-time.Second); gap > 3*time.Second {
			t.Fatalf("seed %d: after its relay was killed, there was no picture for %v", seed, gap)
		}
	}
}

// It has no round trip by which to prove a frame on time.
func TestAViewerThatJoinsBehindADeepQueueHasAPicture(t *testing.T) {
	t.Parallel()
	if testkit.KnownBug(t, `there was no picture for`) {
		return
	}
	const joins = 22 * time.Second
	s := newStory(t, 1, fmt.Sprintf(uploadScenario, time.Second, uploadBegins, byUDP, joins, ""))
	s.film(0)
	s.until(35 * time.Second)
	if gap := s.longestGap(0, joins); gap > 10*time.Second {
		t.Errorf("there was no picture for %v", gap)
	}
}

func TestAnUploadThatHasEndedDoesNotSlowAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	const killed = 48 * time.Second
	for seed := uint64(1); seed <= 5; seed++ {
		s := besideAnUpload(t, seed, byUDP, time.Second, fmt.Sprintf("{at: %v, do: kill, relay: busiest}", killed))
		s.until(killed + 4*time.Second)
		if gap := s.longestGap(0, killed-time.Second); gap > 800*time.Millisecond {
			t.Errorf("seed %d: the picture stopped for %v", seed, gap)
		}
	}
}

func TestASlowRelayDoesNotSlowAFarViewersFailover(t *testing.T) {
	t.Parallel()
	const killed = 11 * time.Second
	for seed := uint64(1); seed <= 5; seed++ {
		s := newStory(t, seed, fmt.Sprintf(`
duration: 20s
relays: 3
links:
  far: {capacity: 2Mbps, delay: 55ms}
cameras: [{name: cam}]
viewers: [{name: v, path: [far], watch: {cameras: cam}, join: {at: 1s, over: 0s}}]
faults:
  - {at: 10s, for: 5s, do: slow_feedback, lag: 76ms, relay: busiest}
  - {at: %v, do: kill, relay: busiest}`, killed))
		s.film(0)
		s.until(killed + 4*time.Second)
		if gap := s.longestGap(0, killed-time.Second); gap < 200*time.Millisecond || gap > 1500*time.Millisecond {
			t.Errorf("seed %d: the picture stopped for %v", seed, gap)
		}
	}
}

// The Ping that stretches the lease must leave at the first sign of the queue there.
func TestAnUploadThatFillsADeepQueueFreezesNobodyFurtherAway(t *testing.T) {
	t.Parallel()
	for seed := uint64(1); seed <= 10; seed++ {
		text := fmt.Sprintf(uploadScenario, time.Second, uploadBegins, byUDP, time.Second, "")
		s := newStory(t, seed, strings.Replace(text, "delay: 15ms", "delay: 80ms", 1))
		s.film(0)
		if s.until(25 * time.Second); s.longestGap(0, uploadBegins) > 200*time.Millisecond {
			t.Fatalf("seed %d: the picture stopped for %v", seed, s.longestGap(0, uploadBegins))
		}
	}
}

// The longest stretch once left no time for a far viewer's round trips.
func TestAFarViewerFailsOverInTimeJustAfterAnUpload(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	for seed := uint64(1); seed <= 10; seed++ {
		for _, paused := range []time.Duration{16500 * time.Millisecond, 17500 * time.Millisecond, 18500 * time.Millisecond} {
			text := fmt.Sprintf(uploadScenario, time.Second, uploadBegins, byWebSocket, time.Second, fmt.Sprintf("{at: %v, do: pause, for: 10s, relay: busiest}", paused))
			s := newStory(t, seed, strings.NewReplacer("delay: 15ms", "delay: 115ms", "until: 40s", "until: 15s").Replace(text))
			s.film(0)
			if s.until(paused + 5*time.Second); s.longestGap(0, paused) > 3*time.Second {
				t.Fatalf("seed %d: the picture stopped for %v", seed, s.longestGap(0, paused))
			}
		}
	}
}

// It has gone to its standby, and takes over 3 s to dial another through the queue.
func TestAFarWebSocketThatAnUploadHasResetFailsOverInTime(t *testing.T) {
	if testkit.KnownBug(t, `the picture stopped`) {
		return
	}
	const paused = 15500 * time.Millisecond
	for seed := uint64(1); seed <= 20; seed++ {
		text := fmt.Sprintf(uploadScenario, time.Second, uploadBegins, byWebSocket, time.Second, fmt.Sprintf("{at: %v, do: pause, for: 10s, relay: busiest}", paused))
		s := newStory(t, seed, strings.NewReplacer("delay: 15ms", "delay: 135ms", "until: 40s", "until: 15s").Replace(text))
		s.film(0)
		if s.until(paused + 5*time.Second); s.longestGap(0, paused) > 3*time.Second {
			t.Fatalf("seed %d: the picture stopped for %v", seed, s.longestGap(0, paused))
		}
	}
}
