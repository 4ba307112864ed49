package bwe_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The camera's pauses come at every point of the crowd's ramps, since their periods differ.
func TestARampThatACamerasPauseCutShortProvesNoRoom(t *testing.T) {
	const step, every, pause = 50 * ms, 5150 * ms, 700 * ms
	for seed := range uint64(4) {
		crowd := []*rig{newRig(fifo(2000*kbps), seed), newRig(fifo(2000*kbps), seed+10), newRig(fifo(50_000*kbps), seed+20)}
		group := share.NewGroup("address", false, 0, "relay", noBus{})
		for _, r := range crowd {
			group.Join(r.now, r.Member())
		}
		for at := time.Duration(seed) * second; at < 2*time.Minute; at += step {
			group.Advance(crowd[0].now, crowd[0].view.Beat, false)
			for i, r := range crowd {
				for l := range media.MaxLayers {
					r.view.Ladder[l].Live = at%every < every-pause
				}
				if r.run(step) == top && i < 2 {
					t.Fatalf("seed %d: a viewer on 2 Mbps was put on the top layer at %v", seed, at)
				}
			}
		}
	}
}
