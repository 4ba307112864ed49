// Package vtime is virtual time on many cores: a conservative parallel
// discrete-event engine whose result does not depend on how many there are.
//
// State is divided among islands, which share nothing and affect each other
// only by posting events. Islands belong to stages. Time moves in windows, and
// in each window the stages run one after another, the islands of a stage side
// by side. So an event posted to a later stage may be due at once, and any
// other must give at least a window's notice.
//
// An island whose events give or get more notice than that sits out windows,
// and then does several windows' work while it is in the processor's cache.
// One that has fallen behind needs nothing from the present window to catch up, so
// it gives work to those who would wait for the heaviest island of the stage before.
package vtime

import (
	"iter"
	"math"
	"time"
)

// Never is later than any time of a run.
const Never = time.Duration(math.MaxInt64)

// World is a set of islands and their common time.
type World struct {
	now        time.Duration
	stages     [][]member
	islands    uint64
	workers    []worker
	due, spare []turn
}

// member is an island, and what it takes to tell if it must run without touching it.
type member struct {
	island      *Island
	reached     time.Duration
	gets, gives time.Duration
}

// NewWorld returns a world whose time is start, and that runs on at most so
// many goroutines.
func NewWorld(start time.Duration, workers int) *World {
	w := &World{now: start, workers: make([]worker, workers)}
	for i := range w.workers {
		w.workers[i].number = i
	}
	return w
}

// Now returns the time that every island has reached.
func (w *World) Now() time.Duration { return w.now }

// Island adds an island to a stage, numbered from 0.
func (w *World) Island(stage int) *Island {
	for len(w.stages) <= stage {
		w.stages = append(w.stages, nil)
	}
	w.islands++
	i := &Island{world: w, worker: &w.workers[0], stage: stage, place: len(w.stages[stage]), now: w.now, order: w.islands << counterBits}
	w.stages[stage] = append(w.stages[stage], member{island: i, reached: w.now})
	return i
}

// GetsNotice promises that every event posted to the island is due at least d
// after it is posted, by an island that keeps up. This one may then run ahead.
func (i *Island) GetsNotice(d time.Duration) { i.world.stages[i.stage][i.place].gets = d }

// GivesNotice promises that every event which the island posts to another is
// due at least d later, on one that does not run ahead. This one may then fall behind.
func (i *Island) GivesNotice(d time.Duration) { i.world.stages[i.stage][i.place].gives = d }

// Run handles every event before until. Between two calls, the caller may use
// any island as its own handlers do.
func (w *World) Run(until, window time.Duration) {
	for i := range w.workers {
		w.workers[i].deliver() // what the caller has posted
	}
	crew := newCrew(w.workers)
	defer crew.dismiss()
	for w.now < until {
		horizon := min(w.now+window, until)
		for stage := range w.stages {
			w.due, w.spare = w.due[:0], w.spare[:0]
			for m := range w.mustRun(stage, horizon, until, window) {
				w.due = append(w.due, turn{m, max(horizon, w.now+min(m.gets, until-w.now))})
			}
			if stage+1 < len(w.stages) && len(w.workers) > 1 {
				for m := range w.mustRun(stage+1, horizon, until, window) {
					if m.reached < w.now {
						w.spare = append(w.spare, turn{m, w.now})
					}
				}
			}
			crew.run(w.due, w.spare)
		}
		w.now = horizon
	}
}

// mustRun yields a stage's islands that cannot sit out the window that ends at horizon.
func (w *World) mustRun(stage int, horizon, until, window time.Duration) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for i := range w.stages[stage] {
			m := &w.stages[stage][i]
			mayWait := horizon < until && m.gives-window >= horizon-m.reached
			if m.reached < horizon && !mayWait && !yield(m) {
				return
			}
		}
	}
}
