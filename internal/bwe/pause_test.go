package bwe_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/bwe/share"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// keepsThinLinksOffTheTop plays two thin links and a wide one at one address.
// The camera's pauses come at every point of their ramps, since the periods differ.
func keepsThinLinksOffTheTop(t *testing.T, seed uint64) {
	const step, every, pause = 50 * ms, 5150 * ms, 700 * ms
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

func TestARampThatACamerasPauseCutShortProvesNoRoom(t *testing.T) {
	for seed := range uint64(4) {
		keepsThinLinksOffTheTop(t, seed)
	}
}

func TestAThinLinkIsNotAllottedWhatAWideOneAtItsAddressHasProved(t *testing.T) {
	if testkit.KnownBug(t, "was put on the top layer") {
		return
	}
	keepsThinLinksOffTheTop(t, 18)
}
