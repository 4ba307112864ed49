package vtime

import (
	"cmp"
	"runtime"
	"slices"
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
	due pile
	// spare is for workers who would otherwise wait for the last that is due.
	spare pile
}

// pile is turns that workers take a batch at a time.
type pile struct {
	turns           []turn
	batch           int
	taken, finished atomic.Int64
}

// turn is one island's part in a job.
type turn struct {
	*member
	until time.Duration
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

// run returns when all the turns that are due have been taken, and perhaps some that are spare.
func (c *crew) run(due, spare []turn) {
	if len(c.helpers) == 0 || len(due) == 0 || len(due) == 1 && len(spare) == 0 {
		c.first.take(due)
		return
	}
	// Many batches for each worker even out islands of different weight.
	const largestBatch, spareBatch = 32, 8
	batch := min(len(due)/len(c.helpers)/16, largestBatch)
	if batch <= 1 {
		slices.SortFunc(due, func(a, b turn) int { return cmp.Compare(b.island.weight, a.island.weight) })
	}
	j := &job{due: pile{turns: due, batch: max(1, batch)}, spare: pile{turns: spare, batch: spareBatch}}
	c.announce(j, len(due)+len(spare)/spareBatch-1)
	j.work(c.first)
	j.due.close()
	j.spare.close()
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
		if last = c.job.Load(); last.due.turns == nil {
			return
		}
		last.work(w)
	}
}

func (j *job) work(w *worker) {
	for j.due.giveTo(w) {
	}
	for j.due.finished.Load() < int64(len(j.due.turns)) && j.spare.giveTo(w) {
	}
}

// giveTo has a worker take the next batch, and reports whether there was one.
func (p *pile) giveTo(w *worker) bool {
	from := int(p.taken.Add(int64(p.batch))) - p.batch
	if from >= len(p.turns) {
		return false
	}
	batch := p.turns[from:min(from+p.batch, len(p.turns))]
	w.take(batch)
	p.finished.Add(int64(len(batch)))
	return true
}

// close gives out no more turns, and waits for those that have been.
func (p *pile) close() {
	all := int64(len(p.turns))
	given := min(p.taken.Swap(all), all)
	for began := time.Now(); p.finished.Load() < given; {
		if time.Since(began) > patience {
			runtime.Gosched()
		}
	}
}
