package server

import (
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// subflowLimit bounds the memory that subflows take. Past it, the network that has most gives one up, and its viewer goes on with the rest.
const subflowLimit = connectionLimit / 2

// getSession serves a WebSocket that is to be one more connection of a session. It proves that by the session's URL
// and by a token for its camera: the URL may be in a proxy's log, and whoever has the connection is sent video.
func (s *Server) getSession(w http.ResponseWriter, r *http.Request) *problem {
	if !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		return describe(w, r)
	}
	found, ok := s.sessions.find(r.PathValue("key"))
	pass, no := token.Pass{}, noSession
	if ok {
		pass, no = s.door.admit(r, found.request)
	}
	// A refusal is a greeting too. After a failed upgrade, a browser makes its next WebSocket wait, which may be a failover's.
	greeting := whip.Greeting{Status: http.StatusCreated}
	if no != nil {
		s.refusals.note(r, no)
		greeting = whip.Greeting{Status: no.status, Problem: &no.Problem}
	}
	switch socket, err := greet(w, r, greeting); {
	case err != nil:
	case no != nil:
		socket.Close()
	default:
		if found.carried != nil { // the client has its greeting before the loop has its first connection
			<-found.carried
		}
		socket.Hangup = s.crowd.countSubflow(socket.Conn, pass)
		s.endpoint.AddSubflow(found.id, socket)
	}
	return nil
}

// countSubflow counts one until ended is called.
func (c *crowd) countSubflow(conn net.Conn, pass token.Pass) (ended func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.subflowPasses.Store(conn, pass)
	if evicted, full := c.subflows.Add(conn, addressOf(conn.RemoteAddr().String())); full {
		transport.Abandon(evicted)
	}
	return func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.subflows.Remove(conn)
		c.subflowPasses.Delete(conn)
	}
}

// expireSubflows ends each with the token that opened it. The session's renewal proves nothing of who has the subflow.
func (s *Server) expireSubflows(now time.Time) {
	for conn, pass := range s.crowd.subflowPasses.Range {
		if s.door.lapsed(pass.(token.Pass), now) != nil {
			transport.Abandon(conn.(net.Conn))
		}
	}
}
