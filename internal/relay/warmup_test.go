package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestAStandbyOnAWebSocketOpensItsWindowBeforeItStarts(t *testing.T) {
	for _, tc := range []struct {
		rule              string
		webSocket         bool
		packetRate, rttMs int
		wait              time.Duration
		fillers           int // in all
	}{
		{"datagrams have no window", false, 150, 200, 0, 0},
		{"a newcomer has had no video", true, 0, 200, 0, 0},
		{"ten segments hold a short round trip", true, 150, 60, 0, 0},
		{"one quick doubling can be borne", true, 400, 40, 0, 0},
		{"thirty take two doublings", true, 150, 200, 400 * ms, 181},
		{"a viewer's word has its limits", true, 1 << 30, 1 << 30, longestWarmup, 600},
	} {
		b := newBench(10)
		b.webSocket = tc.webSocket
		id, _ := b.offer(insister)
		b.Receive(b.now, b.now, id, control.AppendJSON(nil, control.KindProof, control.Proof{PacketRate: tc.packetRate, RTTMs: tc.rttMs}))
		var waited time.Duration
		for ; b.ping(id, 1, b.now).Epoch != 1 && waited < 2*time.Second; waited += 10 * ms {
			b.run(10 * ms)
		}
		if b.run(2 * time.Second); waited != tc.wait || b.fillers != tc.fillers {
			t.Errorf("%s: it started after %v and sent %d fillers, want %v and %d", tc.rule, waited, b.fillers, tc.wait, tc.fillers)
		}
	}
}
