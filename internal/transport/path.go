package transport

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

const (
	maxPaths = 16 // of one session: a browser tries each of its addresses with each of ours
	// amplification is how many bytes an unproved address may be sent for each
	// that came from it, as in QUIC (RFC 9000 §8). It lets a client that answers
	// no checks get through DTLS, which is a proof as well.
	amplification = 3
	// helloCredit pays, once a session, for our ClientHello and a few repeats.
	// ffmpeg sends one small check, answers none, and waits for us to begin.
	helloCredit = 1200
	// challengeInterval spaces the checks that a run of datagrams calls for.
	challengeInterval = 25 * time.Millisecond
)

// path is a route on which a session's far end may be.
//
// A datagram's signature says who made it, not where they are: anyone who has
// seen it can send it again from a forged address. So a path is proved only by
// a signed answer to a random check of ours, sent there and nowhere else, and
// a session moves only on a new proof.
type path struct {
	link.Route
	label
	peer    *peer
	proved  bool
	credit  int // bytes that may be sent while it is not
	fills   int // large answers sent since it last was
	check   transactionID
	checked units.Instant // when it was last sent
	drawn   units.Instant // when it was first sent; zero once answered
	broke   units.Instant // when its TCP connection did, if it has
}

// pathOf returns p's path on r, which it makes if there is none.
func (e *engine) pathOf(p *peer, r link.Route) *path {
	if i := slices.IndexFunc(p.paths, func(path *path) bool { return path.Route == r }); i >= 0 {
		return p.paths[i]
	}
	if len(p.paths) == maxPaths {
		oldest := slices.IndexFunc(p.paths, func(path *path) bool { return path != p.path && !p.several.uses(path.Route) })
		e.forget(p.paths[oldest])
		p.paths[oldest].hangUp()
		p.paths = slices.Delete(p.paths, oldest, oldest+1)
	}
	if connection, ok := r.Link.(*tcp.Link); ok {
		p.claim(connection)
	}
	made := &p.firstPath
	if made.peer != nil {
		made = new(path)
	}
	*made = path{Route: r, peer: p}
	p.paths = append(p.paths, made)
	if e.routes[r] == nil { // taking it from another session needs a proof
		e.occupy(made)
	}
	return made
}

func (e *engine) forget(path *path) {
	if e.routes[path.Route] == path {
		e.vacate(path.Route)
	}
	delete(e.checks, path.check)
}

// hangUp closes the path's TCP connection, if it is one.
func (path *path) hangUp() {
	if connection, ok := path.Link.(*tcp.Link); ok {
		connection.Close()
	}
}

// follow notes that an accepted session's far end is using path. If that is news, the machine
// holds its video until the path is proved. So the datagram must be both authentic and no replay.
func (e *engine) follow(path *path) {
	e.challenge(path)
	if p := path.peer; path != p.path && p.caller == nil && p.state == open && p.several == nil {
		e.server.Moving(e.now, p.id, path.Addr)
	}
}

// challenge asks for proof that an accepted session's far end is on path, unless that is known.
func (e *engine) challenge(path *path) {
	p := path.peer
	unknown := path != p.path || !path.proved
	if p.several != nil && (path.labelled || p.state == open) {
		unknown = path.labelled && !p.several.uses(path.Route)
	}
	if unknown && p.caller == nil && e.now.Sub(path.checked) >= challengeInterval {
		e.check(path)
	}
}

// prove acts on the answer to a check.
func (e *engine) prove(path *path) {
	p := path.peer
	path.proved, path.fills = true, 0
	if holder := e.routes[path.Route]; holder != path {
		if e.evict(holder); p.state == closed {
			return
		}
	}
	e.occupy(path)
	switch {
	case p.path == nil:
		if p.caller != nil && p.caller.byUDP(path) {
			e.dialler.learnThatUDPWorks()
		}
		e.choose(path)
		if len(p.paths) > 1 {
			e.check(path) // now to nominate it
		}
	case p.several != nil && (path.labelled || p.state == open): // it moves no other path
	case p.path != path && p.caller == nil:
		p.path, p.Route = path, path.Route
		p.applyLease()
		if p.state == open {
			e.count.Moves.Add(1)
			e.server.Moved(e.now, p.id, path.Addr)
		}
	}
}

// evict ends the session that was sending on a path, if there is one, whose address another has proved.
func (e *engine) evict(holder *path) {
	if holder != nil && holder.peer.path == holder && holder.proved {
		e.end(holder.peer, session.Refusal{Reason: session.Ended, Detail: "another session has proved to be at its address"})
	}
}

// choose gives a session its first path, and starts DTLS if that has not begun.
func (e *engine) choose(path *path) {
	p := path.peer
	p.path, p.Route = path, path.Route
	if p.caller != nil {
		p.caller.chosen = e.now
	}
	if p.Active {
		path.credit += helloCredit
	}
	if p.dtls == nil {
		e.startDTLS(p)
	}
}

// write sends STUN or DTLS at once, if the path has earned it.
func (e *engine) write(path *path, data []byte) {
	if !path.proved && path.peer.caller == nil {
		if path.credit < len(data) {
			e.count.Drop(Unproved, 1)
			return
		}
		path.credit -= len(data)
	}
	e.lone[0], e.loneTrain[0] = data, path.Train(e.lone[:])
	path.Link.Write(e.loneTrain[:], units.Never)
}
