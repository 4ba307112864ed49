package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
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
	for viewers, within := range map[int]time.Duration{1: time.Second, 30: 15 * time.Second} {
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

// It is not mended until twenty seeds hold, so luck cannot turn this red.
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
			if testkit.KnownBug(t, `\d+ viewers are still dark`) {
				return
			}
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
