package crowd

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/netem"
)

// lane is one direction of a client's link, which keeps its packets in order.
type lane struct {
	pipe    *netem.Pipe
	waiting []packet
	spare   [][]byte
}

type packet struct {
	arrives units.Instant
	id      session.ID
	data    []byte
}

func (l *lane) enter(at units.Instant, id session.ID, head, body []byte) {
	fate := l.pipe.Enter(at, netem.Packet{Size: session.Overhead + units.Bytes(len(head)+len(body))})
	if fate.Verdict != netem.Delivered {
		return
	}
	var data []byte
	if n := len(l.spare); n > 0 {
		data, l.spare = l.spare[n-1][:0], l.spare[:n-1]
	}
	l.waiting = append(l.waiting, packet{fate.Arrives, id, append(append(data, head...), body...)})
}

func (l *lane) next() units.Instant {
	if len(l.waiting) == 0 {
		return units.Never
	}
	return l.waiting[0].arrives
}

// leave hands over the packets that have arrived, and reports whether there were any.
func (l *lane) leave(now units.Instant, to func(packet)) bool {
	n := 0
	for ; n < len(l.waiting) && l.waiting[n].arrives <= now; n++ {
		to(l.waiting[n])
		l.spare = append(l.spare, l.waiting[n].data)
	}
	l.waiting = append(l.waiting[:0], l.waiting[n:]...)
	return n > 0
}

// linked is a client behind its link: a machine to the crowd, and a shell to the client. Handshakes do not cross the link.
type linked struct {
	session.Shell
	client  session.Machine
	in, out lane
	open    map[session.ID]bool
	now     units.Instant
	due     units.Instant // of the client
}

// Behind returns the client that begin makes, behind a link of which one pipe leads toward it and one away.
func Behind(shell session.Shell, toward, away *netem.Pipe, begin func(session.Shell) session.Machine) session.Machine {
	l := &linked{Shell: shell, in: lane{pipe: toward}, out: lane{pipe: away}, open: map[session.ID]bool{}}
	l.client = begin(l)
	return l
}

func (l *linked) Send(id session.ID, head, body []byte) { l.out.enter(l.now, id, head, body) }

func (l *linked) Close(id session.ID) {
	delete(l.open, id)
	l.Shell.Close(id)
}

func (l *linked) Opened(now units.Instant, id session.ID, terms session.Terms) {
	l.now, l.due, l.open[id] = now, 0, true
	l.client.Opened(now, id, terms)
}

func (l *linked) Closed(now units.Instant, id session.ID, why session.Refusal) {
	l.now, l.due = now, 0
	delete(l.open, id)
	l.client.Closed(now, id, why)
}

func (l *linked) Receive(_, arrived units.Instant, id session.ID, datagram []byte) {
	l.in.enter(arrived, id, datagram, nil)
}

func (l *linked) Advance(now units.Instant) units.Instant {
	l.now = now
	received := l.in.leave(now, func(p packet) {
		if l.open[p.id] {
			l.client.Receive(now, p.arrives, p.id, p.data)
		}
	})
	if received || l.due <= now {
		l.due = l.client.Advance(now)
	}
	l.out.leave(now, func(p packet) {
		if l.open[p.id] {
			l.Shell.Send(p.id, p.data, nil)
		}
	})
	return min(l.due, l.in.next(), l.out.next())
}
