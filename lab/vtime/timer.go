package vtime

import (
	"container/heap"
	"time"
)

// Timer is a deadline that can be moved cheaply. It fires after every event of
// the same instant, so one that is set to now gathers them into a batch.
type Timer struct {
	island *Island
	at     time.Duration
	index  int
	fire   func()
}

// Timer returns a timer that is not set.
func (i *Island) Timer(fire func()) *Timer {
	t := &Timer{island: i, at: Never, fire: fire}
	heap.Push(&i.timers, t)
	return t
}

// Set has the timer fire once at a time, or now if that has passed. Never stops it.
func (t *Timer) Set(at time.Duration) {
	if at = max(at, t.island.Now()); at == t.at {
		return
	}
	t.at = at
	if len(t.island.timers) > 1 {
		heap.Fix(&t.island.timers, t.index)
	}
}

// timers is a heap of all of an island's timers, set or not.
type timers []*Timer

func (h timers) next() time.Duration {
	if len(h) == 0 {
		return Never
	}
	return h[0].at
}

func (h timers) fire() {
	t := h[0]
	t.Set(Never)
	t.fire()
}

func (h timers) Len() int           { return len(h) }
func (h timers) Less(a, b int) bool { return h[a].at < h[b].at }

func (h timers) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].index, h[b].index = a, b
}

func (h *timers) Push(t any) {
	t.(*Timer).index = len(*h)
	*h = append(*h, t.(*Timer))
}

func (h *timers) Pop() any { panic("vtime: timers are never removed") }
