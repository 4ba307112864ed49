package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

func fleet(n int) (relays []session.Address) {
	for i := range n {
		relays = append(relays, session.Address(fmt.Sprintf("https://relay-%d.example", i)))
	}
	return relays
}

func TestTheOrderDependsOnlyOnWhichRelaysThereAre(t *testing.T) {
	relays := fleet(8)
	want := Order("turbine", relays)
	slices.Reverse(relays)
	if got := Order("turbine", append(relays, relays[3])); !slices.Equal(got, want) {
		t.Errorf("reversed and with a repeat, the order is %v, want %v", got, want)
	}
}

func TestRemovingARelayMovesNoOther(t *testing.T) {
	relays := fleet(8)
	for i := range 100 {
		camera := fmt.Sprint("cam-", i)
		want := slices.DeleteFunc(Order(camera, relays), func(r session.Address) bool { return r == relays[0] })
		if got := Order(camera, relays[1:]); !slices.Equal(got, want) {
			t.Fatalf("%s: got %v, want %v", camera, got, want)
		}
	}
}

func TestADeadRelaysCamerasScatterEvenly(t *testing.T) {
	const relays, perPair = 6, 400
	moves := map[[2]session.Address]int{}
	for i := range relays * (relays - 1) * perPair {
		moves[[2]session.Address(Order(fmt.Sprint("cam-", i), fleet(relays)))]++
	}
	if len(moves) != relays*(relays-1) {
		t.Fatalf("only %d pairs of first and second choice occur", len(moves))
	}
	for pair, n := range moves {
		if n < perPair*8/10 || n > perPair*12/10 {
			t.Errorf("%d cameras would go from %s to %s, want about %d", n, pair[0], pair[1], perPair)
		}
	}
}
