package vtime

import (
	"runtime"
	"sync/atomic"
	"time"
)

// patience is how long a worker spins for the next job before it sleeps. A
// stage is often over in less time than it takes to wake a thread.
const patience = 200 * time.Microsecond

// crew runs islands side by side. Nobody waits for a worker that has not turned up.
type crew struct {
	job     atomic.Pointer[job]
	first   *worker // the caller
	helpers []helper
}

type helper struct {
	asleep atomic.Bool
	bell   chan struct{}
}

// job is some islands to run. One with none sends the helpers home.
type job struct {
	turns           []turn
	batch           int
	taken, finished atomic.Int64
}

// turn is one island's part in a job.
type turn struct {
	island *Island
	until  time.Duration
}

// newCrew starts all workers but the first, which is the caller.
func newCrew(workers []worker) *crew {
	c := &crew{first: &workers[0], helpers: make([]helper, len(workers)-1)}
	for i := range c.helpers {
		c.helpers[i].bell = make(chan struct{}, 1)
		go c.help(&c.helpers[i], &workers[i+1])
	}
	return c
}

func (c *crew) dismiss() { c.announce(new(job), len(c.helpers)) }

// run returns when all the turns have been taken.
func (c *crew) run(turns []turn) {
	if len(c.helpers) == 0 || len(turns) <= 1 {
		c.first.take(turns)
		return
	}
	// Many batches for each worker even out islands of different weight.
	j := &job{turns: turns, batch: max(1, len(turns)/len(c.helpers)/16)}
	c.announce(j, len(turns)-1)
	for j.work(c.first); j.finished.Load() < int64(len(turns)); {
		runtime.Gosched()
	}
}

func (c *crew) announce(j *job, wanted int) {
	c.job.Store(j)
	for i := range min(wanted, len(c.helpers)) {
		if h := &c.helpers[i]; h.asleep.Load() && h.asleep.Swap(false) {
			h.bell <- struct{}{}
		}
	}
}

func (c *crew) help(h *helper, w *worker) {
	var last *job
	for {
		for began := time.Now(); c.job.Load() == last && time.Since(began) < patience; {
		}
		// Whoever clears asleep settles whether the bell rings.
		if h.asleep.Store(true); c.job.Load() == last || !h.asleep.Swap(false) {
			<-h.bell
		}
		if last = c.job.Load(); last.turns == nil {
			return
		}
		last.work(w)
	}
}

func (j *job) work(w *worker) {
	for {
		from := int(j.taken.Add(int64(j.batch))) - j.batch
		if from >= len(j.turns) {
			return
		}
		batch := j.turns[from:min(from+j.batch, len(j.turns))]
		w.take(batch)
		j.finished.Add(int64(len(batch)))
	}
}
