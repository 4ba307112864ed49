package crowd

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/netem"
)

// Way is the pipes between a client and one relay, in the order that packets cross them. None may be CoDel's, which holds packets.
type Way struct{ Toward, Away []*netem.Pipe }

// RoundTrip returns the least that the way adds to one.
func (w Way) RoundTrip() (least time.Duration) {
	for _, pipe := range slices.Concat(w.Toward, w.Away) {
		least += pipe.LeastDelay()
	}
	return least
}

// Links is what lies between a client and the relays. Handshakes do not cross it.
type Links struct {
	WayTo func(relay session.Address) Way
	// Dropped, if set, is told of each packet that a pipe drops.
	Dropped func(at units.Instant, toward bool, why netem.Verdict)
	// Left, if set, is told when each packet that is leaving the links should have.
	Left func(due units.Instant)
}

// lane is the packets on their way in one direction, in the order in which they are due.
type lane struct {
	*Links
	toward  bool
	clock   units.Instant // sockets are read in turn, and a pipe's time must not run back
	waiting []packet
	spare   [][]byte
}

type packet struct {
	due   units.Instant // at the first pipe ahead, or else at the far end
	ahead []*netem.Pipe
	id    session.ID
	data  []byte
}

func (l *lane) enter(at units.Instant, pipes []*netem.Pipe, id session.ID, head, body []byte) {
	var data []byte
	if n := len(l.spare); n > 0 {
		data, l.spare = l.spare[n-1][:0], l.spare[:n-1]
	}
	if p := (packet{at, pipes, id, append(append(data, head...), body...)}); len(pipes) > 0 {
		l.cross(p)
	} else {
		l.queue(p)
	}
}

// cross takes a packet through the first pipe ahead.
func (l *lane) cross(p packet) {
	pipe := p.ahead[0]
	if !pipe.Plain() {
		l.clock = max(l.clock, p.due)
		p.due = l.clock
	}
	fate := pipe.Enter(p.due, netem.Packet{Size: session.Overhead + units.Bytes(len(p.data))})
	if fate.Verdict != netem.Delivered {
		if l.Dropped != nil {
			l.Dropped(p.due, l.toward, fate.Verdict)
		}
		l.spare = append(l.spare, p.data)
		return
	}
	p.due, p.ahead = fate.Arrives, p.ahead[1:]
	if l.queue(p); fate.Twice {
		p.data = slices.Clone(p.data)
		l.queue(p)
	}
}

func (l *lane) queue(p packet) {
	place := len(l.waiting)
	for place > 0 && l.waiting[place-1].due > p.due {
		place--
	}
	l.waiting = slices.Insert(l.waiting, place, p)
}

func (l *lane) next() units.Instant {
	if len(l.waiting) == 0 {
		return units.Never
	}
	return l.waiting[0].due
}

// leave hands over the packets that have arrived, and reports whether there were any.
func (l *lane) leave(now units.Instant, to func(packet)) (arrived bool) {
	n := 0
	for ; n < len(l.waiting) && l.waiting[n].due <= now; n++ {
		p := l.waiting[n]
		if len(p.ahead) > 0 {
			l.cross(p) // which queues it behind those that have been looked at
			continue
		}
		if to(p); l.Left != nil {
			l.Left(p.due)
		}
		l.spare, arrived = append(l.spare, p.data), true
	}
	l.waiting = slices.Delete(l.waiting, 0, n)
	return arrived
}

// linked is a client behind its links: a machine to the crowd, and a shell to the client.
type linked struct {
	session.Shell
	client  session.Machine
	in, out lane
	ways    map[session.ID]Way // of the sessions that have not ended
	now     units.Instant
	due     units.Instant // of the client
}

// Behind returns the client that begin makes, behind a link of which one pipe leads toward it and one away.
func Behind(shell session.Shell, toward, away *netem.Pipe, begin func(session.Shell) session.Machine) session.Machine {
	way := Way{[]*netem.Pipe{toward}, []*netem.Pipe{away}}
	return Links{WayTo: func(session.Address) Way { return way }}.Behind(shell, begin)
}

// Behind returns the client that begin makes, behind the links.
func (links Links) Behind(shell session.Shell, begin func(session.Shell) session.Machine) session.Machine {
	l := &linked{Shell: shell, in: lane{Links: &links, toward: true}, out: lane{Links: &links}, ways: map[session.ID]Way{}}
	l.client = begin(l)
	return l
}

func (l *linked) Dial(relay session.Address, request session.Request) session.ID {
	id := l.Shell.Dial(relay, request)
	l.ways[id] = l.in.WayTo(relay)
	return id
}

func (l *linked) Send(id session.ID, head, body []byte) {
	if way, live := l.ways[id]; live {
		l.out.enter(l.now, way.Away, id, head, body)
	}
}

func (l *linked) Close(id session.ID) {
	delete(l.ways, id)
	l.Shell.Close(id)
}

func (l *linked) Opened(now units.Instant, id session.ID, terms session.Terms) {
	l.now, l.due = now, 0
	l.client.Opened(now, id, terms)
}

func (l *linked) Closed(now units.Instant, id session.ID, why session.Refusal) {
	l.now, l.due = now, 0
	delete(l.ways, id)
	l.client.Closed(now, id, why)
}

func (l *linked) Receive(_, arrived units.Instant, id session.ID, datagram []byte) {
	if way, live := l.ways[id]; live {
		l.in.enter(arrived, way.Toward, id, datagram, nil)
	}
}

func (l *linked) Advance(now units.Instant) units.Instant {
	l.now = now
	received := l.in.leave(now, func(p packet) {
		if _, live := l.ways[p.id]; live {
			l.client.Receive(now, p.due, p.id, p.data)
		}
	})
	if received || l.due <= now {
		l.due = l.client.Advance(now)
	}
	l.out.leave(now, func(p packet) {
		if _, live := l.ways[p.id]; live {
			l.Shell.Send(p.id, p.data, nil)
		}
	})
	return min(l.due, l.in.next(), l.out.next())
}
