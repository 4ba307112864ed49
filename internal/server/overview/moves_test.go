package overview

import (
	"net/netip"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// reportAfter returns that of a relay whose samples had a viewer wherever there is an x.
func reportAfter(self session.Address, samples string) Report {
	return reportOf(self, samples, Filter{Limit: 10}, false)
}

// reportOf also takes a dot, for a viewer with no video.
func reportOf(self session.Address, samples string, f Filter, draining bool) Report {
	var vs Viewers
	for i, sample := range samples {
		var states []relay.ViewerState
		if sample != '-' {
			states = []relay.ViewerState{{Session: 1, Camera: "drone"}}
		}
		if sample == '.' {
			states[0].Layer = media.NoLayer
		}
		vs = vs.Next(time.Unix(int64(i), 0), self, states, func(session.ID) (string, string) { return "ada", "her-player" })
	}
	return Report{Relay: Relay{Load: relay.Load{Address: self}}, Worst: vs.Worst(f), Total: vs.Count(f), Moves: vs.Moves(f, vs.Worst(f), draining)}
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
	old, heir := reportOf("old", "xxx", Filter{Limit: 10}, true), reportAfter("heir", "--x")
	old.Relay.Viewers, old.Relay.Draining, heir.Relay.Viewers = 1, true, 1
	all := Merge([]Report{old, heir}, 10)
	if sum := all.Relays[0].Viewers + all.Relays[1].Viewers; sum != all.Total {
		t.Errorf("the relays count %d viewers, and there is %d", sum, all.Total)
	}
}

func TestAViewerWhoHasMovedIsCountedOnceThoughItIsNotListed(t *testing.T) {
	for _, draining := range []bool{false, true} {
		old, heir := reportOf("old", "xx...", Filter{}, draining), reportOf("heir", "--xxx", Filter{}, false)
		old.Relay.Viewers, heir.Relay.Viewers = 1, 1
		if all := Merge([]Report{old, heir}, 0); all.Total != 1 || all.Relays[0].Viewers != 1 || all.Relays[1].Viewers != 0 {
			t.Errorf("there are %d, on %+v", all.Total, all.Relays)
		}
	}
}

func TestAViewerIsCountedThoughItsDrainedRelayExitsBeforeTheNextSample(t *testing.T) {
	if testkit.KnownBug(t, `it counts 0`) {
		return
	}
	heir := reportAfter("heir", "---") // which has had the viewer's seat since before its last sample
	heir.Relay.Viewers = 1
	if all := Merge([]Report{heir}, 10); all.Total != 1 {
		t.Errorf("it counts %d", all.Total)
	}
}

func TestAnUplinkInIPv6IsOfAWholeNetwork(t *testing.T) {
	var states []relay.ViewerState
	for i, remote := range []string{"[2001:db8:1:2::a]:1", "[2001:db8:1:2::b]:1", "[2001:db8:1:3::a]:1", "[64:ff9b::c000:201]:1", "[64:ff9b::c000:202]:1"} {
		states = append(states, relay.ViewerState{Session: session.ID(i), Remote: netip.MustParseAddrPort(remote)})
	}
	vs := Viewers{}.Next(time.Unix(0, 0), "a", states, func(session.ID) (string, string) { return "", "" })
	if got := Merge([]Report{{Uplinks: vs.Uplinks()}}, 0).Uplinks; len(got) != 1 || got[0].Address.String() != "2001:db8:1:2::" || total(got[0].Viewers) != 2 {
		t.Errorf("the uplinks are %+v", got)
	}
}
