package link

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
)

// A tunnel costs several system calls and wakings for each packet. These are for a client that takes its own datagrams across its links.

// Undiverted takes requests across the gateway's path, but leaves the sessions that they make to go straight to the server.
func (g *Gateway) Undiverted() http.RoundTripper { return g.transport() }

// ListenFor opens the socket of such a session, at the address where a tunnel's would be.
func (g *Gateway) ListenFor(answer string) (*net.UDPConn, error) {
	server, err := bestCandidate(answer)
	if err != nil {
		return nil, err
	}
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: g.source(server.Addr()).AsSlice()})
	if err == nil && g.Bound != nil {
		g.Bound(conn.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	return conn, err
}

// Left counts in the Timing a packet that is only now leaving such a client's links.
func (n *Network) Left(due units.Instant) { n.note(due, transport.Now()) }

// Overhear takes over the address of a session that is ending, and shows tap what the server still sends there.
func (n *Network) Overhear(local, server netip.AddrPort, tap Tap) {
	const retry, patience = 2 * time.Millisecond, time.Second // the session keeps its socket until it has said goodbye
	go func() {
		conn, err := listenAt(local)
		for until := time.Now().Add(patience); err != nil; conn, err = listenAt(local) {
			if time.Sleep(retry); time.Now().After(until) {
				return
			}
		}
		ctx, cancel := context.WithTimeout(n.ctx, tunnelIdle)
		defer cancel()
		context.AfterFunc(ctx, func() { conn.Close() })
		receive(conn, func(at units.Instant, from netip.AddrPort, datagram []byte) {
			if from.Port() == server.Port() && ctx.Err() == nil {
				tap(at, Down, datagram)
			}
		})
	}()
}
