package sim

import (
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/throttle"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

const (
	// A real relay's slots time about this share of a handshake's work. The rest is its garbage, and the kernel's part.
	timedShare = 0.5
	// As in package server: a standby's offer lets others pass for yieldFor, and a step that has waited for handshakeWait is dropped.
	yieldFor, handshakeWait = time.Second, 8 * time.Second
)

// handshakeQueue is the steps that wait for a charged relay's core. They go by rank, within the real relay's budget.
type handshakeQueue struct {
	prices    prices
	budget    *throttle.Budget
	waiting   []waitingStep
	restUntil time.Duration
}

type waitingStep struct {
	step
	end         *end
	rank, since time.Duration
	then        func()
}

// account is what a charged relay's end knows of its handshake's steps.
type account struct {
	queued, paid [stepKinds]bool
	began        time.Duration
	abandoned    bool // by the dialler, before it had an answer
}

// afterStep calls then once the host has worked through a step of the end's handshake. A request that is repeated is paid for once.
func (e *end) afterStep(s step, then func()) {
	c := e.host.core
	switch {
	case c == nil || s == freeStep || e.account.paid[s]:
		then()
	case s == tlsStep && e.peer.kind == scenario.Cluster: // relays keep their connections to each other
		then()
	case !e.account.queued[s]:
		e.account.queued[s] = true
		c.handshakes.add(waitingStep{s, e, e.rank(s), e.host.Now(), then})
		c.wake()
	}
}

func (e *end) rank(s step) time.Duration {
	if e.account.began == 0 {
		e.account.began = e.host.Now()
	}
	switch {
	case s == helloStep || s == finishedStep || e.peer.kind == scenario.Cluster: // it has a seat already, or viewers wait for it
		return relaysStart
	case s == offerStep && e.request.Purpose == session.Standby:
		return e.account.began + yieldFor
	case s == requestStep:
		return e.host.Now()
	}
	return e.account.began
}

// abandon closes the dialler's connection, which spares a charged relay the steps that are waiting.
func (e *end) abandon() {
	if far := e.far; e.host.sim.scenario.RelayCPU > 0 {
		e.emit(tcpReset, e.client(), true, func(netip.AddrPort) { far.account.abandoned = true })
	}
}

func (q *handshakeQueue) add(w waitingStep) {
	place := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].rank > w.rank })
	q.waiting = slices.Insert(q.waiting, place, w)
}

// readyAt returns when the next step may begin.
func (q *handshakeQueue) readyAt(now time.Duration) time.Duration {
	if len(q.waiting) == 0 {
		return vtime.Never
	}
	return max(q.restUntil, now+q.budget.Wait(wallAt(now)))
}

// work takes the first step, and returns how long that takes.
func (q *handshakeQueue) work(now time.Duration) time.Duration {
	w := q.waiting[0]
	q.waiting = q.waiting[1:]
	if w.end.account.abandoned || now-w.since > handshakeWait {
		return 0
	}
	took := q.prices.steps[w.step]
	timed := time.Duration(timedShare * float64(took))
	q.budget.Spend(wallAt(now), timed)
	q.restUntil = now + took + timed // a single core's slot rests for as long as it has worked
	w.end.host.After(took, func() {
		w.end.account.paid[w.step] = true
		w.end.host.whenAwake(w.then)
	})
	return took
}

// reset has the kernel of a process that has died answer the steps that were waiting.
func (q *handshakeQueue) reset() {
	for _, w := range q.waiting {
		w.then()
	}
}
