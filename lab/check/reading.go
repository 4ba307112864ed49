package check

import (
	"fmt"
	"slices"
	"time"
)

// reading is a way of reading the promises. A run is judged by each in turn, so
// that what was counted before they were tightened can still be compared.
type reading int

const (
	original reading = iota // what it finds is counted as Violations
	stricter                // what it finds beyond that, as Stricter. The figures are its own
	readings
)

// cases is what one reading found of one promise, for one viewer or camera.
type cases struct {
	checked int64
	failed  []Violation
}

func (c *cases) fail(at time.Duration, format string, args ...any) {
	c.failed = append(c.failed, Violation{At: at.Seconds(), Saw: fmt.Sprintf(format, args...)})
}

// findings is what each reading found of every promise.
type findings [readings][Promises]cases

// enter adds findings to the tallies. A breach that both readings find may be
// dated differently by each, so the stricter one is credited with its surplus.
func (ts *tallies) enter(found *findings) {
	for p := range ts {
		t, first, second := &ts[p], found[original][p].failed, found[stricter][p].failed
		t.Checked += found[stricter][p].checked
		t.Violations += int64(len(first))
		for _, v := range first {
			t.date(time.Duration(v.At * float64(time.Second)))
		}
		t.Examples = append(t.Examples, first[:min(len(first), examplesPerClient)]...)

		surplus := max(0, len(second)-len(first))
		t.Stricter += int64(surplus)
		room := min(surplus, examplesPerClient)
		for _, e := range second {
			if room > 0 && !slices.Contains(first, e) {
				e.Stricter = true
				t.Examples, room = append(t.Examples, e), room-1
			}
		}
	}
}

// cases returns where the reading in force keeps what it finds of a promise.
func (v *viewer) cases(p Promise) *cases { return &v.found[v.reading][p] }
