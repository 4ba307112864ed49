package transport

import (
	"slices"
	"sync/atomic"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/multipath"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/seal"
)

// attrPath in a check has the number of the dialler's path, and then 1 if that is metered. A relay that
// keeps such paths side by side says it back in its answer. Other agents ignore it.
const attrPath stun.AttrType = 0xC5C4

// label is which of a session's several paths a route is.
type label struct {
	labelled, metered bool
	number            session.Path
}

func labelIn(m *stun.Message) label {
	value, _ := m.Get(attrPath)
	if len(value) != 2 || value[0] >= session.MaxPaths {
		return label{}
	}
	return label{true, value[1] == 1, session.Path(value[0])}
}

func (l label) attribute() stun.RawAttribute {
	value := []byte{byte(l.number), 0}
	if l.metered {
		value[1] = 1
	}
	return stun.RawAttribute{Type: attrPath, Value: value}
}

// several is the paths that one session uses side by side, under the same keys. It implements session.Paths.
type several struct {
	multipath.Table
	engine *engine
	peer   *peer
	paths  [session.MaxPaths]*path // those that are proved
	sets   atomic.Uint32           // what Open returns, which a Control may ask on any loop
	copies *copies                 // of the last message
}

// copies is a link that writes each datagram on several routes. It is sealed once, so SRTP drops all but the first to arrive.
// It never changes, since workers write on it.
type copies [session.MaxPaths]link.Route

func (c *copies) Write(trains []link.Train, expires units.Instant) {
	for _, route := range c {
		if route.Link != nil {
			for i := range trains {
				trains[i] = route.Train(trains[i].Datagrams)
			}
			route.Link.Write(trains, expires)
		}
	}
}

func (*copies) Close() {}

// Open implements session.Paths.
func (s *several) Open() (open, metered, silent session.PathSet) {
	sets := s.sets.Load()
	return session.PathSet(sets), session.PathSet(sets >> 8), session.PathSet(sets >> 16)
}

func (s *several) storeSets() {
	open, metered, silent := s.Table.Open()
	s.sets.Store(uint32(open) | uint32(metered)<<8 | uint32(silent)<<16)
}

// SendOn implements session.Paths.
func (s *several) SendOn(on session.Path, head, body []byte) {
	e, p := s.engine, s.peer
	if loop := e.crew.loops[e.index]; loop.running() != loop || s.paths[on] == nil {
		loop.Send(p.id, head, body)
	} else if p.state == open {
		e.hadVideo = true
		s.Carried(e.now, on)
		s.count(on, len(head)+len(body), 0)
		s.sendBy(s.paths[on].Route, head, body)
	}
}

// send sends on every path that is in use, or by the handshake's until one is proved.
func (s *several) send(head, body []byte) {
	var routes copies
	set := s.Message(s.engine.now)
	s.storeSets()
	for on, path := range s.paths {
		if set.Has(session.Path(on)) {
			routes[on] = path.Route
			s.count(path.number, len(head)+len(body), 0)
		}
	}
	if set == 0 {
		routes[0] = s.peer.Route
	}
	if s.copies == nil || *s.copies != routes {
		s.copies = new(routes)
	}
	s.sendBy(link.Route{Link: s.copies}, head, body)
	if d := s.engine.dialler; s.peer.caller != nil {
		d.nextCheck = min(d.nextCheck, d.modemsDue(s))
	}
}

func (s *several) sendBy(route link.Route, head, body []byte) {
	p, own := s.peer, s.peer.Route
	if len(head)+len(body) > link.MaxDatagram-seal.MaxTrailer {
		s.engine.count.Drop(Unsendable, 1)
		return
	}
	p.Route = route
	s.engine.outbox.Add(s.engine.now, &p.Stream, head, body)
	p.Route = own
}

// hear notes SRTP or SRTCP of that size. A second copy cannot be told from a forgery, but all that it can do is keep a metered path idle.
func (s *several) hear(path *path, size int, video bool) {
	if !path.labelled {
		return
	}
	if s.Heard(path.number); video {
		s.Carried(s.engine.now, path.number)
	}
	s.storeSets()
	s.count(path.number, 0, size)
}

// count adds a datagram's plain size, in one direction, to its modem's bytes.
func (s *several) count(on session.Path, sent, received int) {
	if use := &s.engine.dialler.modems[on]; s.peer.caller != nil && sent > 0 {
		use.Sent += units.Bytes(sent) + session.Overhead
	} else if s.peer.caller != nil {
		use.Received += units.Bytes(received) + session.Overhead
	}
}

// uses reports whether a route is that of one of the paths. A session with one path has a nil several.
func (s *several) uses(r link.Route) bool {
	return s != nil && slices.ContainsFunc(s.paths[:], func(path *path) bool { return path != nil && path.Route == r })
}

// takeLabel takes that of a signed check to the port, and reports whether the session has several paths.
// It cannot gain them once it is open, since the machine has its terms by then.
func (e *engine) takeLabel(path *path, m *stun.Message) bool {
	p, l := path.peer, labelIn(m)
	if !l.labelled || path.Link != e.port || p.wantsChannel || p.Tunnel.Agreed || p.role == session.Pull || p.several == nil && p.state != connecting {
		return false
	}
	if p.several == nil {
		p.several = &several{engine: e, peer: p}
	}
	if !path.labelled { // or a check that was replayed from another path's address would renumber that
		path.label = l
	}
	if p.several.uses(path.Route) {
		p.heard = e.now
		p.several.Heard(path.number)
	}
	return true
}

// prove puts a path whose check has been answered in the place of the last one with its number.
func (s *several) prove(path *path) {
	p, before := s.peer, s.paths[path.number]
	if before != nil && before != path && before.Link == path.Link && p.caller != nil && s.Silence(s.engine.now, path.number) < multipath.DeadAfter {
		return // another of the relay's addresses was quicker
	}
	s.paths[path.number] = path
	s.Proved(path.number, path.metered)
	s.storeSets()
	if p.path != nil && (p.path == before || !p.path.proved) {
		p.path, p.Route = path, path.Route
	}
}

// countPaths adds an open session's paths to those that answer, or to those that do not.
func (s *several) countPaths(now units.Instant, up, dead *int64) {
	for _, path := range s.paths {
		if path != nil && s.Silence(now, path.number) < multipath.DeadAfter {
			*up++
		} else if path != nil {
			*dead++
		}
	}
}
