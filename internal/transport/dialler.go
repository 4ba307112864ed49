package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/jsep"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/tcp"
	"github.com/steadycast/steadycast/internal/transport/udp"
)

const (
	// checkInterval is short, since a lost check delays a picture and costs little to repeat.
	checkInterval = 80 * time.Millisecond
	// consentInterval keeps consent fresh, and a NAT's binding alive.
	consentInterval = 2500 * time.Millisecond
	// videoGap is a silence longer than any between frames at 30 a second. The
	// NAT may have given us a new address, which the relay can only learn from us.
	videoGap = 60 * time.Millisecond
	// udpHeadStart is how long UDP has to answer before TCP is tried too.
	udpHeadStart = time.Second
)

// dialler makes the sessions that the machine asks for. It owns their signalling, the timers of
// their ICE checks, and what has been learnt of this network, by which it chooses between UDP, TCP
// and a WebSocket. The engine holds the sessions, and tells it what comes on them.
type dialler struct {
	config *Config
	engine *engine
	poller *udp.Poller

	// The rest belongs to the loop.
	dialled     map[session.ID]*peer // those that send checks on a timer
	nextCheck   units.Instant
	fallback    fallback
	tryingSince units.Instant // the first dial since a session last opened; zero if there has been none
	noWebSocket string        // why one has failed, since a session last opened
	picturedAt  units.Instant
	lostSize    int           // the last UDP path to be tried lost every packet of that size; zero if not
	bestTrip    time.Duration // see session.Lag
	modems      [session.MaxPaths]ModemStats
}

// caller is what only the dialling end of a session has: it is ICE's
// controlling agent.
type caller struct {
	relay    session.Address
	request  session.Request
	offer    context.Context // ends with the WebRTC session, which a WebSocket may replace
	withdraw context.CancelFunc

	socket                   link.Link  // its own, since two sessions to one relay must differ in address
	reached                  netip.Addr // as in its Answer
	answered                 units.Instant
	chosen                   units.Instant // when it got its first path
	checked                  units.Instant
	video                    units.Instant // when some last came
	triedTCP, triedWebSocket bool
	stepped                  atomic.Int64 // the Instant of signalling's last step, which is taken off the loop
	stepTook, tlsTook        atomic.Int64 // Durations
	connected                atomic.Bool  // signalling has had a TCP connection
	lag                      session.Lag
	mtu                      [session.MaxPaths]pathMTU
	plugs                    [session.MaxPaths]plug // in place of socket, if there are modems
	trial
}

func (d *dialler) dial(id session.ID, relay session.Address, request session.Request) {
	p := d.engine.add(id, jsep.Party{})
	c := &caller{relay: relay, request: request, lag: session.Lag{Best: &d.bestTrip}}
	c.offer, c.withdraw = context.WithCancel(p.ctx)
	c.stepped.Store(int64(d.engine.now)) // and no later, or to begin would pass for a step
	p.caller, d.tryingSince = c, cmp.Or(d.tryingSince, d.engine.now)
	d.engine.suit(p, request)
	c.triedWebSocket = d.config.Upgrade != nil && (d.config.Signal == nil || d.fallback.skipsUDP(d.engine.now, request))
	skipsUDP := c.triedWebSocket
	d.engine.background.Go(func() {
		if refusal := d.reach(p, skipsUDP); refusal != nil {
			d.engine.inbox.put(func(units.Instant) { d.engine.end(p, *refusal) })
		}
	})
}

// reach runs off the loop. If a WebSocket gets nowhere, the network may have changed, so UDP is tried after all.
func (d *dialler) reach(p *peer, skipsUDP bool) *session.Refusal {
	if skipsUDP {
		refusal := d.dialWebSocket(p, p.caller.request)
		if refusal == nil || refusal.Reason != session.Unreachable || d.config.Signal == nil {
			return refusal
		}
	}
	return d.call(p, p.caller.relay, p.aged(p.caller.request))
}

func (c *caller) step() {
	now := int64(Now())
	c.stepTook.Store(now - c.stepped.Swap(now))
}

// traced returns a context in which a request's progress counts as the caller's.
func (c *caller) traced(ctx context.Context) context.Context {
	return httptrace.WithClientTrace(context.WithValue(ctx, callerKey{}, c), &httptrace.ClientTrace{
		ConnectDone: func(_, _ string, err error) {
			if err == nil { // and not a spare attempt that was given up
				c.step()
				c.connected.Store(true)
			}
		},
		GotConn: func(httptrace.GotConnInfo) { c.connected.Store(true) }, // it may be one that was kept
		TLSHandshakeDone: func(tls.ConnectionState, error) {
			c.step()
			c.tlsTook.Store(c.stepTook.Load())
		},
	})
}

type callerKey struct{}

// Progressed says that the request of a Signal or an Upgrade has made a round trip that no HTTP trace shows.
func Progressed(ctx context.Context) {
	if c, ok := ctx.Value(callerKey{}).(*caller); ok {
		c.step()
	}
}

// Stalled implements session.Shell.
func (d *dialler) Stalled(id session.ID) time.Duration {
	p := d.engine.peers[id]
	if p == nil || p.caller == nil {
		return 0
	}
	return d.engine.now.Sub(max(units.Instant(p.caller.stepped.Load()), p.caller.answered, p.heard))
}

// call is the signalling of a dialled session, and runs off the loop.
func (d *dialler) call(p *peer, relay session.Address, request session.Request) *session.Refusal {
	if d.config.Signal == nil {
		return &session.Refusal{Reason: session.Denied, Detail: "this endpoint cannot dial"}
	}
	local, proposal := newParty(), jsep.Propose(request)
	if d.config.AsPage && request.Role == session.Watch {
		proposal = jsep.ProposeTunnel()
	}
	request.FalseStart = d.startsEarly(request)
	answer, refusal := d.config.Signal(p.caller.traced(p.ctx), relay, request, proposal.SDP(local))
	if refusal != nil {
		return refusal
	}
	if answer.Hangup != nil {
		d.engine.background.Add(1)
		context.AfterFunc(p.caller.offer, func() {
			defer d.engine.background.Done()
			ctx, cancel := context.WithTimeout(context.Background(), farewell)
			defer cancel()
			answer.Hangup(ctx)
		})
	}
	agreed, err := proposal.ParseAnswer(answer.SDP)
	var conn net.PacketConn
	if err == nil && len(d.config.Modems) == 0 {
		conn, err = d.newConn(request)
	}
	if err != nil {
		return &session.Refusal{Reason: session.Unreachable, Detail: err.Error()}
	}
	agreed.Terms.Name, agreed.Remote.Candidates = answer.Name, withReached(agreed.Remote.Candidates, answer.Reached)
	p.caller.reached = answer.Reached
	if conn == nil {
		d.engine.inbox.put(func(units.Instant) { d.connectModems(p, local, agreed) })
		return nil
	}
	if !d.engine.inbox.put(func(units.Instant) { d.connect(p, request, local, agreed, conn) }) {
		conn.Close()
	}
	return nil
}

func (d *dialler) newConn(request session.Request) (net.PacketConn, error) {
	if d.config.socketFor != nil {
		return d.config.socketFor(request)
	}
	if d.config.socket != nil {
		return d.config.socket()
	}
	return net.ListenPacket("udp", ":0")
}

// connect starts ICE for a session whose offer has been answered.
func (d *dialler) connect(p *peer, request session.Request, local jsep.Party, agreed jsep.Agreement, conn net.PacketConn) {
	if p.state == closed {
		conn.Close()
		return
	}
	socket, err := d.poller.Adopt(conn, udp.SessionBuffer)
	if err != nil {
		d.engine.end(p, session.Refusal{Reason: session.Unreachable, Detail: "cannot use the socket: " + err.Error()})
		return
	}
	p.caller.socket = socket
	d.agree(p, local, agreed)
	for _, c := range agreed.Remote.Candidates {
		if !c.TCP {
			d.engine.pathOf(p, link.Route{Link: socket, Addr: c.Addr})
		}
	}
	d.nextCheck = min(d.nextCheck, d.keepChecking(p, d.engine.now))
	if !p.Active {
		return
	}
	// RFC 8445 §12.1 would have the ClientHello wait for a check's answer, but there is no round trip to spare.
	// The relay answers before our address is proved, so a second check must pay for that: see amplification.
	for _, path := range p.paths {
		d.engine.check(path)
	}
	d.engine.startDTLS(p)
}

// agree takes the answer to a session's offer.
func (d *dialler) agree(p *peer, local jsep.Party, agreed jsep.Agreement) {
	p.local, p.Agreement, p.wantsChannel = local, agreed, agreed.DataChannel
	c := p.caller
	c.answered = d.engine.now
	c.lag.Add(time.Duration(c.stepTook.Load()))
	c.lag.Add(d.engine.now.Sub(units.Instant(c.stepped.Load())))
	d.engine.ufrags[local.Ufrag], d.dialled[p.id] = p, p
}

// byUDP reports whether a path is on one of the session's own sockets.
func (c *caller) byUDP(path *path) bool { return path.labelled || path.Link == c.socket }

// sendChecks sends those that are due, and starts the races that are.
func (d *dialler) sendChecks(now units.Instant) {
	if now < d.nextCheck {
		return
	}
	d.nextCheck = units.Never
	for _, p := range d.dialled {
		d.nextCheck = min(d.nextCheck, d.probeMTU(p, now), d.keepChecking(p, now), d.tendModems(p, now), d.raceWebSocket(p, now))
	}
}

// stopChecking is for a session that has ended, or has no more use for ICE.
func (d *dialler) stopChecking(p *peer) { delete(d.dialled, p.id) }

// noteVideo has a check follow, if no more video does.
func (d *dialler) noteVideo(c *caller, now units.Instant) {
	c.video = now
	d.nextCheck = min(d.nextCheck, now.Add(videoGap))
}

// keepChecking sends a dialled session's checks, and returns when more are due.
func (d *dialler) keepChecking(p *peer, now units.Instant) units.Instant {
	c := p.caller
	if p.several != nil && p.state == open {
		return units.Never // each modem has a timer of its own
	}
	if due := min(c.due(p), d.trialDue(p)); now < due {
		return due
	}
	c.checked = now
	if p.path != nil {
		d.engine.check(p.path)
		return c.due(p)
	}
	if !c.triedTCP && now.Sub(c.answered) >= udpHeadStart {
		c.triedTCP = true
		d.tryTCP(p)
	}
	for _, path := range p.paths {
		d.engine.check(path)
	}
	return c.due(p)
}

// due returns when the next check should go.
func (c *caller) due(p *peer) units.Instant {
	switch {
	case p.state == connecting:
		wait := c.lag.Spacing(checkInterval)
		if c.lag.Doubles() {
			wait += max(0, c.checked.Sub(c.answered))
		}
		if p.path == nil && !c.triedTCP {
			return min(c.checked.Add(wait), c.answered.Add(udpHeadStart))
		}
		return c.checked.Add(wait)
	case c.checked <= c.video:
		return min(max(c.video.Add(videoGap), c.checked.Add(c.lag.Spacing(0))), c.checked.Add(consentInterval))
	case p.heard < c.checked:
		// Unanswered: try again soon at first, and less often as the silence grows.
		return c.checked.Add(min(max(c.checked.Sub(p.heard)/2, videoGap), 4*checkInterval))
	default:
		return c.checked.Add(consentInterval)
	}
}

// tryTCP dials the best of a session's TCP candidates, and the one at the address that took its offer.
func (d *dialler) tryTCP(p *peer) {
	best := true
	for _, c := range p.Remote.Candidates {
		if c.TCP && (best || c.Addr.Addr() == p.caller.reached) {
			best = false
			go d.dialTCP(p, c.Addr)
		}
	}
}

// dialTCP gives a dialled session a path over TCP. It runs off the loop.
func (d *dialler) dialTCP(p *peer, to netip.AddrPort) {
	dial := new(net.Dialer).DialContext
	if len(d.config.Modems) > 0 {
		dial = d.config.Modems.Dial
	}
	conn, err := dial(p.ctx, "tcp", to.String())
	if err != nil {
		return // UDP may yet answer
	}
	r := tcp.NewICE(conn, &d.engine.count).Serve(d.engine.intake)
	queued := d.engine.inbox.put(func(units.Instant) {
		if p.state == connecting && p.path == nil {
			d.engine.check(d.engine.pathOf(p, r))
		} else {
			r.Link.Close()
		}
	})
	if !queued {
		r.Link.Close()
	}
}
