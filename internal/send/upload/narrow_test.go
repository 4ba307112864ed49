package upload_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAPullCrossesAPathThatLosesLargePackets(t *testing.T) {
	if testkit.KnownBug(t, `only \d+ of 150 frames crossed`) {
		return
	}
	origin, _ := publishing(t, 1, camera(), link(100_000*kbps, 2*ms))
	far := origin.newRelay()
	origin.pull(link(10_000*kbps, 20*ms), origin, far, media.LayerSet(0).With(media.Base)).forward.mtu = 1000
	origin.run(10 * second)
	if frames := far.watch(5 * second)[media.Base].frames; frames < 145 {
		t.Errorf("only %d of 150 frames crossed", frames)
	}
}
