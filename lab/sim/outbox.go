package sim

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	realbox "github.com/steadycast/steadycast/internal/transport/outbox"
)

// outbox is what a charged relay has sent, and its loop has yet to write. Each session's datagrams gather into a train.
type outbox struct {
	host    *host
	prices  prices
	trains  []*train // in order
	streams map[session.ID]*stream
	spare   []*train

	lateFrom, lateUntil units.Instant // the late writes that the relay has yet to be told of
}

// stream is one session's part in that.
type stream struct {
	filling    *train
	departures realbox.Departures
}

type train struct {
	id          session.ID
	first, last units.Instant // when its datagrams were decided
	bytes       []byte
	ends        []int // of each datagram in bytes
}

func newOutbox(h *host, p prices) *outbox {
	return &outbox{host: h, prices: p, streams: map[session.ID]*stream{}}
}

func (o *outbox) holds() bool { return len(o.trains) > 0 }

func (o *outbox) add(id session.ID, head, body []byte) {
	l := o.streams[id]
	if l == nil {
		l = new(stream)
		o.streams[id] = l
	}
	if l.filling == nil {
		l.filling = o.newTrain(id)
		o.trains = append(o.trains, l.filling)
	}
	t := l.filling
	t.bytes = append(append(t.bytes, head...), body...)
	t.ends, t.last = append(t.ends, len(t.bytes)), o.host.now()
}

func (o *outbox) newTrain(id session.ID) *train {
	t := new(train)
	if n := len(o.spare); n > 0 {
		t, o.spare = o.spare[n-1], o.spare[:n-1]
	}
	*t = train{id: id, first: o.host.now(), bytes: t.bytes[:0], ends: t.ends[:0]}
	return t
}

// write writes a slice's worth of trains, and returns how long that takes.
func (o *outbox) write() (took time.Duration) {
	for took < slice && o.holds() {
		t := o.trains[0]
		o.trains, o.spare = o.trains[1:], append(o.spare, t)
		took += o.prices.train + time.Duration(len(t.ends))*o.prices.packet
		o.dispatch(t)
	}
	return took
}

// finish lets a session's last words out at once, before it is closed. They are still paid for in their turn.
func (o *outbox) finish(id session.ID) {
	if l := o.streams[id]; l != nil && l.filling != nil {
		o.dispatch(l.filling)
	}
	delete(o.streams, id)
}

func (o *outbox) dispatch(t *train) {
	l, now, start := o.streams[t.id], o.host.now(), 0
	if l == nil || l.filling != t {
		return
	}
	l.filling = nil
	l.departures.Add(t.last, now)
	for _, end := range t.ends {
		if datagram := t.bytes[start:end]; now.Sub(t.first) <= session.StaleAfter || wire.IsRTCP(datagram) {
			o.host.Send(t.id, datagram, nil)
		}
		start = end
	}
	if now.Sub(t.first) > realbox.TolerableLag {
		if o.lateUntil == 0 {
			o.lateFrom = t.first
		}
		o.lateUntil = now
	}
}

// takeLag returns the span of the writes that were late since the last call, if any were.
func (o *outbox) takeLag() (from, until units.Instant, late bool) {
	from, until, o.lateUntil = o.lateFrom, o.lateUntil, 0
	return from, until, until != 0
}

// lateness is a send.Lateness.
func (o *outbox) lateness(id session.ID, decided units.Instant) time.Duration {
	if l := o.streams[id]; l != nil {
		return l.departures.Lateness(decided)
	}
	return 0
}
