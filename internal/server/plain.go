package server

import (
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// Plain HTTP has no certificate to say who answers, and hides a token from nobody on the way.

// plainHTTP reports whether credentials may cross a network unencrypted. At an open relay they guard nothing.
func (c Config) plainHTTP() bool { return c.PlainHTTP || c.Open }

// prove returns the handler by which the relay shows that it is one of its cluster, before it is sent a credential.
func (s *Server) prove() handler {
	secrets := s.config.secrets()
	shared := secrets.ProofKey()
	own := shared
	switch secret := s.ownSecret(); {
	case secret == "" || len(secrets) > 1:
	case s.config.Secret != "": // it was alone, and pages from then may be open
		secrets = append(secrets, secret)
		own = secrets.ProofKey()
	default:
		secrets, own = token.Secrets{secret}, token.Secrets{secret, ""}.ProofKey() // endorsed, for pages that were open before it had one
	}
	sign := func(r *http.Request) token.Proof {
		key := shared
		if r.URL.Query().Get("own_key") == "1" {
			key = own
		}
		s.door.checking <- struct{}{}
		defer func() { <-s.door.checking }()
		return withMarks(whip.Prove(key, s.addrs.URL, r, connOf(r)), key, secrets, r.URL.Query())
	}
	return func(w http.ResponseWriter, r *http.Request) *problem {
		reply(w, http.StatusOK, sign(r))
		return nil
	}
}

// connOf returns the connection that a request came on, or nil if it came on none.
func connOf(r *http.Request) net.Conn {
	conn, _ := r.Context().Value(connKey{}).(net.Conn)
	return conn
}

var unencrypted = refuse(http.StatusForbidden, "this relay takes no token over plain HTTP from another machine; use https://, "+
	"or start it with --plain-http if its network is safe, as between it and a proxy that adds HTTPS")

// cameUnencrypted reports whether a request has crossed a network as plain HTTP, to the relay or to a proxy on its machine.
func cameUnencrypted(r *http.Request) bool {
	conn := connOf(r)
	if r.TLS != nil || conn == nil {
		return false
	}
	client := forwardedFor(r).Addr()
	return !whip.OnMachine(conn) || client.IsValid() && !client.IsLoopback() && r.Header.Get("X-Forwarded-Proto") == "http"
}

// mayRedirect reports whether a stock client may be sent to a relay. It would take its token along, and ask for no proof.
func (s *Server) mayRedirect(r *http.Request, to session.Address) bool {
	return s.config.plainHTTP() || bearer(r) == "" || strings.HasPrefix(string(to), "https://")
}

// withPlainHTTP adds to an answer that names relays whether a page may take its token to those on http://.
func (s *Server) withPlainHTTP(answer map[string]any) map[string]any {
	if s.config.plainHTTP() {
		answer["plain_http"] = true
	}
	return answer
}

// warnOfPlainNames tells an operator at the start what clients and peers would otherwise find out one by one.
func (s *Server) warnOfPlainNames() {
	for _, name := range append([]session.Address{s.addrs.URL}, s.namedPeers...) {
		if u, err := url.Parse(string(name)); err == nil && !s.config.plainHTTP() && u.Scheme == "http" && !whip.IsLoopback(u.Hostname()) {
			s.log.Warn("no token will pass between machines at this address; use https://, or give --plain-http if the network is safe", "url", name)
			return
		}
	}
}
