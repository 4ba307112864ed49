package agenda

import (
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestTasksRunInOrderOfTime(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		change func(a *Agenda, first *Task)
		want   []int
	}{
		{"all that are due, and no others", func(*Agenda, *Task) {}, []int{1, 2}},
		{"one that is put off runs later", func(a *Agenda, first *Task) { a.Set(first, 25) }, []int{2, 1}},
		{"or not at all", func(a *Agenda, first *Task) { a.Set(first, units.Never) }, []int{2}},
		{"one that has ended cannot be brought back", func(a *Agenda, first *Task) { a.End(first); a.Set(first, 5); a.Run(5, first) }, []int{2}},
	} {
		var a Agenda
		var ran []int
		tasks := make([]Task, 3)
		for i := range tasks {
			tasks[i].Run = func(units.Instant) units.Instant { ran = append(ran, i+1); return units.Never }
			a.Set(&tasks[i], units.Instant(10*(i+1)))
		}
		tc.change(&a, &tasks[0])
		for a.RunOne(25) {
		}
		if !slices.Equal(ran, tc.want) || a.Next() != 30 {
			t.Errorf("%s: ran %v, and the next is due at %d", tc.rule, ran, a.Next())
		}
	}
}
