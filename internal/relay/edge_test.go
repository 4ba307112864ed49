package relay

import (
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestAnEdgesPullIsNotBelievedAsAPeersIs(t *testing.T) {
	for edge, believed := range map[string]bool{"": true, "ship": false} {
		b := newBench(10)
		camera := b.steered('c', 0)
		b.shown(5*time.Second, camera)
		id, _ := b.offer(session.Request{Role: session.Pull, Camera: "cam", Steered: true, Edge: edge})
		need := control.Need{
			From: next, Viewers: 5000, Contender: control.Contender{Run: 99, Rank: 7},
			Link: &control.SharedLink{Fewest: math.MaxInt, Rate: -1},
		}
		var shown string
		for range 5 {
			b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindNeed, need))
			shown = b.shown(100*ms, camera)
		}
		if tookName, spokeAsPeer := shown != "c", b.cameras["cam"].viewersAt(next) > 0; tookName != believed || spokeAsPeer != believed || b.closed[id] {
			t.Errorf("edge %q: it took the name: %v, spoke as a peer: %v, and was closed: %v", edge, tookName, spokeAsPeer, b.closed[id])
		}
		if edge != "" && b.hot("cam") {
			t.Error("an edge's word spread the camera")
		}
	}
}
