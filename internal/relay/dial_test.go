package relay

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// slowPeer is a shell whose dials make a step every so often.
type slowPeer struct {
	*bench
	stalled time.Duration
}

func (s slowPeer) Stalled(session.ID) time.Duration { return s.stalled }

// A relay that is back is asked for all its cameras at once, and each handshake slows the others.
func TestAPullsDialIsGivenUpOnlyWhenItStands(t *testing.T) {
	for _, tc := range []struct{ stalled, lives time.Duration }{{2 * time.Second, dialTimeout}, {500 * ms, 8 * time.Second}} {
		b := newBench(10)
		b.shell = slowPeer{b, tc.stalled}
		b.hear(third, 100, cluster.Claim{Camera: "cam"})
		viewer, _ := b.offer(insister)
		b.ping(viewer, 1, b.now)
		b.run(100 * ms)
		id, began := b.cameras["cam"].upstreams[0].id, b.cameras["cam"].upstreams[0].deadline.Add(-dialTimeout)
		for !b.closed[id] && b.now.Sub(began) < time.Minute {
			b.ping(viewer, 1, b.now)
			b.run(100 * ms)
		}
		if lived := b.now.Sub(began); (lived - tc.lives).Abs() > 100*ms {
			t.Errorf("a dial whose last step was always %v ago lived for %v, want %v", tc.stalled, lived, tc.lives)
		}
	}
}
