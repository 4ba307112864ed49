package transport

import (
	"slices"
	"time"

	"github.com/pion/stun/v4"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A publisher keeps to UDP where it can, and cuts its own packets. So it finds how large a datagram its
// path passes, as in RFC 8899. A probe is an ICE check with filler, which any relay answers.
// An ordinary check follows each, and a probe counts as lost only if that one is answered.

// probeSizes are tried in turn. The first holds any packet of ours, and the last passes wherever a handshake has.
var probeSizes = [...]int{1252, 1200, 1072, 872, 548}

const (
	// lostProbes is RFC 8899's MAX_PROBES. If chance loses so many, packets are a little smaller until the next search.
	lostProbes = 3
	probeEvery = 30 * time.Millisecond
	// A search begins no sooner than searchRest after the last. A narrow path is searched again every widenEvery.
	searchRest, widenEvery = time.Second, 10 * time.Second
)

// pathMTU is a publishing session's search.
type pathMTU struct {
	fits       int           // the index of the size that last passed
	tries      int           // that of the size being tried
	lost       int           // probes of it
	probe      transactionID // of all those
	due, ended units.Instant // the next probe, or zero; the last search
	sent       bool          // a probe awaits the answer to the check that followed it
}

// LargestDatagram returns how large a publisher's datagrams may be, or zero if its paths pass any. Only the loop may call it.
func (d *dialler) LargestDatagram() int {
	narrowest := 0
	for _, p := range d.dialled {
		for _, m := range &p.caller.mtu {
			narrowest = max(narrowest, m.fits)
		}
	}
	if narrowest == 0 {
		return 0
	}
	return probeSizes[narrowest]
}

// DoubtMTU says that a publisher's video may not be getting through. Only the loop may call it.
func (d *dialler) DoubtMTU() {
	for _, p := range d.dialled {
		for on := range p.caller.mtu {
			if m := &p.caller.mtu[on]; p.caller.request.Role == session.Publish && m.probe == (transactionID{}) {
				m.due = max(d.engine.now, m.ended.Add(searchRest))
				d.nextCheck = min(d.nextCheck, m.due)
			}
		}
	}
}

// probeMTU sends a probe if one is due, and returns when the next is.
func (d *dialler) probeMTU(p *peer, now units.Instant) units.Instant {
	if p.state != open {
		return units.Never
	} else if p.several == nil {
		return d.probePath(p.path, now)
	}
	next := units.Never
	for _, path := range p.several.paths {
		if slices.Contains(p.paths, path) {
			next = min(next, d.probePath(path, now))
		}
	}
	return next
}

func (d *dialler) probePath(path *path, now units.Instant) units.Instant {
	p := path.peer
	c, m := p.caller, &p.caller.mtu[path.number]
	if m.due == 0 || !c.byUDP(path) {
		return units.Never
	} else if now < m.due {
		return m.due
	}
	if m.lost == 0 {
		m.probe = stun.NewTransactionID()
	}
	e := d.engine
	head := append(p.checkHead(m.probe), stun.RawAttribute{Type: attrFiller})
	parts := append(head, stun.NewShortTermIntegrity(p.Remote.Password), stun.Fingerprint)
	if e.reply.Build(parts...) == nil {
		parts[len(head)-1] = stun.RawAttribute{Type: attrFiller, Value: filler[:max(0, probeSizes[m.tries]-len(e.reply.Raw))]}
		e.writeSTUN(path, parts...)
	}
	m.due, m.sent, c.checked = 0, true, now
	e.check(path)
	return c.due(p)
}

// takeProbe reports whether an answer is to a probe, and if so ends the search.
func (d *dialler) takeProbe(path *path, answer *stun.Message) bool {
	if path == nil || path.peer.caller == nil {
		return false
	}
	m, now := &path.peer.caller.mtu[path.number], d.engine.now
	if answer.TransactionID != m.probe || stun.NewShortTermIntegrity(path.peer.Remote.Password).Check(answer) != nil {
		return false
	}
	if *m = (pathMTU{fits: m.tries, ended: now}); m.fits > 0 {
		m.due = now.Add(widenEvery)
	}
	return true
}

// missProbe takes the answer to an ordinary check.
func (d *dialler) missProbe(path *path) {
	m, now := &path.peer.caller.mtu[path.number], d.engine.now
	if !m.sent {
		return
	}
	m.sent, m.due = false, now.Add(probeEvery)
	if m.lost++; m.lost == lostProbes || m.tries < m.fits { // one probe is enough to see that it has not widened
		m.tries, m.lost, m.probe = m.tries+1, 0, stun.NewTransactionID()
	}
	if m.tries == len(probeSizes) { // it is not their size that loses them
		*m = pathMTU{fits: m.fits, ended: now, due: now.Add(widenEvery)}
	}
	d.nextCheck = min(d.nextCheck, m.due)
}
