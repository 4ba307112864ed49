package server

import (
	"fmt"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestALargeFleetIsAskedInTurnAndThoseThatFailedEachTime(t *testing.T) {
	var fleet []session.Address
	for i := range 100 {
		fleet = append(fleet, session.Address(fmt.Sprintf("https://r%02d", i)))
	}
	others := func(i int) []session.Address { return slices.Delete(slices.Clone(fleet), i, i+1) }
	askers := map[session.Address]int{}
	for i, self := range fleet {
		for _, peer := range new(reachability).due(self, others(i)) {
			askers[peer]++
		}
	}
	for _, relay := range fleet {
		if askers[relay] != reachAtOnce {
			t.Errorf("in one scrape of the fleet %d relays asked %s, want %d", askers[relay], relay, reachAtOnce)
		}
	}
	r, asked := reachability{unreachable: fleet[7:8]}, map[session.Address]bool{}
	for range len(fleet)/reachAtOnce + 1 {
		due := r.due(fleet[50], others(50))
		if len(due) > reachAtOnce+1 || !slices.Contains(due, fleet[7]) {
			t.Fatalf("asked %v, want the one that failed and %d more", due, reachAtOnce)
		}
		for _, peer := range due {
			asked[peer] = true
		}
	}
	if len(asked) != len(fleet)-1 {
		t.Errorf("one relay came to ask %d of its %d peers", len(asked), len(fleet)-1)
	}
}
