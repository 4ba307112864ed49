package headroom

import "testing"

func TestOnlyAStormGetsMoreRoomAndThatIsBounded(t *testing.T) {
	const mib = 1 << 20
	var g governor
	for _, step := range []struct {
		rule          string
		periods       int
		garbage, live uint64
		want          int
	}{
		{"a few joins change nothing", 100, mib, 16 * mib, calmPercent},
		{"a storm gets its room at once", 1, 10 * mib, 16 * mib, 400},
		{"and no more as the heap grows", 1, 10 * mib, 64 * mib, 100},
		{"nor less than in a calm", 1, 10 * mib, 1000 * mib, calmPercent},
		{"a lull is not its end", calmPeriods - 1, 0, 64 * mib, 100},
		{"a second is", 1, 0, 64 * mib, calmPercent},
	} {
		for range step.periods {
			if got := g.percent(g.allocated+step.garbage, step.live); got != step.want {
				t.Fatalf("%s: GOGC is %d, want %d", step.rule, got, step.want)
			}
		}
	}
}
