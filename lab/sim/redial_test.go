package sim

import (
	"fmt"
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
