package whip

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// host is an address that can change hands. It counts the tokens that come, and fails the test if one comes on a connection that was not challenged.
type host struct {
	*httptest.Server
	address session.Address
	owner   atomic.Pointer[http.HandlerFunc]
	tokens  atomic.Int32
}

type accepted struct {
	net.Conn
	challenged bool
}

func acceptedOf(r *http.Request) *accepted { return r.Context().Value(accepted{}).(*accepted) }

func newHost(t *testing.T, owner http.HandlerFunc) *host {
	h := new(host)
	h.owner.Store(&owner)
	h.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn := acceptedOf(r)
		if r.Header.Get("Authorization") != "" {
			if h.tokens.Add(1); !conn.challenged {
				t.Error("a token came on a connection that had not been challenged")
			}
		}
		conn.challenged = conn.challenged || r.URL.Path == ProofPath
		(*h.owner.Load())(w, r)
	}))
	h.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, accepted{}, &accepted{Conn: conn})
	}
	h.Start()
	t.Cleanup(h.Close)
	h.address = session.Address(h.URL)
	return h
}

func (h *host) passTo(owner http.HandlerFunc) {
	h.CloseClientConnections()
	h.owner.Store(&owner)
}

// isSentToken makes a request of the host.
func (h *host) isSentToken(t *testing.T, d *Dialer) bool {
	before := h.tokens.Load()
	d.Get(t.Context(), h.address, "/api/cameras", "secret", new(any))
	return h.tokens.Load() > before
}

// relayOf answers as a relay whose name is the address that it listens at.
func relayOf(secret token.Secret) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		conn := acceptedOf(r)
		json.NewEncoder(w).Encode(Prove(secret.ProofKey(), session.Address("http://"+conn.LocalAddr().String()), r, conn))
	}
}

func forwardingTo(h *host) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Authorization")
		httputil.NewSingleHostReverseProxy(testkit.Must(url.Parse(h.URL))).ServeHTTP(w, r)
	}
}

type wrapped struct{ http.RoundTripper }

// onEachNetwork runs a test with each kind of RoundTripper that a program may give.
func onEachNetwork(t *testing.T, test func(t *testing.T, dialer func(*Trust) *Dialer)) {
	for name, next := range map[string]http.RoundTripper{"ordinary": nil, "a Transport": &http.Transport{}, "a wrapper": wrapped{&http.Transport{}}} {
		t.Run(name, func(t *testing.T) {
			test(t, func(trust *Trust) *Dialer { return NewDialer(trust.Guard(next), nil) })
		})
	}
}

func TestNoTokenGoesToWhoeverTakesARelaysAddress(t *testing.T) {
	onEachNetwork(t, func(t *testing.T, dialer func(*Trust) *Dialer) {
		secret := token.NewSecret()
		live := newHost(t, relayOf(secret))
		altered := func(alter func(challenge, here string) token.Proof) http.HandlerFunc {
			return func(w http.ResponseWriter, r *http.Request) {
				json.NewEncoder(w).Encode(alter(r.URL.Query().Get("challenge"), "http://"+r.Host))
			}
		}
		for who, heir := range map[string]http.HandlerFunc{
			"a web server":                    http.NotFound,
			"one that says yes to all":        func(w http.ResponseWriter, _ *http.Request) { w.Write([]byte("{}")) },
			"one that forwards the challenge": forwardingTo(live),
			"another cluster's relay":         relayOf(token.NewSecret()),
			"a relay with no secret":          relayOf(""),
			"one that replays a proof":        altered(func(_, here string) token.Proof { return secret.ProofKey().Prove("earlier", here, true) }),
			"one that renames a proof": altered(func(challenge, here string) token.Proof {
				p := secret.ProofKey().Prove(challenge, live.URL, false)
				p.Relay = here
				return p
			}),
		} {
			dying := newHost(t, relayOf(secret))
			dialers := map[string]*Dialer{
				"a client that was given it":   dialer(TrustGiven([]session.Address{dying.address}, false)),
				"a client that was told of it": dialer(TrustGiven([]session.Address{live.address}, false)),
				"a peer":                       dialer(TrustSecret(secret, false)),
			}
			for _, owner := range []struct {
				http.HandlerFunc
				genuine bool
			}{{relayOf(secret), true}, {heir, false}, {relayOf(secret), true}} {
				dying.passTo(owner.HandlerFunc)
				for whose, d := range dialers {
					if sent := dying.isSentToken(t, d); sent != owner.genuine {
						t.Errorf("%s, with %s: a token was sent: %v; the relay was there: %v", whose, who, sent, owner.genuine)
					}
				}
			}
		}
	})
}

func TestABalancerAnAliasAndALoneRelayAreSentTokens(t *testing.T) {
	secret := token.NewSecret()
	relay := newHost(t, relayOf(secret))
	balancer, lone := newHost(t, forwardingTo(relay)), newHost(t, relayOf(""))
	d := NewDialer(TrustGiven([]session.Address{balancer.address, lone.address}, false).Guard(nil), nil)
	relay.address = session.Address(strings.Replace(relay.URL, "127.0.0.1", "localhost", 1))
	for i, h := range []*host{balancer, relay, lone} {
		if !h.isSentToken(t, d) {
			t.Errorf("number %d was not", i)
		}
	}
	if newHost(t, relayOf("")).isSentToken(t, d) {
		t.Error("the key of no secret was taken for the cluster's")
	}
	if lone.passTo(relayOf(token.NewSecret())); !lone.isSentToken(t, d) {
		t.Error("a lone relay was lost when it was given a secret")
	}
}

func TestRequestsAtOnceEachGoIntoAProvedConnection(t *testing.T) {
	onEachNetwork(t, func(t *testing.T, dialer func(*Trust) *Dialer) {
		secret := token.NewSecret()
		relay, d := newHost(t, relayOf(secret)), dialer(TrustSecret(secret, false))
		var asking sync.WaitGroup
		for range 16 {
			asking.Go(func() {
				for range 10 {
					if _, _, err := d.do(t.Context(), http.MethodPost, relay.URL+"/pull/drone", "secret", "v=0", MaxSDP); err != nil {
						t.Error(err)
					}
				}
			})
		}
		asking.Wait()
	})
}

// farConn seems to lead to another machine.
type farConn struct{ net.Conn }

func (farConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 7), Port: 80} }

func TestATokenLeavesTheMachineUnencryptedOnlyIfAllowed(t *testing.T) {
	const far = "http://relay.example"
	relay := newHost(t, relayOf(token.NewSecret()))
	direct := &http.Transport{DialContext: func(_ context.Context, network, _ string) (net.Conn, error) {
		conn, err := net.Dial(network, relay.Listener.Addr().String())
		return farConn{conn}, err
	}}
	for name, next := range map[string]http.RoundTripper{
		"directly": direct, "by a wrapper": wrapped{direct}, "by a proxy here": &http.Transport{Proxy: http.ProxyURL(testkit.Must(url.Parse(relay.URL)))},
	} {
		for _, allowed := range []bool{false, true} {
			relay.tokens.Store(0)
			no := NewDialer(TrustGiven([]session.Address{far}, allowed).Guard(next), nil).Get(t.Context(), far, "/api/cameras", "secret", new(any))
			told := no != nil && no.Reason == session.Denied && strings.Contains(no.Detail, "--plain-http")
			if sent := relay.tokens.Load() > 0; sent != allowed || told == allowed {
				t.Errorf("%s, allowed %v: sent %v, and told %+v", name, allowed, sent, no)
			}
		}
	}
}
