package vtime

import (
	"fmt"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/prefetch"
)

// Handler is an event.
type Handler interface{ Handle() }

// Cold is a Handler that will have left the cache by the time it is due.
type Cold interface {
	// Soon is called as the turn in which it is due begins. It must read nothing.
	Soon()
	// Next is called as the event before it is handled.
	Next()
}

// Func makes a Handler of a function.
type Func func()

// Handle implements Handler.
func (f Func) Handle() { f() }

// Island is a part of the world that runs on one goroutine at a time. Its
// methods are for its own handlers.
type Island struct {
	world        *World
	worker       *worker // that runs it, or last did
	stage, place int
	now, until   time.Duration
	order        uint64 // the island's number, above a count of the events that it has made
	weight       int    // how much it has lately posted to others, as a guess at its next turn's work
	events       events
	timers       timers

	mu   sync.Mutex
	mail []event
}

const counterBits = 42

// Now returns the time of the event being handled.
func (i *Island) Now() time.Duration { return i.now }

// Worker numbers the goroutine that runs the island, from 0, for the sake of
// memory that needs no lock. No result may depend on it.
func (i *Island) Worker() int { return i.worker.number }

// Feeds reports whether an event that i posts to another may be due at once.
func (i *Island) Feeds(to *Island) bool { return i == to || i.stage < to.stage }

// After has f called when d has passed.
func (i *Island) After(d time.Duration, f func()) { i.Post(i, i.Now()+d, Func(f)) }

// Post has h handled on an island, which may be i itself. Events of one instant
// are handled in the order of the islands that posted them, and then in the
// order of posting, which no race between goroutines can change.
func (i *Island) Post(to *Island, at time.Duration, h Handler) {
	i.order++
	if e := (event{at, i.order, h}); to == i {
		i.events.push(e)
	} else {
		i.worker.outbox = append(i.worker.outbox, letter{to, e})
	}
}

// prefetch fetches what the island's turn begins with.
func (i *Island) prefetch() {
	prefetch.Slice(i.events[:min(len(i.events), 16)])
	prefetch.Slice(i.timers[:min(len(i.timers), 1)])
}

func (i *Island) run(until time.Duration) {
	i.until = until
	i.collect()
	i.events.warn(0, until)
	for {
		event, timer := i.events.next(), i.timers.next()
		switch {
		case min(event, timer) >= until:
			i.now = until
			return
		case event < i.now:
			panic(fmt.Sprintf("vtime: an event for %v came with too little notice, at %v", event, i.now))
		case event <= timer:
			i.now = event
			h := i.events.pop()
			if i.events.next() < until {
				if next, ok := i.events[0].handler.(Cold); ok {
					next.Next()
				}
			}
			h.Handle()
		default:
			i.now = timer
			i.timers.fire()
		}
	}
}

func (i *Island) collect() {
	i.mu.Lock()
	defer i.mu.Unlock()
	for _, e := range i.mail {
		i.events.push(e)
	}
	clear(i.mail)
	i.mail = i.mail[:0]
}
