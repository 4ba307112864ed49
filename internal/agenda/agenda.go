// Package agenda runs many small state machines, each at the time that it asks for.
package agenda

import (
	"container/heap"

	"github.com/steadycast/steadycast/internal/units"
)

// Task is something with work to do at a time of its choosing.
type Task struct {
	Run   func(now units.Instant) (next units.Instant)
	due   units.Instant
	place int // in the agenda, from 1; zero while it is not there
	ended bool
}

// Ended reports whether the task has been taken off for good.
func (t *Task) Ended() bool { return t.ended }

// DueBy reports whether the task is to run at or before an instant.
func (t *Task) DueBy(at units.Instant) bool { return t.place != 0 && t.due <= at }

// Agenda holds the tasks that have a deadline. The zero Agenda is empty.
type Agenda struct{ queue queue }

// queue is a heap, soonest first.
type queue []entry

// entry repeats a task's due, so that sorting the agenda need not visit it.
type entry struct {
	due units.Instant
	*Task
}

// Set moves t to due, or with units.Never takes it off.
func (a *Agenda) Set(t *Task, due units.Instant) {
	switch {
	case due == units.Never || t.ended:
		if t.place != 0 {
			heap.Remove(&a.queue, t.place-1)
		}
	case t.place == 0:
		t.due = due
		heap.Push(&a.queue, t)
	case t.due != due:
		t.due, a.queue[t.place-1].due = due, due
		heap.Fix(&a.queue, t.place-1)
	}
}

// End takes t off for good.
func (a *Agenda) End(t *Task) {
	t.ended = true
	a.Set(t, units.Never)
}

// Run runs t now, whether or not it is due.
func (a *Agenda) Run(now units.Instant, t *Task) {
	if !t.ended {
		a.Set(t, t.Run(now))
	}
}

// RunOne runs the first task if it is due, and reports whether it was.
func (a *Agenda) RunOne(now units.Instant) bool {
	if a.Next() > now {
		return false
	}
	a.Run(now, a.queue[0].Task)
	return true
}

// Next returns when the first task is due, or units.Never.
func (a *Agenda) Next() units.Instant {
	if len(a.queue) == 0 {
		return units.Never
	}
	return a.queue[0].due
}

func (q queue) Len() int           { return len(q) }
func (q queue) Less(i, j int) bool { return q[i].due < q[j].due }

func (q queue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].place, q[j].place = i+1, j+1
}

func (q *queue) Push(x any) {
	t := x.(*Task)
	*q = append(*q, entry{t.due, t})
	t.place = len(*q)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	t := (*q)[last].Task
	(*q)[last], t.place = entry{}, 0
	*q = (*q)[:last]
	return t
}
