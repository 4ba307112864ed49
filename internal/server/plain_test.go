package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// connFrom is a connection to a relay at 192.0.2.1.
type connFrom struct {
	net.Conn
	ip string
}

func (connFrom) LocalAddr() net.Addr { return connFrom{ip: "192.0.2.1"}.RemoteAddr() }

func (c connFrom) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(c.ip), 8080))
}

func TestARelayTakesNoTokenThatCrossedANetworkUnencrypted(t *testing.T) {
	signer, secret, keys := token.NewSigner(), token.NewSecret(), filepath.Join(t.TempDir(), "keys.pub")
	if err := os.WriteFile(keys, signer.PublicPEM(), 0o600); err != nil {
		t.Fatal(err)
	}
	credentials := map[string]string{
		"/api/cameras": testkit.Must(signer.Sign("ada", token.Everything, time.Now().Add(time.Hour))),
		"/peer/report": secret.Credential(reportScope, time.Now()),
	}
	for name, c := range map[string]Config{"default": {Keys: []string{keys}}, "--plain-http": {Keys: []string{keys}, PlainHTTP: true}, "--open": {Open: true}} {
		c.Secret = secret
		s := testkit.Must(Start(c))
		defer s.Close()
		for _, tc := range []struct {
			how, from, proxied string
			tls, safe          bool
		}{
			{how: "by loopback", from: "127.0.0.1", safe: true},
			{how: "from the machine's own address", from: "192.0.2.1", safe: true},
			{how: "by HTTPS", from: "192.0.2.7", tls: true, safe: true},
			{how: "by HTTPS to a proxy here", from: "127.0.0.1", proxied: "https", safe: true},
			{how: "from another machine", from: "192.0.2.7"},
			{how: "by plain HTTP to a proxy here", from: "127.0.0.1", proxied: "http"},
			{how: "from a proxy on another machine", from: "192.0.2.7", proxied: "https"},
		} {
			for path, credential := range credentials {
				conn := connFrom{ip: tc.from}
				r := httptest.NewRequestWithContext(withConn(t.Context(), conn), "GET", path, nil)
				r.RemoteAddr, r.Header = conn.RemoteAddr().String(), http.Header{"Authorization": {"Bearer " + credential}}
				if tc.tls {
					r.TLS = new(tls.ConnectionState)
				}
				if tc.proxied != "" {
					r.Header.Set("X-Forwarded-For", "203.0.113.7")
					r.Header.Set("X-Forwarded-Proto", tc.proxied)
				}
				w := httptest.NewRecorder()
				s.routes().ServeHTTP(w, r)
				taken, told := w.Code == http.StatusOK, w.Code == http.StatusForbidden && strings.Contains(w.Body.String(), "--plain-http")
				if want := tc.safe || name != "default"; taken != want || told == want {
					t.Errorf("%s, %s %s: %d %s", name, path, tc.how, w.Code, w.Body)
				}
			}
		}
	}
}

func TestARenewalThatCameUnencryptedIsNotPassedOn(t *testing.T) {
	keys := filepath.Join(t.TempDir(), "keys.pub")
	os.WriteFile(keys, token.NewSigner().PublicPEM(), 0o600)
	silent := httptest.NewServer(http.NotFoundHandler())
	defer silent.Close()
	s := testkit.Must(Start(Config{Keys: []string{keys}, Secret: token.NewSecret(), Peers: []string{silent.URL}}))
	defer s.Close()
	request := testkit.Must(http.NewRequest(http.MethodPatch, string(s.addrs.URL)+"/session/"+s.marked("random", s.namedPeers[0]), nil))
	request.Header = http.Header{"Authorization": {"Bearer T"}, "X-Forwarded-For": {"192.0.2.7"}, "X-Forwarded-Proto": {"http"}}
	response := testkit.Must(http.DefaultClient.Do(request))
	if response.Body.Close(); response.StatusCode != http.StatusForbidden {
		t.Errorf("got %s", response.Status)
	}
}
