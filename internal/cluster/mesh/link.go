package mesh

import (
	"bytes"
	"encoding/binary"
	"hash/fnv"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A link's stream is a series of records: a kind, the body's length as a varint, and the body.
type recordKind byte

const (
	greets       recordKind = iota + 1 // the sender's address, once it has listed its subscriptions
	subscribes                         // a subject's digest
	unsubscribes                       // the same
	publishes                          // a subject, a space, and a message
	tells                              // a message for this peer alone
)

const (
	// mostQueued bounds what waits to be sent to one peer, and so the size of a message. NATS has the same limit.
	mostQueued = 1 << 20
	// mostSubjects is far more than a relay has viewers.
	mostSubjects = 1 << 16
)

// digest stands for a subject in what peers subscribe to, which is mostly one for each viewer in the cluster.
type digest uint64

func digestOf(subject string) digest {
	h := fnv.New64a()
	h.Write([]byte(subject))
	return digest(h.Sum64())
}

func appendHead(b []byte, kind recordKind, size int) []byte {
	return binary.AppendUvarint(append(b, byte(kind)), uint64(size))
}

func appendInterest(b []byte, change recordKind, subject string) []byte {
	return binary.BigEndian.AppendUint64(appendHead(b, change, 8), uint64(digestOf(subject)))
}

func appendMessage(b []byte, subject string, message []byte) []byte {
	b = append(appendHead(b, publishes, len(subject)+1+len(message)), subject...)
	return append(append(b, ' '), message...)
}

// link is one session with a peer. Its two ends are alike, whichever dialled.
type link struct {
	mesh     *Mesh
	id       session.ID
	dialled  session.Address // empty if the peer did
	peer     session.Address // empty until it has greeted
	stream   *stream         // nil until the session opens
	interest map[digest]struct{}
	doubled  units.Instant // when another session with the peer was greeted, or zero
	unwanted bool
	due      units.Instant
}

func (l *link) wake(at units.Instant) { l.due, l.mesh.due = min(l.due, at), min(l.mesh.due, at) }

// giveUp has the session closed by Advance, since the caller may be going through the links.
func (l *link) giveUp() {
	l.unwanted = true
	l.wake(l.mesh.now)
}

func (l *link) opened(now units.Instant) {
	m := l.mesh
	l.stream, l.interest = newStream(now, m.manners()), map[digest]struct{}{}
	var hello []byte
	for _, subject := range slices.Sorted(maps.Keys(m.subscriptions)) {
		hello = appendInterest(hello, subscribes, subject)
	}
	l.write(now, append(appendHead(hello, greets, len(m.config.Self)), m.config.Self...))
}

// write has records sent by an instant. A peer that is too far behind starts afresh on a new session.
func (l *link) write(by units.Instant, records []byte) {
	switch {
	case l.stream == nil || len(records) == 0 || len(records) > mostQueued:
	case len(l.stream.unsent)+len(records) > mostQueued:
		l.giveUp()
	default:
		l.stream.write(by, records)
		l.wake(by)
	}
}

func (l *link) receive(now units.Instant, datagram []byte) {
	kind, body, _ := control.Parse(datagram)
	segment, err := control.ParseSegment(body)
	if kind != control.KindSegment || err != nil || l.unwanted {
		return
	}
	s := l.stream
	s.receive(now, segment)
	if !l.read(now) {
		l.mesh.stats.Malformed++
		l.giveUp()
		return
	}
	if l.doubled != 0 && s.confirmed > l.doubled {
		l.doubled = 0
		l.mesh.prune(l)
	}
	l.wake(s.due())
}

// read acts on the records that have come whole, and reports whether they made sense.
func (l *link) read(now units.Instant) bool {
	rest := l.stream.received
	for len(rest) > 0 {
		size, n := binary.Uvarint(rest[1:])
		if n < 0 || size > mostQueued {
			return false
		}
		if n == 0 || len(rest) < 1+n+int(size) {
			break
		}
		if !l.act(now, recordKind(rest[0]), rest[1+n:][:size]) {
			return false
		}
		rest = rest[1+n+int(size):]
	}
	l.stream.consume(len(l.stream.received) - len(rest))
	return true
}

// act passes over kinds that it does not know.
func (l *link) act(now units.Instant, kind recordKind, body []byte) bool {
	switch m := l.mesh; kind {
	case greets:
		if len(body) == 0 || l.peer != "" {
			return false
		}
		l.peer = session.Address(body)
		m.greeted(now, l)
	case subscribes, unsubscribes:
		if len(body) != 8 {
			return false
		}
		if subject := digest(binary.BigEndian.Uint64(body)); kind == unsubscribes {
			delete(l.interest, subject)
		} else if l.interest[subject] = (struct{}{}); l.peer != "" {
			l.write(now, m.retained.since(subject, now.Add(-m.gather()-l.stream.timeout())))
		}
		return len(l.interest) <= mostSubjects
	case publishes:
		name, message, _ := bytes.Cut(body, []byte(" "))
		if s := m.subscriptions[string(name)]; s != nil && m.IsNews(now, s.subject, message) {
			m.config.Heard(now, s.subject, message)
		}
	case tells:
		if m.config.Told != nil && l.peer != "" {
			m.config.Told(l.peer, body)
		}
	}
	return true
}

func (l *link) advance(now units.Instant) units.Instant {
	m := l.mesh
	if l.stream != nil {
		l.stream.manners = m.manners()
	}
	if l.unwanted || l.stream == nil || l.stream.broken(now) {
		m.config.Shell.Close(l.id)
		m.Closed(now, l.id)
		return units.Never
	}
	m.stats.Resent += int64(l.stream.flush(now, l.send))
	return l.stream.due()
}

func (l *link) send(segment control.Segment) {
	const srtcpIndex = 4
	m := l.mesh
	m.frame = segment.Append(m.frame[:0])
	m.config.Shell.Send(l.id, m.frame, nil)
	m.stats.Datagrams++
	m.stats.Bytes += int64(len(m.frame)) + int64(session.Overhead) + srtcpIndex
}
