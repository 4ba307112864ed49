package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
)

func TestNoClientIsSentToAStrangerThatHasADeadRelaysAddress(t *testing.T) {
	b := newAskingBench()
	b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1})
	b.mute[next] = true
	b.hearAllButNext(5 * time.Second)
	routed := func() bool {
		id, _ := b.offer(insister)
		b.ping(id, 1, b.now)
		c := b.cameras["cam"]
		c.reviewRoutes(b.now)
		return slices.Contains(c.viewerRoute.Relays, next)
	}
	if _, refusal := b.offer(newcomer); refusal.Relay != next || !routed() {
		t.Fatalf("nobody is sent to look beyond what may be a cut: %+v", refusal)
	}
	b.listeners[next] = cluster.OtherServer
	b.hearAllButNext(3 * time.Second)
	if _, refusal := b.offer(newcomer); refusal.Relay == next || routed() {
		t.Errorf("a newcomer is sent to %q, and the route has it: %v", refusal.Relay, routed())
	}
	if b.hear(next, 100, cluster.Claim{Camera: "cam", Epoch: 1}); !routed() {
		t.Error("the relay is heard again, and is still left out")
	}
}
