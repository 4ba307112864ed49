package failover

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// Pings that wait this long on their way show a jam, and half as long that it goes on.
	longQueue = 150 * time.Millisecond
	// They must do so for queueStands. The answers of a relay that wakes from a pause are as late, but come all at once.
	queueStands = 250 * time.Millisecond
	// Within stampede of a failover, one Ping that waits for stampedeQueue is enough. A crowd has then lost
	// the same relay, and its dials for new standbys would fill the way before a longer queue had stood.
	stampede, stampedeQueue = 2 * time.Second, 30 * time.Millisecond
	// A client that joins a jam has seen no better round trip, so at first one over farthest is taken to hold a queue.
	farthest = 250 * time.Millisecond
	// A least delay rises by one part in forgetting of the time that passes, since paths change and clocks drift.
	forgetting = 100
)

// least is the least of some delays, of late.
type least struct {
	delay time.Duration
	at    units.Instant
}

// excess takes a delay, and returns by how much it is over the least.
func (m *least) excess(now units.Instant, delay time.Duration) time.Duration {
	if m.delay = min(delay, m.delay+min(now.Sub(m.at), time.Second)/forgetting); m.at == 0 {
		m.delay = delay
	}
	m.at = now
	return delay - m.delay
}

// gauge takes the answer to a viewer's Ping, and when the last one to be answered was sent, and notices a queue on the way to the relays.
// One on the way from them is the relay's to deal with, and a publisher's own video makes its queue.
func (ls *Lines) gauge(now units.Instant, l *Line, before units.Instant, pong control.Pong) {
	if ls.dialer.request.Role != session.Watch {
		return
	}
	if l.down.at == 0 {
		l.offset = control.StampAt(now) - pong.Sent
	}
	sent := l.answered
	down := time.Duration(int32(control.StampAt(now)-pong.Sent-l.offset)) * time.Millisecond
	queueDown := l.down.excess(now, down)
	queue, limit := ls.rtt.excess(now, now.Sub(sent))-queueDown, longQueue
	if ls.Jammed(now) {
		limit /= 2
	}
	l.Trip, l.queue, l.surges = now.Sub(sent), queue, before != 0 && queue-l.queue >= min(sent.Sub(before), longQueue)/2
	own := now.Sub(sent) - l.quickest - queueDown // the next relay may only be further away
	if own >= stampedeQueue && !pong.Held && ls.lostAt != 0 && now.Sub(ls.lostAt) < stampede {
		ls.dialer.jam.confirm(now)
		ls.lostAt = 0
		ls.turn.cancel()
	}
	switch l.onset.observe(now, queue, pong.Held); {
	case queue < limit:
		l.queued = 0
	case l.queued == 0:
		l.queued = now
	case now.Sub(l.queued) < queueStands, l != ls.Active && ls.Active != nil:
	case ls.Spare(func(s *Line) bool { return s.answered != 0 && s.queued == 0 && s.Answering(now) }) == nil: // or it is the relay that is slow
		ls.dialer.jam.show(now)
		ls.dialer.jam.trip = now.Sub(sent)
	}
}

// Queued reports whether the active line's Pings wait in a long queue on the way to the relays, and whether that grows fast.
// Unlike Jammed it does not wait to see the queue stand, nor for the next answer. A spare that is prompt puts the blame on the relay.
func (ls *Lines) Queued(now units.Instant) (queued, surging bool) {
	l := ls.Active
	queued = (l.queue >= longQueue || l.surges && l.queue >= longQueue/2 && l.Late(now) > longQueue) &&
		ls.Spare(func(s *Line) bool { return s.answered != 0 && s.queued == 0 && s.Late(now) < overdue/2 }) == nil
	return queued, queued && l.surges
}
