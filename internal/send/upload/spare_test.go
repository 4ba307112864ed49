package upload_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/scavenge"
	"github.com/steadycast/steadycast/lab/netem"
)

// The link has no room for the middle layer, so the pull keeps probing for it.
func TestATransferBesideAPullFreezesNothingAndGetsMostOfTheRest(t *testing.T) {
	for seed := range uint64(3) {
		origin, _ := publishing(t, seed, camera(), link(100_000*kbps, 2*ms))
		far := origin.newRelay()
		h := origin.pull(link(700*kbps, 20*ms), origin, far, media.LayerSet(0).With(media.Base))
		origin.run(15 * second)

		var pacer scavenge.Pacer
		var sent units.Bytes
		far.watch(0)
		for range 15 * second / ms {
			if n, _ := pacer.Take(h.now, h.sender.SpareOfLink(h.now, h.sender.State(h.now).Rate), 1200); n > 0 {
				h.forward.pipe.Enter(h.now, netem.Packet{Size: n + 74})
				sent += n
			}
			origin.run(ms)
		}
		if rate, base := sent.Over(15*second), far.readers[media.Base].record; rate < 180*kbps || base.frozen > 0 || base.frames < 445 {
			t.Errorf("seed %d: the transfer had %v, and the video %+v", seed, rate, base)
		}
	}
}

func TestATransferHasTheUplinkThoughTheLastFrameMetAQueue(t *testing.T) {
	r, h := publishing(t, 1, camera(), link(500*kbps, 20*ms))
	r.run(10 * second)
	for range 6 {
		h.forward.pipe.Enter(h.now, netem.Packet{Size: 1200})
	}
	r.run(100 * ms)
	for end := h.now.Add(5 * second); h.now < end; h.now = h.now.Add(ms) {
		h.step()
	}
	if room := h.sender.Spare(h.now); room.Needed || room.Congested || room.Likely() < 50*kbps {
		t.Errorf("with no video for 5 s, the room is %+v", room)
	}
}
