package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/lab/vtime"
)

// A busy loop comes to what it is given within loopTurn. For one turn in so many it has first to wait for a core.
const loopTurn, coreWait, coreWaitOdds = time.Millisecond, 4 * time.Millisecond, 100

// crew is a relay's process with several loops, and the host's machine. Each loop takes turns
// of its own, and what one sends on another's session waits for that one's next.
type crew struct {
	host     *host
	random   *rand.Rand
	loops    []*loop
	others   int // that have been started, after the first
	carriers map[session.ID]*loop
	taken    time.Duration // until when a loop that stands still keeps the others from Control
	running  *loop
	patient  bool // its caller cannot try again later
}

// loop is the shell of one of them.
type loop struct {
	*host
	crew    *crew
	relay   *relays.Relay
	inbox   []func(units.Instant)
	timer   *vtime.Timer
	due     time.Duration
	stalled time.Duration // until
	inCall  time.Duration // until when that is within a call to the relay, so that no Control can hold it
}

// startCrew starts a relay whose loops all take sessions from the first, as if it were busy.
func (r *relay) startCrew(c relays.Config, loops int) {
	crew := &crew{host: r.host, random: rand.New(rand.NewPCG(c.Rand.Uint64(), 0)), carriers: map[session.ID]*loop{}}
	c.Fill, c.Post = 1, func(to int, f func(units.Instant)) { crew.loops[to].give(f) }
	c.Hold, c.LetGo = crew.hold, func(int) {}
	for i := range loops {
		l := &loop{host: r.host, crew: crew, due: vtime.Never}
		l.timer, crew.loops = r.Timer(l.turn), append(crew.loops, l)
		if crew.running = crew.loops[0]; i == 0 {
			l.relay = relays.New(r.now(), c, l, busClient{r.sim.bus, r})
		} else {
			l.relay = crew.running.relay.AddLoop(relays.Loop{Shell: l, TCP: c.TCP, Rand: rand.New(rand.NewPCG(c.Rand.Uint64(), 0))})
		}
	}
	r.process, r.machine = crew.loops[0].relay, crew
}

// control calls the relay's process from outside its sessions, with all its loops held.
func (h *host) control(f func(now units.Instant)) {
	h.controlBeside(func(now units.Instant) {
		if c, several := h.machine.(*crew); several {
			c.running.relay.HoldAll()
		}
		f(now)
	})
}

// controlBeside is control, with only the first loop.
func (h *host) controlBeside(f func(now units.Instant)) {
	if c, several := h.machine.(*crew); several {
		c.control(c.loops[0], f)
	} else {
		f(h.now())
	}
}

func (c *crew) control(l *loop, f func(now units.Instant)) {
	c.running, c.patient = l, true
	l.relay.Control(l.now(), f)
	c.patient = false
	l.wakeBy(l.Now())
}

// hold is relays.Config.Hold.
func (c *crew) hold(index int, wait bool) (units.Instant, bool) {
	l := c.loops[index]
	return l.now(), wait || c.patient || l.Now() >= l.inCall
}

func (l *loop) give(f func(units.Instant)) {
	if l.inbox = append(l.inbox, f); len(l.inbox) == 1 {
		l.wakeBy(l.Now())
	}
}

func (l *loop) wakeBy(at time.Duration) {
	if at >= l.due-loopTurn {
		return
	}
	if at += time.Duration(l.crew.random.Int64N(int64(loopTurn))); l.crew.random.IntN(coreWaitOdds) == 0 {
		l.inCall = max(l.inCall, l.Now()+coreWait)
		l.stalled = max(l.stalled, l.inCall)
	}
	l.due = max(at, l.stalled)
	l.timer.Set(l.due)
}

func (l *loop) turn() {
	if l.due = vtime.Never; l.machine != l.crew || l.freezes > 0 {
		return
	} else if l.Now() < l.stalled {
		l.wakeBy(l.stalled)
		return
	}
	now, inbox := l.now(), l.inbox
	l.crew.running, l.inbox = l, nil
	for _, f := range inbox {
		f(now)
	}
	next := now
	for calls := 0; next <= now && calls < 100; calls++ {
		if next = l.relay.Advance(now); l.relay.ControlDue() <= now && l.Now() >= l.crew.taken {
			l.relay.Control(now, nil)
			next = now
		}
	}
	if next = min(next, l.relay.ControlDue(), now.Add(time.Hour)); len(l.inbox) > 0 {
		next = now
	}
	l.wakeBy(max(l.clock.When(next.Sub(boot)), l.Now()+turn))
}

// on does something to a session on the loop that carries it.
func (c *crew) on(id session.ID, f func()) {
	if l := c.carrier(id); l != c.running {
		l.give(func(units.Instant) { f() })
	} else {
		f()
	}
}

func (c *crew) carrier(id session.ID) *loop {
	if l := c.carriers[id]; l != nil {
		return l
	}
	return c.loops[0]
}

// Send implements session.Sender.
func (l *loop) Send(id session.ID, head, body []byte) {
	if l.crew.carrier(id) != l.crew.running {
		head, body = slices.Concat(head, body), nil
	}
	stale := l.Now() + session.StaleAfter
	l.crew.on(id, func() {
		if l.Now() <= stale {
			l.host.Send(id, head, body)
		}
	})
}

// Close implements session.Shell.
func (l *loop) Close(id session.ID) { l.crew.on(id, func() { l.host.Close(id) }) }

// Dial implements session.Shell.
func (l *loop) Dial(address session.Address, request session.Request) session.ID {
	id := l.host.Dial(address, request)
	l.crew.carriers[id] = l
	return id
}

func (c *crew) Admit(_ units.Instant, id session.ID, request session.Request) (refusal *session.Refusal) {
	for next := c.loops[0]; c.carriers[id] != next; {
		c.carriers[id] = next
		c.control(next, func(now units.Instant) {
			index, _ := c.running.relay.Place(request)
			c.others = max(c.others, index)
			if next = c.loops[index]; next == c.running {
				refusal = next.relay.Admit(now, id, request)
			}
		})
	}
	return refusal
}

// tell has a session's loop call its relay.
func (c *crew) tell(id session.ID, f func(*relays.Relay, units.Instant)) {
	l := c.carrier(id)
	l.give(func(now units.Instant) { f(l.relay, now) })
}

func (c *crew) Opened(_ units.Instant, id session.ID, terms session.Terms) {
	c.tell(id, func(r *relays.Relay, now units.Instant) { r.Opened(now, id, terms) })
}

func (c *crew) Closed(_ units.Instant, id session.ID, why session.Refusal) {
	c.tell(id, func(r *relays.Relay, now units.Instant) { r.Closed(now, id, why) })
}

func (c *crew) Receive(_, arrived units.Instant, id session.ID, datagram []byte) {
	datagram = slices.Clone(datagram)
	c.tell(id, func(r *relays.Relay, now units.Instant) { r.Receive(now, arrived, id, datagram) })
}

func (c *crew) Checked(at units.Instant, id session.ID) {
	c.tell(id, func(r *relays.Relay, _ units.Instant) { r.Checked(at, id) })
}

func (c *crew) Moving(_ units.Instant, id session.ID, to session.AddrPort) {
	c.tell(id, func(r *relays.Relay, now units.Instant) { r.Moving(now, id, to) })
}

func (c *crew) Moved(_ units.Instant, id session.ID, remote session.AddrPort) {
	c.tell(id, func(r *relays.Relay, now units.Instant) { r.Moved(now, id, remote) })
}

// Advance only has the loops go on after a pause, since each has a timer of its own.
func (c *crew) Advance(units.Instant) units.Instant {
	for _, l := range c.loops[:1+c.others] {
		if l.due == vtime.Never {
			l.wakeBy(l.Now())
		}
	}
	return units.Never
}

// The host calls none of these.
func (*crew) Delayed(_, _ units.Instant)          {}
func (*crew) Worked(units.Instant, session.Work)  {}
func (*crew) Heard(units.Instant, string, []byte) {}
