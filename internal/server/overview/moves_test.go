package overview

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// reportAfter returns that of a relay whose samples had a viewer wherever there is an x.
func reportAfter(self session.Address, samples string) Report {
	var vs Viewers
	for i, sample := range samples {
		var states []relay.ViewerState
		if sample == 'x' {
			states = []relay.ViewerState{{Session: 1, Camera: "drone"}}
		}
		vs = vs.Next(time.Unix(int64(i), 0), self, states, func(session.ID) (string, string) { return "ada", "her-player" })
	}
	f := Filter{Limit: 10}
	return Report{Relay: Relay{Load: relay.Load{Address: self}}, Worst: vs.Worst(f), Total: vs.Count(f), Moves: vs.Moves(f, vs.Worst(f))}
}

func TestAViewerWhoMovesIsListedOnceWhicheverRelaySamplesFirst(t *testing.T) {
	for _, tc := range []struct {
		old, heir string
		want      session.Address
	}{{"xx-", "---", "old"}, {"xxx", "--x", "heir"}, {"xx-", "--x", "heir"}, {"xx-", "-xx", "heir"}, {"x--", "---", ""}} {
		all := Merge([]Report{reportAfter("old", tc.old), reportAfter("heir", tc.heir)}, 10)
		if n := min(len(tc.want), 1); all.Total != n || len(all.Worst) != n || n == 1 && all.Worst[0].Relay != tc.want {
			t.Errorf("after %s and %s it counts %d, and lists %+v", tc.old, tc.heir, all.Total, all.Worst)
		}
	}
}

func TestTheRelaysOwnCountsHaveAViewerWhoMovesOnce(t *testing.T) {
	if testkit.KnownBug(t, `the relays count 2 viewers, and there is 1`) {
		return
	}
	old, heir := reportAfter("old", "xxx"), reportAfter("heir", "--x")
	old.Relay.Viewers, old.Relay.Draining, heir.Relay.Viewers = 1, true, 1
	all := Merge([]Report{old, heir}, 10)
	if sum := all.Relays[0].Viewers + all.Relays[1].Viewers; sum != all.Total {
		t.Errorf("the relays count %d viewers, and there is %d", sum, all.Total)
	}
}
