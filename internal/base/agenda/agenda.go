// Package agenda runs many small state machines, each at the time that it asks for.
package agenda

import "github.com/steadycast/steadycast/internal/base/units"

// Task is something with work to do at a time of its choosing.
type Task struct {
	Run   func(now units.Instant) (next units.Instant)
	Note  any // for whoever runs the agenda
	due   units.Instant
	place int // in the agenda, from 1; zero while it is not there
	ended bool
	home  *Agenda // nil unless it is bound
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

// Bind keeps t on this agenda, whichever it is set on.
func (a *Agenda) Bind(t *Task) { t.home = a }

// Bound reports whether it has been.
func (t *Task) Bound() bool { return t.home != nil }

// Due returns the first task if it is due, or nil.
func (a *Agenda) Due(now units.Instant) *Task {
	if a.Next() > now {
		return nil
	}
	return a.queue[0].Task
}

// Set moves t to due, or with units.Never takes it off.
func (a *Agenda) Set(t *Task, due units.Instant) {
	if t.home != nil {
		a = t.home
	}
	switch {
	case due == units.Never || t.ended:
		if t.place != 0 {
			a.queue.remove(t)
		}
	case t.place == 0:
		t.due = due
		a.queue = append(a.queue, entry{})
		a.queue.settle(len(a.queue)-1, entry{due, t})
	case t.due != due:
		t.due = due
		a.queue.settle(t.place-1, entry{due, t})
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
	t := a.Due(now)
	if t != nil {
		a.Run(now, t)
	}
	return t != nil
}

// Next returns when the first task is due, or units.Never.
func (a *Agenda) Next() units.Instant {
	if len(a.queue) == 0 {
		return units.Never
	}
	return a.queue[0].due
}

// settle moves a hole down or up to where e belongs, and puts e in it.
func (q queue) settle(hole int, e entry) {
	for child := 2*hole + 1; child < len(q); child = 2*hole + 1 {
		if child+1 < len(q) && q[child+1].due < q[child].due {
			child++
		}
		if q[child].due >= e.due {
			break
		}
		q.put(hole, q[child])
		hole = child
	}
	for parent := (hole - 1) / 2; hole > 0 && e.due < q[parent].due; parent = (hole - 1) / 2 {
		q.put(hole, q[parent])
		hole = parent
	}
	q.put(hole, e)
}

func (q queue) put(i int, e entry) { q[i], e.place = e, i+1 }

func (q *queue) remove(t *Task) {
	hole, n := t.place-1, len(*q)-1
	last := (*q)[n]
	(*q)[n], t.place = entry{}, 0
	if *q = (*q)[:n]; hole < n {
		q.settle(hole, last)
	}
}
