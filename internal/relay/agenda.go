package relay

import (
	"container/heap"

	"github.com/steadycast/steadycast/internal/units"
)

// task is something with work to do at a time of its choosing.
type task struct {
	run   func(now units.Instant) (next units.Instant)
	due   units.Instant
	place int // in the agenda, from 1; zero while it is not there
	ended bool
}

// agenda holds the tasks that have a deadline, soonest first.
type agenda []entry

// entry repeats a task's due, so that sorting the agenda need not visit it.
type entry struct {
	due units.Instant
	*task
}

// set moves t to due, or with units.Never takes it off.
func (a *agenda) set(t *task, due units.Instant) {
	switch {
	case due == units.Never || t.ended:
		if t.place != 0 {
			heap.Remove(a, t.place-1)
		}
	case t.place == 0:
		t.due = due
		heap.Push(a, t)
	case t.due != due:
		t.due, (*a)[t.place-1].due = due, due
		heap.Fix(a, t.place-1)
	}
}

// end takes t off for good.
func (a *agenda) end(t *task) {
	t.ended = true
	a.set(t, units.Never)
}

// run runs t now, whether or not it is due.
func (a *agenda) run(now units.Instant, t *task) {
	if !t.ended {
		a.set(t, t.run(now))
	}
}

// runOne runs the first task if it is due, and reports whether it was.
func (a *agenda) runOne(now units.Instant) bool {
	if a.next() > now {
		return false
	}
	a.run(now, (*a)[0].task)
	return true
}

func (a agenda) next() units.Instant {
	if len(a) == 0 {
		return units.Never
	}
	return a[0].due
}

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].due < a[j].due }

func (a agenda) Swap(i, j int) {
	a[i], a[j] = a[j], a[i]
	a[i].place, a[j].place = i+1, j+1
}

func (a *agenda) Push(x any) {
	t := x.(*task)
	*a = append(*a, entry{t.due, t})
	t.place = len(*a)
}

func (a *agenda) Pop() any {
	last := len(*a) - 1
	t := (*a)[last].task
	(*a)[last], t.place = entry{}, 0
	*a = (*a)[:last]
	return t
}
