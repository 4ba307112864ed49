package relay

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

func TestAPanicInAdmissionCostsOnlyThatOffer(t *testing.T) {
	b, panics := newBench(1), 0
	b.config.Guard = func(contain.Panic) { panics++ }
	b.seatsChanged = func() {
		b.seatsChanged = func() {}
		panic("injected")
	}
	if _, no := b.offer(by(ada, newcomer)); no.Reason != session.Busy || panics != 1 || len(b.holders.byToken) > 0 {
		t.Errorf("after %d panics it got %+v", panics, no)
	}
	if id, no := b.offer(newcomer); id == 0 || b.Audit() != nil {
		t.Errorf("the next got %+v; %v", no, b.Audit())
	}
}

func TestAPanicOverAPeersMessageCostsOnlyThatMessage(t *testing.T) {
	b, panics := newBench(1), 0
	b.config.Guard = func(contain.Panic) { panics++ }
	moved := b.cluster.Moved
	b.cluster.Moved = func(units.Instant, string) { panic("injected") }
	b.hear(third, 100, cluster.Claim{Camera: "odd"}, cluster.Claim{Camera: "cam"})
	b.cluster.Moved = moved
	b.run(cluster.Patience)
	b.hear(third, 100, cluster.Claim{Camera: "cam"})
	if _, no := b.offer(newcomer); no.Relay != third || panics != 1 {
		t.Errorf("after %d panics, a viewer got %+v", panics, no)
	}
}
