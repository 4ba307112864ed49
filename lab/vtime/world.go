// Package vtime is virtual time on many cores: a conservative parallel
// discrete-event engine whose result does not depend on how many there are.
//
// State is divided among islands, which share nothing and affect each other
// only by posting events. Islands belong to stages. Time moves in windows, and
// in each window the stages run one after another, the islands of a stage side
// by side. So an event posted to a later stage may be due at once, and any
// other must be due no sooner than one window ahead.
package vtime

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// Never is later than any time of a run.
const Never = time.Duration(math.MaxInt64)

// World is a set of islands and their common time.
type World struct {
	now     time.Duration
	horizon time.Duration // the end of the window that is running
	stages  [][]*Island
	islands uint64
	workers int
}

// NewWorld returns a world whose time is start, and that runs on at most so
// many goroutines.
func NewWorld(start time.Duration, workers int) *World {
	return &World{now: start, horizon: start, workers: workers}
}

// Now returns the time that every island has reached.
func (w *World) Now() time.Duration { return w.now }

// Island adds an island to a stage, numbered from 0.
func (w *World) Island(stage int) *Island {
	for len(w.stages) <= stage {
		w.stages = append(w.stages, nil)
	}
	w.islands++
	i := &Island{world: w, stage: stage, order: w.islands << counterBits}
	w.stages[stage] = append(w.stages[stage], i)
	return i
}

// Run handles every event before until. Between two calls, the caller may use
// any island as its own handlers do.
func (w *World) Run(until, window time.Duration) {
	for w.now < until {
		w.horizon = min(w.now+window, until)
		for _, islands := range w.stages {
			w.runStage(islands)
		}
		w.now = w.horizon
	}
}

func (w *World) runStage(islands []*Island) {
	workers := min(w.workers, len(islands))
	if workers <= 1 {
		for _, i := range islands {
			i.run(w.horizon)
		}
		return
	}
	// Several batches for each worker even out islands of different weight.
	batch := max(1, len(islands)/workers/8)
	var taken atomic.Int64
	work := func() {
		for {
			from := int(taken.Add(int64(batch))) - batch
			if from >= len(islands) {
				return
			}
			for _, i := range islands[from:min(from+batch, len(islands))] {
				i.run(w.horizon)
			}
		}
	}
	var others sync.WaitGroup
	for range workers - 1 {
		others.Go(work)
	}
	work()
	others.Wait()
}
