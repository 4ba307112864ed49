package ingest

import (
	"testing"
	"time"
)

func TestOnlyDatesThatHaveAgreedAreExactWhereTheyMove(t *testing.T) {
	for rule, tc := range map[string]struct {
		dates []int // in milliseconds, of segments of 2.1 s
		exact bool
	}{
		"a short pause":              {[]int{50, 2150, 4250, 7250}, true},
		"a pause in the first":       {[]int{50, 3050, 5150, 7250, 9350}, true},
		"dates that waver":           {[]int{50, 2400, 4500, 6310}, false},
		"whole seconds":              {[]int{0, 2000, 4000, 6000}, false},
		"whole seconds now and then": {[]int{0, 2100, 4200, 7000, 9100}, false},
	} {
		var d dates
		for i, date := range tc.dates[1:] {
			d.take(time.UnixMilli(int64(date)), time.Duration(date-tc.dates[i]-2100)*time.Millisecond)
		}
		if d.exact != tc.exact {
			t.Errorf("%s: exact is %t", rule, d.exact)
		}
	}
}

func TestAShortPauseThatEndsOnAWholeSecondIsNotTakenForRounding(t *testing.T) {
	d := dates{fine: true}
	for _, segment := range []struct{ date, moved int64 }{{2150, 0}, {4250, 0}, {7000, 650}} {
		d.take(time.UnixMilli(segment.date), time.Duration(segment.moved)*time.Millisecond)
	}
	if !d.exact {
		t.Error("the pause is taken for rounding")
	}
}
