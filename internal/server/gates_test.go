package server

import (
	"fmt"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

func TestAnEdgeUsesOtherRelaysOnlyWhileAllThatItWasGivenFail(t *testing.T) {
	type relays = []session.Address
	g := gates{named: relays{"a", "b"}}
	for _, step := range []struct {
		rule                   string
		answer, fail, thenAsks relays
	}{
		{"one that was given is enough", relays{"c", "d"}, relays{"a"}, relays{"a", "b"}},
		{"without any, those that answer are used", nil, relays{"b", "c"}, relays{"d"}},
		{"only the latest few", relays{"e", "f", "g", "h"}, nil, relays{"e", "f", "g", "h"}},
		{"until one is back", relays{"a"}, nil, relays{"a", "b"}},
		{"with no link, it waits for those that it was given", nil, relays{"a", "e", "f", "g", "h"}, relays{"a", "b"}},
	} {
		for _, relay := range step.answer {
			g.answered(relay)
		}
		for _, relay := range step.fail {
			g.failed(relay)
		}
		if got := g.toAsk(); !slices.Equal(got, step.thenAsks) {
			t.Errorf("%s: it asks %v", step.rule, got)
		}
	}
}

func TestSparesAreOfEveryRegionThoughOneIsSilent(t *testing.T) {
	state := relay.Snapshot{Load: cluster.Load{Address: "self", Zone: "eu/0"}, Unheard: []cluster.Load{{Address: "far", Zone: "us/a"}}}
	for i := range 30 {
		state.Peers = append(state.Peers, cluster.Load{Address: session.Address(fmt.Sprint(i)), Zone: placement.Zone(fmt.Sprint("eu/", i/3))})
	}
	if got := sparesOf(state, []session.Address{"far"}); !slices.Equal(got, []session.Address{"self", "far", "3", "6", "9", "12", "15", "18"}) {
		t.Errorf("they are %v", got)
	}
}
