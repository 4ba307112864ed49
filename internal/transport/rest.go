package transport

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/throttle"
)

// Being woken costs a crowded loop as much as forwarding several packets, or answering a standby.
// So it rests between turns, and lets datagrams gather.
const (
	// gather is the least time from one turn to the next.
	gather = throttle.LeastGather
	// A loop is idle once it has had neither video nor a handshake for idleAfter.
	idleAfter = time.Second
	// If all are, and the relay has manyStandbys, the first takes all their turns, every idleGather.
	// That is half of what a relay takes for its own lateness, and each Pong says how long its Ping has waited.
	idleGather, manyStandbys = 10 * time.Millisecond, 100
)

// resting is a loop's part in that.
type resting struct {
	activeAt units.Instant
	gather   throttle.Gather
	idle     atomic.Bool
	turning  sync.Mutex    // held by the goroutine that takes its turns
	recall   chan struct{} // tells its own to take them again
}

// rest follows a turn, and returns when the next is due.
func (e *Endpoint) rest(ctx context.Context, began, next units.Instant) units.Instant {
	idle := e.server != nil && e.checkIdle(began) && e.crew.onlyStandsBy()
	if e.index == 0 {
		idle = e.crew.takeLentTurns(idle)
	}
	switch {
	case !idle:
		e.poller.Rest(began.Add(e.gather.For()))
		return next
	case e.index == 0:
		for until := began.Add(idleGather); until.Sub(Now()) > gather; { // Go's scheduler ends a rest about so often
			e.poller.Rest(until)
		}
		e.due = 0 // no video is late
	default:
		e.lendTurns(ctx)
	}
	return 0
}

func (e *Endpoint) checkIdle(now units.Instant) bool {
	if e.hadVideo || e.count.Handshaking.Load() > 0 || len(e.errands) > 0 {
		e.activeAt, e.hadVideo = now, false
	}
	idle := now.Sub(e.activeAt) >= idleAfter
	if idle != e.idle.Load() {
		e.idle.Store(idle)
	}
	return idle
}

func (c *crew) onlyStandsBy() bool {
	sessions := int64(0)
	for _, loop := range c.atWork() {
		if !loop.idle.Load() {
			return false
		}
		sessions += loop.count.Open.Load()
	}
	return sessions >= manyStandbys
}

// lendTurns leaves a loop's turns to the first, until that gives them back or ctx ends.
func (e *Endpoint) lendTurns(ctx context.Context) {
	e.turning.Unlock()
	e.crew.lent.Add(1)
	e.crew.loops[0].poller.Wake()
	select {
	case <-e.recall:
	case <-ctx.Done():
	}
	e.turning.Lock()
	e.crew.lent.Add(-1)
}

// takeLentTurns takes one of each while the relay is idle, and reports whether it still is. If not, it gives them all back.
func (c *crew) takeLentTurns(idle bool) bool {
	if c.lent.Load() == 0 {
		return idle
	}
	others := c.atWork()[1:]
	for _, loop := range others {
		if idle && loop.turning.TryLock() {
			idle, loop.due = loop.poller.Wait(0) == nil, 0
			_, more := loop.turn(loop.tick())
			idle = loop.checkIdle(loop.now) && idle && !more
			loop.outbox.Spare(spareWrites)
			loop.turning.Unlock()
		}
	}
	for _, loop := range others {
		if !idle && len(loop.recall) == 0 {
			loop.recall <- struct{}{}
		}
	}
	return idle
}
