package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const behindAThinWayBack = `
duration: 100s
relays: 3
links:
  up: {capacity: 20Mbps, delay: 15ms}
  office:
    shared: true
    capacity: 30Mbps
    delay: 15ms
    reverse: {capacity: 1Mbps, queue: {kind: droptail, size: 2s}}
    outages: [{at: 20s, for: 40s}]
cameras:
  - {name: cam, path: [up], layers: [300kbps]}
viewers:
  - {name: v, count: %d, path: [office], watch: {cameras: cam}, join: {at: 0s, over: 15s}}
`

func TestRedialsKeepNobodyDarkAfterAnOutage(t *testing.T) {
	const over = 60 * time.Second
	for viewers, within := range map[int]time.Duration{1: time.Second, 30: 6 * time.Second} {
		for seed := uint64(1); seed <= 2; seed++ {
			s := newStory(t, seed, fmt.Sprintf(behindAThinWayBack, viewers))
			s.film(0)
			s.until(over + 30*time.Second)
			for v := range viewers {
				if gap := s.longestGap(v, over+within); gap > 500*time.Millisecond {
					t.Fatalf("seed %d: %v after the outage, viewer %d of %d still had a gap of %v", seed, within, v, viewers, gap)
				}
			}
		}
	}
}

func TestRedialsKeepNoLargerOrWebSocketCrowdDark(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	const over, within = 60 * time.Second, 60 * time.Second
	for name, text := range map[string]string{
		"fifty":                fmt.Sprintf(behindAThinWayBack, 50),
		"thirty-on-websockets": strings.Replace(fmt.Sprintf(behindAThinWayBack, 30), "name: v,", "name: v, carrier: websocket,", 1),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := uint64(1); seed <= 20; seed++ {
				s, dark := newStory(t, seed, strings.Replace(text, "duration: 100s", "duration: 130s", 1)), 0
				s.film(0)
				s.until(over + within + 10*time.Second)
				for v := range s.scenario.Viewers {
					if s.longestGap(v, over+within) > 5*time.Second {
						dark++
					}
				}
				if dark > 0 {
					t.Fatalf("seed %d: %v after the outage, %d viewers are still dark", seed, within, dark)
				}
			}
		})
	}
}

// Each crowd's steady traffic is four fifths of its way back or more, and the last two's all but 1%.
func TestACrowdThatFitsItsWayBackComesBackBehindAnyQueue(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	const outage, kill = "outages: [{at: 30s, for: 40s}]", "faults: [{at: 70s, do: kill, relay: busiest, for: 60s}]"
	const over = 70 * time.Second
	for _, tc := range []struct {
		name                    string
		viewers                 int
		carrier, wayBack, queue string
		within                  time.Duration
	}{
		{"deep", 50, "", "1Mbps", "droptail, size: 2s", 15 * time.Second},
		{"short", 50, "", "1Mbps", "droptail, size: 50ms", 40 * time.Second},
		{"too-long-for-a-picture", 100, "", "1.6Mbps", "droptail, size: 400ms", 20 * time.Second},
		{"codel-on-websockets", 30, "carrier: websocket,", "1Mbps", "codel", 20 * time.Second},
	} {
		for fault, lines := range map[string][2]string{"outage": {outage, ""}, "kill": {"", kill}} {
			t.Run(tc.name+"/"+fault, func(t *testing.T) {
				t.Parallel()
				s := newStory(t, 1, fmt.Sprintf(`
duration: 130s
relays: 3
links:
  up: {capacity: 20Mbps, delay: 15ms}
  office: {shared: true, capacity: 100Mbps, delay: 15ms, reverse: {capacity: %s, queue: {kind: %s}}, %s}
cameras:
  - {name: cam, path: [up], layers: [300kbps]}
viewers:
  - {name: v, count: %d, %s path: [office], watch: {cameras: cam}, join: {at: 0s, over: 15s}}
%s
`, tc.wayBack, tc.queue, lines[0], tc.viewers, tc.carrier, lines[1]))
				s.film(0)
				s.until(over + tc.within + 10*time.Second)
				for v := range tc.viewers {
					if gap := s.longestGap(v, over+tc.within); gap > 2*time.Second {
						t.Fatalf("%v afterwards, viewer %d still had a gap of %v", tc.within, v, gap)
					}
				}
			})
		}
	}
}

// Their first second of haste would fill the way back. Of thirty on UDP, who take half of it, none waits over a second.
func TestACrowdThatAllButFillsItsWayBackFailsOverInTime(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	const killed, within = 25 * time.Second, 3 * time.Second
	for seed := uint64(1); seed <= 20; seed++ {
		s := newStory(t, seed, `
duration: 40s
relays: 3
links:
  up: {capacity: 20Mbps, delay: 15ms}
  office: {shared: true, capacity: 100Mbps, delay: 15ms, reverse: {capacity: 1Mbps, queue: {kind: droptail, size: 50ms}}}
cameras:
  - {name: cam, path: [up], layers: [300kbps]}
viewers:
  - {name: v, count: 30, carrier: websocket, path: [office], watch: {cameras: cam}, join: {at: 0s, over: 10s}}
faults:
  - {at: 25s, do: kill, relay: busiest}
`)
		s.film(0)
		s.until(killed + 12*time.Second)
		for v := range s.scenario.Viewers {
			if gap := s.longestGap(v, killed+within); gap > 500*time.Millisecond {
				t.Fatalf("seed %d: 3 s after its relay was killed, viewer %d still had a gap of %v", seed, v, gap)
			}
		}
	}
}

func TestALoneViewerBesideAnUploadFailsOverInTimeWhenMostRelaysPause(t *testing.T) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	t.Parallel()
	const paused, within = 30 * time.Second, 3 * time.Second
	for seed := uint64(1); seed <= 60; seed++ {
		s := newStory(t, seed, `
duration: 50s
relays: 4
links:
  up: {capacity: 20Mbps, delay: 15ms}
  v: {capacity: 10Mbps, delay: 15ms, reverse: {capacity: 2Mbps, queue: {kind: droptail, size: 300ms}, cross: [{kind: tcp, flows: 1, flavour: cubic, from: 15s}]}}
cameras:
  - {name: cam, path: [up], layers: [300kbps]}
viewers:
  - {name: v, path: [v], watch: {cameras: cam}, join: {at: 1s, over: 2s}}
faults:
  - {at: 30s, do: pause, relay: busiest, count: 3}
`)
		s.film(0)
		s.until(paused + 12*time.Second)
		if gap := s.longestGap(0, paused-100*time.Millisecond); gap > within {
			t.Fatalf("seed %d: beside an upload, the picture stopped for %v", seed, gap)
		}
	}
}
