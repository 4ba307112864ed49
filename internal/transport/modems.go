package transport

import (
	"net"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/session/multipath"
	"github.com/steadycast/steadycast/internal/transport/jsep"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/modem"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

// ModemStats is how one of Config.Modems is doing, over all sessions.
type ModemStats struct {
	Up             bool  // some relay answers on it
	Refused        error // why no socket could be opened on it, when that was last tried
	RTT            time.Duration
	Sent, Received units.Bytes // of RTP and RTCP, with their IP headers
}

// plug is a dialled session's socket on one modem.
type plug struct {
	socket  link.Link // nil until the modem has been found
	at      modem.Place
	looking bool // for the modem, off the loop
	dead    bool // and its connections have been closed
}

// connectModems is connect for a session that has a socket on each modem.
func (d *dialler) connectModems(p *peer, local jsep.Party, agreed jsep.Agreement) {
	if p.state != closed {
		d.agree(p, local, agreed)
		p.several, d.nextCheck = &several{engine: d.engine, peer: p}, 0
	}
}

// findModem gives a session a socket on a modem, unless the one that it has is still good.
func (d *dialler) findModem(p *peer, on session.Path) {
	plug, m := &p.caller.plugs[on], d.config.Modems[on]
	if plug.looking {
		return
	}
	plug.looking = true
	go func(was modem.Place) {
		var conn net.PacketConn
		var err error
		at, absent := m.Locate()
		if absent == nil && at != was {
			conn, err = m.Listen(at)
		}
		queued := d.engine.inbox.put(func(units.Instant) {
			plug.looking, d.modems[on].Refused = false, err
			if conn != nil {
				d.modems[on].Refused = d.plugIn(p, on, at, conn)
			}
		})
		if !queued && conn != nil {
			conn.Close()
		}
	}(plug.at)
}

// plugIn replaces a session's socket on a modem, and checks the relay's addresses from there.
func (d *dialler) plugIn(p *peer, on session.Path, at modem.Place, conn net.PacketConn) error {
	e, plug, m := d.engine, &p.caller.plugs[on], d.config.Modems[on]
	if d.dialled[p.id] == nil || p.several == nil {
		return conn.Close()
	}
	socket, err := d.poller.Adopt(conn, udp.SessionBuffer)
	if err != nil {
		return err
	}
	if old := plug.socket; old != nil {
		p.paths = slices.DeleteFunc(p.paths, func(path *path) bool {
			if path.Link == old {
				e.forget(path)
			}
			return path.Link == old
		})
		old.Close()
	}
	plug.socket, plug.at = socket, at
	for _, c := range p.Remote.Candidates {
		if !c.TCP {
			e.pathOf(p, link.Route{Link: socket, Addr: c.Addr}).label = label{true, m.Metered, on}
		}
	}
	if d.checkModem(p, on); p.state == connecting && p.Active {
		if d.checkModem(p, on); p.dtls == nil { // as in connect
			e.startDTLS(p)
		}
	}
	return nil
}

// checkModem checks a modem's path, or if that does not answer all that it could have.
func (d *dialler) checkModem(p *peer, on session.Path) {
	s, now := p.several, d.engine.now
	works := s.up(now, on) && s.paths[on].Link == p.caller.plugs[on].socket
	for _, path := range p.paths {
		if path == s.paths[on] || !works && path.labelled && path.number == on {
			d.engine.check(path)
		}
	}
	s.Checked(now, on)
}

func (s *several) up(now units.Instant, on session.Path) bool {
	return s.paths[on] != nil && s.Silence(now, on) < multipath.DeadAfter
}

// tendModems sends the checks that are due on a session's modems, looks again for those that are silent, and returns when to call it again.
func (d *dialler) tendModems(p *peer, now units.Instant) units.Instant {
	s := p.several
	if s == nil {
		return units.Never
	}
	for i, m := range d.config.Modems {
		on, plug := session.Path(i), &p.caller.plugs[i]
		if now < s.CheckDue(on) {
			continue
		}
		silence := s.Silence(now, on)
		if s.up(now, on) {
			m.Heard()
		}
		if silence > checkInterval || plug.socket == nil {
			d.findModem(p, on)
		}
		dead := silence >= multipath.DeadAfter && now.Sub(p.heard) < multipath.DeadAfter/2 // and so it is not the relay that is
		if dead && !plug.dead && s.paths[on] != nil {
			go m.HangUp()
		}
		plug.dead = dead || plug.dead && silence >= multipath.DeadAfter
		d.checkModem(p, on)
	}
	return d.modemsDue(s)
}

func (d *dialler) modemsDue(s *several) units.Instant {
	due := units.Never
	for on := range d.config.Modems {
		due = min(due, s.CheckDue(session.Path(on)))
	}
	return due
}

// Modems returns how each of Config.Modems is doing. Only the loop may call it.
func (d *dialler) Modems() []ModemStats {
	stats := slices.Clone(d.modems[:len(d.config.Modems)])
	for _, p := range d.dialled {
		for on := range stats {
			stats[on].Up = stats[on].Up || p.several != nil && p.several.up(d.engine.now, session.Path(on))
		}
	}
	return stats
}
