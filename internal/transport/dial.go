package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"net/netip"
	"slices"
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

// caller is what only the dialling end of a session has: it is ICE's
// controlling agent.
type caller struct {
	relay    session.Address
	request  session.Request
	offer    context.Context // ends with the WebRTC session, which a WebSocket may replace
	withdraw context.CancelFunc

	socket                   link.Link // its own, since two sessions to one relay must differ in address
	answered                 units.Instant
	checked                  units.Instant
	video                    units.Instant // when some last came
	triedTCP, triedWebSocket bool
	stepped                  atomic.Int64 // the Instant of signalling's last step, which is taken off the loop
	stepTook                 atomic.Int64 // a Duration
	lag                      session.Lag
	trial
}

// Dial implements session.Shell.
func (e *Endpoint) Dial(relay session.Address, request session.Request) session.ID {
	p := e.add(e.newID(), jsep.Party{})
	c := &caller{relay: relay, request: request, lag: session.Lag{Best: &e.bestTrip}}
	c.offer, c.withdraw = context.WithCancel(p.ctx)
	c.stepped.Store(int64(e.now)) // and no later, or to begin would pass for a step
	p.caller = c
	c.triedWebSocket = e.config.Upgrade != nil && (e.config.Signal == nil || e.fallback.skipsUDP(e.now, request))
	skipsUDP := c.triedWebSocket
	e.background.Go(func() {
		if refusal := e.reach(p, skipsUDP); refusal != nil {
			e.inbox.put(func(units.Instant) { e.end(p, *refusal) })
		}
	})
	return p.id
}

// reach runs off the loop. If a WebSocket gets nowhere, the network may have changed, so UDP is tried after all.
func (e *Endpoint) reach(p *peer, skipsUDP bool) *session.Refusal {
	if skipsUDP {
		refusal := e.dialWebSocket(p, p.caller.request)
		if refusal == nil || refusal.Reason != session.Unreachable || e.config.Signal == nil {
			return refusal
		}
	}
	return e.call(p, p.caller.relay, p.caller.request)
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
			}
		},
		TLSHandshakeDone: func(tls.ConnectionState, error) { c.step() },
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
func (e *Endpoint) Stalled(id session.ID) time.Duration {
	p := e.peers[id]
	if p == nil || p.caller == nil {
		return 0
	}
	return e.now.Sub(max(units.Instant(p.caller.stepped.Load()), p.caller.answered, p.heard))
}

// call is the signalling of a dialled session, and runs off the loop.
func (e *Endpoint) call(p *peer, relay session.Address, request session.Request) *session.Refusal {
	if e.config.Signal == nil {
		return &session.Refusal{Reason: session.Denied, Detail: "this endpoint cannot dial"}
	}
	local, proposal := newParty(), jsep.Propose(request)
	if e.config.AsPage && request.Role == session.Watch {
		proposal = jsep.ProposeTunnel()
	}
	answer, refusal := e.config.Signal(p.caller.traced(p.ctx), relay, request, proposal.SDP(local))
	if refusal != nil {
		return refusal
	}
	if answer.Hangup != nil {
		e.background.Add(1)
		context.AfterFunc(p.caller.offer, func() {
			defer e.background.Done()
			ctx, cancel := context.WithTimeout(context.Background(), farewell)
			defer cancel()
			answer.Hangup(ctx)
		})
	}
	agreed, err := proposal.ParseAnswer(answer.SDP)
	var conn net.PacketConn
	if err == nil {
		conn, err = e.newConn()
	}
	if err != nil {
		return &session.Refusal{Reason: session.Unreachable, Detail: err.Error()}
	}
	agreed.Terms.Name = answer.Name
	if !e.inbox.put(func(units.Instant) { e.connect(p, request, local, agreed, conn) }) {
		conn.Close()
	}
	return nil
}

func (e *Endpoint) newConn() (net.PacketConn, error) {
	if e.config.socket != nil {
		return e.config.socket()
	}
	return net.ListenPacket("udp", ":0")
}

// connect starts ICE for a session whose offer has been answered.
func (e *Endpoint) connect(p *peer, request session.Request, local jsep.Party, agreed jsep.Agreement, conn net.PacketConn) {
	if p.state == closed {
		conn.Close()
		return
	}
	socket, err := e.poller.Adopt(conn, udp.SessionBuffer)
	if err != nil {
		e.end(p, session.Refusal{Reason: session.Unreachable, Detail: "cannot use the socket: " + err.Error()})
		return
	}
	p.local, p.Agreement, p.wantsChannel = local, agreed, agreed.DataChannel
	c := p.caller
	c.socket, c.answered = socket, e.now
	c.lag.Add(time.Duration(c.stepTook.Load()))
	c.lag.Add(e.now.Sub(units.Instant(c.stepped.Load())))
	e.ufrags[local.Ufrag], e.dialled[p.id] = p, p
	for _, c := range agreed.Remote.Candidates {
		if !c.TCP {
			e.pathOf(p, link.Route{Link: socket, Addr: c.Addr})
		}
	}
	e.nextCheck = min(e.nextCheck, e.keepChecking(p, e.now))
	if !p.Active {
		return
	}
	// RFC 8445 §12.1 would have the ClientHello wait for a check's answer, but there is no round trip to spare.
	// The relay answers before our address is proved, so a second check must pay for that: see amplification.
	for _, path := range p.paths {
		e.check(path)
	}
	e.startDTLS(p)
}

// keepChecking sends a dialled session's checks, and returns when more are due.
func (e *Endpoint) keepChecking(p *peer, now units.Instant) units.Instant {
	c := p.caller
	if due := min(c.due(p), e.trialDue(p)); now < due {
		return due
	}
	c.checked = now
	if p.path != nil {
		e.check(p.path)
		return c.due(p)
	}
	if !c.triedTCP && now.Sub(c.answered) >= udpHeadStart {
		c.triedTCP = true
		if i := slices.IndexFunc(p.Remote.Candidates, func(c jsep.Candidate) bool { return c.TCP }); i >= 0 {
			go e.dialTCP(p, p.Remote.Candidates[i].Addr)
		}
	}
	for _, path := range p.paths {
		e.check(path)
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

// dialTCP gives a dialled session a path over TCP. It runs off the loop.
func (e *Endpoint) dialTCP(p *peer, to netip.AddrPort) {
	conn, err := new(net.Dialer).DialContext(p.ctx, "tcp", to.String())
	if err != nil {
		return // UDP may yet answer
	}
	r := tcp.NewICE(conn, &e.count).Serve(intake{e})
	queued := e.inbox.put(func(units.Instant) {
		if p.state == connecting && p.path == nil {
			e.check(e.pathOf(p, r))
		} else {
			r.Link.Close()
		}
	})
	if !queued {
		r.Link.Close()
	}
}
