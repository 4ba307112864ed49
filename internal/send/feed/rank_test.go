package feed_test

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/send/feed"
)

// ranks checks each packet of video on its way to the rig, and loses the first sending of each keyframe's start.
type ranks struct {
	*rig
	seen map[[2]uint8]bool // rank and SSRC
}

func (r ranks) Send(id session.ID, head, body []byte) {
	var p wire.Packet
	if len(body) > 0 && p.Parse(head, r.Terms.Extensions) == nil {
		var want uint8
		if body[1]&key != 0 && r.Steered {
			want = body[0] + 1
		}
		if r.seen[[2]uint8{p.Rank, uint8(p.SSRC)}] = true; p.Rank != want {
			r.t.Fatalf("a packet of layer %d, with flags %b, has rank %d", body[0], body[1], p.Rank)
		}
		if body[1] == first|key && p.SSRC == videoSSRC && r.now > start.Add(2*second) {
			return
		}
	}
	r.rig.Send(id, head, body)
}

func TestAKeyframeSaysItsLayerToASteeredViewerAlone(t *testing.T) {
	for _, steered := range []bool{true, false} {
		layer, seen := media.Base, map[[2]uint8]bool{}
		r := newRig(t, link(8000*kbps), fixed(&layer), func(c *feed.Config) { c.Steered, c.Out = steered, ranks{c.Out.(*rig), seen} })
		r.ping(1, r.now, lease)
		r.run(4 * second)
		layer = middle
		if r.run(3 * second); steered && !(seen[[2]uint8{1, videoSSRC}] && seen[[2]uint8{2, videoSSRC}] && seen[[2]uint8{2, repairSSRC}]) {
			t.Errorf("the ranks and streams were %v", seen)
		}
	}
}
