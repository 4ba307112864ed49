package sim

import (
	"fmt"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/search"
)

// overOnAnyDraw plays a bad spell with its own luck, and then with other luck. The first miss ends it.
func overOnAnyDraw(t *testing.T, seed, draws uint64) {
	text := search.Spell(seed).String()
	for i := range draws {
		draw := 301 * i // the rarest miss shows on draw 301, so the tests are short while it does
		if missed, wrong := redrawnSpell(text, draw).play(); len(wrong) > 0 {
			t.Fatalf("draw %d has a wrong picture: %v", draw, wrong)
		} else if len(missed) > 0 {
			t.Fatalf("draw %d: %v", draw, missed)
		}
	}
}

func TestAWebSocketOutgrowsTheWindowThatAnOldLossLeftIt(t *testing.T) {
	wholeScenario(t)
	overOnAnyDraw(t, 3951, 100)
}

// journal/bugs/tcp/searches-that-ended-too-soon.md says what is wrong in each.
func TestShortQueuesAndBucketsHoldNobodyOnAWrongLayerAfterABadSpell(t *testing.T) {
	wholeScenario(t)
	for seed, symptom := range map[uint64]string{
		3569:  "low, on layer 0 and not 1",
		50285: `low, on layer \d and not 2`,
		60176: "high, on layer 1 and not 0",
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			if t.Parallel(); !testkit.KnownBug(t, symptom) {
				overOnAnyDraw(t, seed, 100)
			}
		})
	}
}
