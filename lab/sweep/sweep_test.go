package sweep

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/steadycast/steadycast/lab/check"
)

func TestSeedsAreListsAndRanges(t *testing.T) {
	for text, want := range map[string]Seeds{"7": {7}, "1-3,9": {1, 2, 3, 9}, "3-1": nil, "-1": nil, "": nil, "0-99999999999": nil} {
		var got Seeds
		if err := got.UnmarshalText([]byte(text)); !slices.Equal(got, want) || (err == nil) != (want != nil) {
			t.Errorf("%q: got %v, %v; want %v", text, got, err, want)
		}
	}
}

func TestEachKeepsOrderAndStopsAtAnError(t *testing.T) {
	got, err := Each(Seeds{5, 3, 9, 1}, 3, func(seed uint64) (uint64, error) { return 2 * seed, nil })
	if err != nil || !slices.Equal(got, []uint64{10, 6, 18, 2}) {
		t.Errorf("got %v, %v", got, err)
	}
	calls := 0
	_, err = Each(Seeds{1, 2, 3}, 1, func(uint64) (bool, error) { calls++; return false, errors.ErrUnsupported })
	if calls != 1 || err == nil {
		t.Errorf("made %d calls, and returned %v", calls, err)
	}
}

func TestAComparisonHasARowForEachPolicyOverItsSeeds(t *testing.T) {
	held := &fstest.MapFile{Data: []byte(`{"promises": {}, "good_picture": {"mean": 1, "worst_1pct": 0.98}}`)}
	broke := &fstest.MapFile{Data: []byte(`{"promises": {"steady": {"violations": 3}}, "good_picture": {"mean": 0.5, "worst_1pct": 0.2}}`)}
	dir := fstest.MapFS{"a@base-only@1.json": broke, "a@steadycast@1.json": held, "a@steadycast@2.json": broke}
	var text strings.Builder
	err := Compare(&text, dir)
	if lines := strings.Split(text.String(), "\n"); err != nil || !strings.HasPrefix(lines[2], "| `a` | steadycast | 1 of 2 | 75.00% | 20.00% |") ||
		!strings.HasPrefix(lines[3], "|  | base-only | 0 of 1 |") || !strings.HasSuffix(lines[3], "| steady 3 |") {
		t.Errorf("got %v and\n%s", err, &text)
	}
	if dir["a@steadycast@3.json"] = new(fstest.MapFile); Compare(&text, dir) == nil {
		t.Error("a run that never finished was passed over in silence")
	}
}

func TestATotalShowsTheWorstRunAndEveryViolation(t *testing.T) {
	result := func(seed uint64, worst float64, violations int64) *check.Result {
		f := check.Figures{Promises: map[string]check.Tally{"steady": {Violations: violations}}}
		f.GoodPicture.Mean, f.GoodPicture.Worst = 1, worst
		return &check.Result{Seed: seed, Figures: f, GroupOrder: []string{"vans"}, Groups: map[string]check.Figures{"vans": f}}
	}
	var text strings.Builder
	Print(&text, []*check.Result{result(1, 0.9, 2), result(2, 0.99, 3)})
	lines := strings.Split(strings.TrimSpace(text.String()), "\n")
	if last := strings.Join(strings.Fields(lines[len(lines)-1]), " "); !strings.HasPrefix(last, "vans 100.00% 90.00%") || !strings.HasSuffix(last, "steady 5") {
		t.Errorf("got\n%s", &text)
	}
}
