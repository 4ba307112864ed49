package sim

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/internal/transport/throttle"
)

const (
	// slice is about the most work that is done in one instant of virtual time.
	slice = 250 * time.Microsecond
	// workPeriod is how often a loop tells its relay how busy it is, as in package transport.
	workPeriod = 100 * time.Millisecond
)

// chargedLoop takes turns as package transport's loop does, and pays for each thing that it does.
// In a turn it reads all that had come by its beginning, advances the relay, and writes what that has sent.
// It is the relay's session.Shell.
type chargedLoop struct {
	*host
	prices prices
	budget *throttle.Budget
	gather throttle.Gather
	outbox *outbox

	inbox   []*packet
	inboxed units.Bytes
	due     time.Duration // when the relay wants to be advanced

	turning, advanced bool
	began, dueBefore  time.Duration // the turn, and when it should have
	unread            int           // in this turn

	busy, reportedAt time.Duration // since the last report, and when that was
}

// receive keeps a packet for the next turn, if the socket's buffer has room.
func (l *chargedLoop) receive(p *packet) {
	if l.inboxed+p.charge() > socketBuffer {
		l.stock().release(p)
		return
	}
	l.inbox, l.inboxed = append(l.inbox, p), l.inboxed+p.charge()
}

// readyAt returns when the loop next has something to do.
func (l *chargedLoop) readyAt() time.Duration {
	rested := l.began + l.gather.For()
	switch {
	case l.turning:
		return l.began
	case len(l.inbox) > 0 || l.outbox.holds():
		return rested
	}
	return max(l.due, rested)
}

// work does the next slice of a turn, and returns how long that takes.
func (l *chargedLoop) work() (took time.Duration) {
	server := l.machine.(session.Server)
	if from, until, late := l.outbox.takeLag(); late {
		server.Delayed(from, until)
	}
	switch {
	case !l.turning:
		l.turning, l.advanced, l.began, l.unread = true, false, l.Now(), len(l.inbox)
		return l.prices.turn
	case l.outbox.holds():
		return l.outbox.write()
	case l.unread > 0:
		return l.read()
	case !l.advanced:
		l.reportWork(server)
		next := server.Advance(l.now())
		l.advanced, l.due = next != session.AtOnce, l.nextAdvance(next)
	default:
		l.turning, l.busy = false, l.busy+l.Now()-l.began
		l.budget.Lagged(wallAt(l.Now()), l.Now()-min(l.began, l.dueBefore))
		l.dueBefore = max(l.due, l.Now())
	}
	return 0
}

func (l *chargedLoop) read() (took time.Duration) {
	for ; l.unread > 0 && took < slice; l.unread-- {
		p := l.inbox[0]
		l.inbox[0], l.inbox, l.inboxed = nil, l.inbox[1:], l.inboxed-p.charge()
		if p.end != nil && !wire.IsRTCP(p.datagram) {
			took += l.prices.packet
		} else {
			took += l.prices.report
		}
		l.handle(p)
	}
	return took
}

// reportWork goes by the time from each turn's beginning to its end, as a real loop does. That includes its waits for the core.
func (l *chargedLoop) reportWork(to session.Server) {
	elapsed := l.began - l.reportedAt
	if elapsed < workPeriod {
		return
	}
	share := float64(l.busy) / float64(elapsed)
	work := session.Work{Loop: share, Cores: share}
	l.busy, l.reportedAt = 0, l.began
	to.Worked(l.now(), work)
	l.gather.Worked(share)
	l.budget.Worked(wallAt(l.Now()), 0, work)
}

// Send implements session.Sender.
func (l *chargedLoop) Send(id session.ID, head, body []byte) { l.outbox.add(id, head, body) }

// Close implements session.Shell.
func (l *chargedLoop) Close(id session.ID) {
	l.outbox.finish(id)
	l.host.Close(id)
}
