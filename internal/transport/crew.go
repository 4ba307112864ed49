package transport

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

// spinFor outlasts nearly every call to a machine. To sleep on a lock and be woken takes as long.
const spinFor = 100 * time.Microsecond

// crew is the loops behind one port. The first listens, and the others start when they are first given a session.
//
// Each calls its machine under a lock of its own, which nobody else wants but for session.Loop.Control.
// That takes them all, so the calls are kept short: reading, encrypting and writing are done outside them.
type crew struct {
	loops   []*Endpoint
	working atomic.Int32 // how many have started, from the first on
	lent    atomic.Int32 // how many have left their turns to the first
	start   func(*Endpoint)
	port    sharedPort

	turn sync.Mutex // to take all the locks
	late int        // the loop whose lock could last not be had
	// Whoever has them all may write these.
	holder       *Endpoint
	controlledAt units.Instant
}

// Loops returns the endpoint and the others behind its port. Each is the Shell of one machine.
func (e *Endpoint) Loops() []*Endpoint { return e.crew.loops }

func (c *crew) atWork() []*Endpoint { return c.loops[:c.working.Load()] }

func (c *crew) several() bool { return c.working.Load() > 1 }

// carrier returns the loop of a session, whose ID names it.
func (c *crew) carrier(id session.ID) *Endpoint { return c.loops[id%session.ID(len(c.loops))] }

func (e *engine) newID() session.ID {
	return session.ID(e.config.IDs.Add(1)*uint64(len(e.crew.loops)) + uint64(e.index))
}

// employ starts the loops up to one. It is called within a Control, which then holds them too.
func (c *crew) employ(index int) *Endpoint {
	for n := len(c.atWork()); n <= index; n++ {
		c.loops[n].calling.Lock()
		c.working.Add(1)
		udp.ReserveAnother()
		c.start(c.loops[n])
	}
	return c.loops[index]
}

// running returns the loop on whose goroutine the endpoint's machine is being called.
func (e *Endpoint) running() *Endpoint {
	if e.crew.holder != nil {
		return e.crew.holder
	}
	return e
}

// Send implements session.Sender.
func (e *Endpoint) Send(id session.ID, head, body []byte) {
	if !e.crew.several() {
		e.engine.send(id, head, body)
		return
	}
	from, to := e.running(), e.crew.carrier(id)
	if from == to {
		to.engine.send(id, head, body)
		return
	}
	datagram, stale := slices.Concat(head, body), from.now.Add(session.StaleAfter)
	from.settleBefore(datagram)
	if !to.inbox.offer(func(now units.Instant) {
		if now > stale {
			to.count.Drop(Stale, 1)
		} else {
			to.engine.send(id, datagram, nil)
		}
	}) {
		to.count.Drop(Overflow, 1)
	}
}

// Close implements session.Shell.
func (e *Endpoint) Close(id session.ID) {
	to := e.crew.carrier(id)
	e.on(to, func() { to.engine.close(id) })
}

// Dial implements session.Shell.
func (e *Endpoint) Dial(relay session.Address, request session.Request) session.ID {
	id := e.newID()
	e.on(e, func() { e.dialler.dial(id, relay, request) })
	return id
}

// on runs f for the machine on a loop: at once if that is the one running, and otherwise in its next turn.
func (e *Endpoint) on(loop *Endpoint, f func()) {
	if loop == e.running() {
		f()
	} else {
		loop.inbox.put(func(units.Instant) { f() })
	}
}

// Hand has the loop run f as it would a call to its machine, while the others go on. Advance follows.
func (e *Endpoint) Hand(f func(now units.Instant)) {
	e.inbox.put(func(now units.Instant) {
		if !e.inbox.leaving.Load() {
			defer e.leave()
			f(e.enter(now))
		}
	})
}

// Visit is Hand with a wait, as in Do. A loop that has yet to start has nothing to show, and f is then not run.
func (e *Endpoint) Visit(ctx context.Context, f func(now units.Instant)) error {
	if e.index >= len(e.crew.atWork()) {
		return nil
	}
	return e.inbox.do(ctx, func(now units.Instant) {
		defer e.leave()
		f(e.enter(now))
	})
}

// enter begins a call to the machine, and returns a time for it that no Control has overtaken.
func (e *Endpoint) enter(now units.Instant) units.Instant {
	if !e.controlling {
		if !e.calling.TryLock() {
			e.outbox.Flush() // which takes about as long as a Control
			began := Now()
			lock(&e.calling)
			e.waited += max(Now().Sub(began)-spinFor, 0)
		}
		e.now = max(e.now, e.crew.controlledAt)
		e.outbox.Hold(e.crew.several())
	}
	return max(now, e.now)
}

func (e *Endpoint) leave() {
	if !e.controlling {
		e.calling.Unlock()
		e.outbox.Hold(false)
	}
}

// inControl has f run within session.Loop.Control, which among several loops may be in a later turn.
func (e *Endpoint) inControl(f func(units.Instant)) {
	if e.loop == nil || e.inbox.leaving.Load() {
		f(e.now)
	} else if e.crew.several() || !e.control(f) {
		e.errands = append(e.errands, f)
	}
}

// runErrands runs what inControl has kept, for about a turn at the most.
func (e *Endpoint) runErrands() {
	for until := e.now.Add(gather); len(e.errands) > 0 && e.now < until && e.control(e.errands[0]); {
		e.errands[0], e.errands = nil, e.errands[1:]
	}
}

// control calls session.Loop.Control, and reports whether it could. It never waits for a loop
// that has lost its core: the host may keep that for half a second, and this one has video to carry.
func (e *Endpoint) control(f func(units.Instant)) bool {
	c := e.crew
	if !spin(&c.turn) {
		return false
	} else if !c.lockAll() {
		c.turn.Unlock()
		return false
	}
	e.now, e.controlling = Now(), true
	c.holder, c.controlledAt = e, e.now
	e.outbox.Hold(c.several())
	e.loop.Control(e.now, f)
	if c.several() {
		e.count.Control.Add(int64(Now().Sub(c.controlledAt)))
	}
	c.holder, e.controlling = nil, false
	unlockAll(c.atWork())
	c.turn.Unlock()
	e.outbox.Hold(false)
	return true
}

// lockAll begins with the loop that was last late, so that it holds no other while that one still is.
func (c *crew) lockAll() bool {
	loops := c.atWork()
	for n := range loops {
		if i := (c.late + n) % len(loops); !spin(&loops[i].calling) {
			for held := range n {
				loops[(c.late+held)%len(loops)].calling.Unlock()
			}
			c.late = i
			return false
		}
	}
	return true
}

func unlockAll(loops []*Endpoint) {
	for _, e := range loops {
		e.calling.Unlock()
	}
}

func lock(mu *sync.Mutex) {
	if !spin(mu) {
		mu.Lock()
	}
}

// spin takes a lock if that is free within spinFor.
func spin(mu *sync.Mutex) bool {
	if mu.TryLock() {
		return true
	}
	for until := Now().Add(spinFor); Now() < until; {
		if mu.TryLock() {
			return true
		}
	}
	return false
}

// barrier returns once the loop has done what it was given before.
func (e *Endpoint) barrier() {
	_ = e.inbox.do(context.Background(), func(units.Instant) {}) // fails only if the loop has ended
}

// locked is a loop's machine, each call to which takes that loop's lock.
type locked struct{ e *Endpoint }

func (l locked) Opened(now units.Instant, id session.ID, terms session.Terms) {
	defer l.e.leave()
	l.e.loop.Opened(l.e.enter(now), id, terms)
}

func (l locked) Closed(now units.Instant, id session.ID, why session.Refusal) {
	defer l.e.leave()
	l.e.loop.Closed(l.e.enter(now), id, why)
}

func (l locked) Receive(now, arrived units.Instant, id session.ID, datagram []byte) {
	defer l.e.leave()
	l.e.loop.Receive(l.e.enter(now), arrived, id, datagram)
}

func (l locked) Advance(now units.Instant) units.Instant {
	defer l.e.leave()
	next := l.e.loop.Advance(l.e.enter(now))
	l.e.controlDue = l.e.loop.ControlDue()
	return next
}

// Admit is called within a Control, which may be another loop's.
func (l locked) Admit(now units.Instant, id session.ID, request session.Request) *session.Refusal {
	return l.e.loop.Admit(now, id, request)
}

func (l locked) Checked(now units.Instant, id session.ID) {
	defer l.e.leave()
	l.e.loop.Checked(l.e.enter(now), id)
}

func (l locked) Moving(now units.Instant, id session.ID, to netip.AddrPort) {
	defer l.e.leave()
	l.e.loop.Moving(l.e.enter(now), id, to)
}

func (l locked) Moved(now units.Instant, id session.ID, remote netip.AddrPort) {
	defer l.e.leave()
	l.e.loop.Moved(l.e.enter(now), id, remote)
}

func (l locked) Delayed(from, until units.Instant) {
	defer l.e.leave()
	l.e.enter(until)
	l.e.loop.Delayed(from, until)
}

func (l locked) Worked(now units.Instant, work session.Work) {
	defer l.e.leave()
	l.e.loop.Worked(l.e.enter(now), work)
}

func (l locked) Heard(now units.Instant, subject string, message []byte) {
	defer l.e.leave()
	l.e.loop.Heard(l.e.enter(now), subject, message)
}
