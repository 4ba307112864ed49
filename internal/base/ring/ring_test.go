package ring_test

import (
	"math/rand/v2"
	"testing"

	"github.com/steadycast/steadycast/internal/base/ring"
)

func TestItemsKeepTheirNumbersThroughGrowthAndWrapping(t *testing.T) {
	var r ring.Ring[int64]
	var pushed, popped int64
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		if pushed > popped && random.IntN(100) < 45 {
			r.Pop()
			popped++
		} else {
			r.Push(pushed)
			pushed++
		}
		if r.Tail() != popped || r.Head() != pushed || r.Len() != int(pushed-popped) || r.Oldest() != r.At(popped) {
			t.Fatalf("holds %d items, from %d to %d, want from %d to %d", r.Len(), r.Tail(), r.Head(), popped, pushed)
		}
		for n := popped; n < pushed; n++ {
			if got := *r.At(n); got != n {
				t.Fatalf("item %d is the one pushed as %d", n, got)
			}
		}
		if r.At(popped-1) != nil || r.At(pushed) != nil {
			t.Fatalf("gave an item outside %d to %d", popped, pushed)
		}
	}
}

func TestARingThatIsPoppedAsFastAsItIsPushedStopsGrowing(t *testing.T) {
	var r ring.Ring[int]
	turn := func() {
		for i := range 1000 {
			if r.Push(i); r.Len() > 20 {
				r.Pop()
			}
		}
	}
	if allocations := testing.AllocsPerRun(1, turn); allocations != 0 {
		t.Errorf("%v allocations in 1000 pushes", allocations)
	}
}

func TestARingUsesTheSlotsItIsGivenUntilItOutgrowsThem(t *testing.T) {
	var slots [4]int
	r := ring.In(slots[:])
	for n := range 5 {
		if r.Push(n); *r.Oldest() != 0 || (r.Oldest() == &slots[0]) != (n < len(slots)) {
			t.Fatalf("with %d items the oldest is %d at %p, and the slots are at %p", n+1, *r.Oldest(), r.Oldest(), &slots)
		}
	}
}
