// Package throttle keeps handshakes to a share of the CPU, and runs them in order.
//
// Go runs all its goroutines alike. With a thousand handshakes runnable, the loop that carries video
// would wait behind them, and each of them would finish only when nearly all had. So a handshake takes
// a slot for each step: from when it has read something, until it writes or waits for more.
package throttle

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

// With one core, its slot rests for as long as it has worked, once that is worth a timer. A step that
// takes over longestStep was stalled, and the rest of its time is not counted.
const shortestRest, longestStep = 2 * time.Millisecond, 5 * time.Millisecond

// Slots is the steps that may run at once. Those that wait are bounded by their owners' own limits.
type Slots struct {
	rests bool

	mu      sync.Mutex
	free    int
	worked  time.Duration // since the last rest
	waiting []*Handshake  // by rank

	budget   Budget
	resuming bool // a timer is set for when it allows more
}

// New returns the slots for half of so many cores.
func New(cores int) *Slots {
	return &Slots{free: slotsFor(cores), rests: cores == 1, budget: NewBudget(cores)}
}

// Pass waits for a turn, for work that cannot hold a slot and takes about so long. It reports false if ctx ends first.
func (s *Slots) Pass(ctx context.Context, rank time.Time, work time.Duration) bool {
	h := s.Begin(rank)
	defer h.End()
	defer context.AfterFunc(ctx, h.End)()
	if h.Step(); ctx.Err() != nil {
		h.Forgo()
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.budget.Spend(time.Now(), work)
	return true
}

// Handshake is one that takes its steps in turn. A nil one never waits.
type Handshake struct {
	slots *Slots
	rank  time.Time
	turn  chan struct{}

	// slots.mu guards these.
	since time.Time // zero unless it has a slot
	over  bool
}

// Begin returns a handshake whose steps go before those of a later rank. It is nil if s is.
func (s *Slots) Begin(rank time.Time) *Handshake {
	if s == nil {
		return nil
	}
	return &Handshake{slots: s, rank: rank, turn: make(chan struct{}, 1)}
}

// Step waits for a slot, or for End. Only one goroutine may call it, and Yield comes before the next.
func (h *Handshake) Step() {
	if h == nil {
		return
	}
	s := h.slots
	s.mu.Lock()
	if h.over {
		s.mu.Unlock()
		return
	}
	place := sort.Search(len(s.waiting), func(i int) bool { return s.waiting[i].rank.After(h.rank) })
	s.waiting = slices.Insert(s.waiting, place, h)
	s.grant()
	s.mu.Unlock()
	<-h.turn
}

// Yield gives up the slot, if it has one.
func (h *Handshake) Yield() {
	if h != nil {
		h.slots.mu.Lock()
		defer h.slots.mu.Unlock()
		h.slots.takeBack(h)
	}
}

// Forgo gives up a slot in which no work was done, and counts none. On a busy machine it takes as long to be woken as to make
// a step, so clients that have left would otherwise use up the time of those who still wait.
func (h *Handshake) Forgo() {
	if h == nil {
		return
	}
	s := h.slots
	s.mu.Lock()
	defer s.mu.Unlock()
	if !h.since.IsZero() {
		h.since = time.Time{}
		s.free++
		s.grant()
	}
}

// End yields for good: no Step waits after it, or goes on waiting.
func (h *Handshake) End() {
	if h == nil {
		return
	}
	s := h.slots
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.over {
		return
	}
	h.over = true
	if i := slices.Index(s.waiting, h); i >= 0 {
		s.waiting = slices.Delete(s.waiting, i, i+1)
		h.turn <- struct{}{}
	}
	s.takeBack(h)
}

// grant gives the free slots to the first that wait. Hold s.mu.
func (s *Slots) grant() {
	for ; s.free > 0 && len(s.waiting) > 0 && !s.heldBack(); s.free-- {
		h := s.waiting[0]
		s.waiting[0], s.waiting, h.since = nil, s.waiting[1:], time.Now()
		h.turn <- struct{}{}
	}
}

// takeBack frees h's slot, at once or after a rest. Hold s.mu.
func (s *Slots) takeBack(h *Handshake) {
	if h.since.IsZero() {
		return
	}
	work := min(time.Since(h.since), longestStep)
	if s.budget.Spend(time.Now(), work); s.rests {
		s.worked += work
	}
	if h.since = (time.Time{}); s.worked < shortestRest {
		s.free++
		s.grant()
		return
	}
	time.AfterFunc(s.worked, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.free++
		s.grant()
	})
	s.worked = 0
}
