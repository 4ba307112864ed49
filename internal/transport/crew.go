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

// A loop that could not be held is not spun for again within missedFor, or a queue of errands would each take spinFor.
const missedFor = time.Millisecond

// crew is the loops behind one port. The first listens, and the others start when they are first given a session.
//
// Each calls its machine under a lock of its own, which nobody else wants but a session.Loop.Control that must
// hold it. So the calls are kept short: reading, encrypting and writing are done outside them.
type crew struct {
	loops   []*Endpoint
	working atomic.Int32 // how many have started, from the first on
	lent    atomic.Int32 // how many have left their turns to the first
	start   func(*Endpoint)
	port    sharedPort

	turn         sync.Mutex // held in Control, which alone may touch the rest
	controller   *Endpoint
	holding      int // how many other loops it holds
	holdingSince units.Instant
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

// employ starts the loops up to one. It is called within a Control.
func (c *crew) employ(index int) *Endpoint {
	for n := len(c.atWork()); n <= index; n++ {
		c.working.Add(1)
		udp.ReserveAnother()
		c.start(c.loops[n])
	}
	return c.loops[index]
}

// running returns the loop on whose goroutine the endpoint's machine is being called.
func (e *Endpoint) running() *Endpoint {
	if e.holder != nil {
		return e.holder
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
		e.now = max(e.now, e.heldAt)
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

// errand is work for session.Loop.Control. It reports false if it must be tried again, since it could not hold a loop.
type errand func(now units.Instant) (done bool)

// inControl has an errand run, which among several loops may be in a later turn.
func (e *Endpoint) inControl(run errand) {
	if e.loop == nil {
		run(e.now)
	} else if e.inbox.leaving.Load() {
		return
	} else if e.crew.several() || !e.control(func(now units.Instant) { run(now) }) {
		e.errands = append(e.errands, run)
	}
}

// runErrands runs what inControl has kept, for about a turn at the most.
func (e *Endpoint) runErrands() {
	var again []errand
	try := func(now units.Instant) {
		if !e.errands[0](now) {
			again = append(again, e.errands[0])
		}
	}
	for until := e.now.Add(gather); len(e.errands) > 0 && e.now < until && e.control(try); {
		e.errands[0], e.errands = nil, e.errands[1:]
	}
	e.errands = append(e.errands, again...)
}

// control calls session.Loop.Control, and reports whether it could. It never waits for another loop's
// Control: the host may keep that one's core for half a second, and this one has video to carry.
func (e *Endpoint) control(f func(units.Instant)) bool {
	c := e.crew
	if !c.turn.TryLock() {
		return false
	}
	e.calling.Lock() // which only a Control could have
	e.now, e.controlling, c.controller = Now(), true, e
	began := e.now
	e.outbox.Hold(c.several())
	e.loop.Control(e.now, f)
	if c.several() {
		e.count.Shared.Add(int64(Now().Sub(began)))
	}
	e.controlling, c.controller = false, nil
	e.calling.Unlock()
	c.turn.Unlock()
	e.outbox.Hold(false)
	return true
}

// Hold keeps the loop out of its machine until LetGo, for another loop that is in Control, and returns the time.
// Unless told to wait, it gives up on one that has lost its core.
func (e *Endpoint) Hold(wait bool) (now units.Instant, ok bool) {
	c := e.crew
	switch {
	case e.calling.TryLock():
	case wait:
		lock(&e.calling)
	case Now().Sub(e.missedAt) < missedFor:
		return 0, false
	case !spin(&e.calling):
		e.missedAt = Now()
		return 0, false
	}
	now = Now()
	e.holder, c.controller.now = c.controller, now
	if c.holding++; c.holding == 1 {
		c.holdingSince = now
	}
	return now, true
}

// LetGo undoes Hold.
func (e *Endpoint) LetGo() {
	c := e.crew
	e.holder, e.heldAt = nil, c.controller.now
	e.calling.Unlock()
	if c.holding--; c.holding == 0 {
		c.controller.count.Control.Add(int64(Now().Sub(c.holdingSince)))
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

// Admit is called within a Control.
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
