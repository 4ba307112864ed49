package bus

import (
	"log/slog"
	"net"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nats-io/nats-server/v2/server"
	"github.com/nats-io/nats.go"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

var quiet = slog.New(slog.DiscardHandler)

var eventually = testkit.Poll{Every: 10 * time.Millisecond, Patience: time.Minute}.Until

// member is a Bus that listens to the subject "news".
type member struct {
	*Bus
	mu    sync.Mutex
	heard []string
}

func join(t *testing.T, c Config) *member {
	m := &member{}
	c.Log, c.Heard = quiet, func(subject string, message []byte) bool {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.heard = append(m.heard, subject+": "+string(message))
		return true
	}
	m.Bus = testkit.Must(Connect(c))
	t.Cleanup(m.Close)
	m.Subscribe("news")
	return m
}

func (m *member) has(message string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Contains(m.heard, message)
}

// tell repeats a message, as relays do, until all the others have heard it.
func (m *member) tell(t *testing.T, message string, others ...*member) {
	t.Helper()
	eventually(t, message, func() bool {
		m.Publish("news", []byte(message))
		return !slices.ContainsFunc(others, func(o *member) bool { return !o.has("news: " + message) })
	})
	if m.has("news: " + message) {
		t.Errorf("%s: the sender heard itself", message)
	}
}

func embed(t *testing.T, secret token.Secret, listen string, routes ...string) *Embedded {
	e := testkit.Must(Embed(Mesh{Listen: listen, Routes: routes, TLS: testkit.Must(secret.TLS())}, quiet))
	t.Cleanup(e.Close)
	return e
}

func TestEmbeddedServersMeshOutliveTheirSeedAndKeepStrangersOut(t *testing.T) {
	const anyPort = "127.0.0.1:0"
	secret := token.NewSecret()
	seed := embed(t, secret, anyPort)
	address := seed.Addr()
	stranger := join(t, Config{Embedded: embed(t, token.NewSecret(), anyPort, address)})
	a := join(t, Config{Embedded: seed})
	b := join(t, Config{Embedded: embed(t, secret, anyPort, address)})
	c := join(t, Config{Embedded: embed(t, secret, anyPort, address)})
	if conn, err := nats.Connect(seed.server.ClientURL()); err == nil {
		conn.Close()
		t.Error("another program on this machine got in")
	}
	stranger.Publish("news", []byte("a lie"))
	b.tell(t, "all three meet", a, c)

	seed.Close()
	c.tell(t, "the seed is not needed", b)
	back := join(t, Config{Embedded: embed(t, secret, address)})
	back.tell(t, "it is found again, though it knows nobody", b, c)

	if a.has("news: a lie") || stranger.Stats().Heard > 0 {
		t.Error("a server with another secret was let in")
	}
}

func TestOneOfThreeExternalServersDies(t *testing.T) {
	var servers []*server.Server
	var urls []string
	var routes []*url.URL
	for range 3 {
		s := testkit.Must(server.NewServer(&server.Options{
			Host: "127.0.0.1", Port: -1, NoSigs: true, Username: "relay", Password: "hunter2",
			Cluster: server.ClusterOpts{Name: "fleet", Host: "127.0.0.1", Port: -1}, Routes: slices.Clone(routes),
		}))
		s.Start()
		t.Cleanup(s.Shutdown)
		s.ReadyForConnections(time.Minute)
		servers, urls = append(servers, s), append(urls, "nats://relay:hunter2@"+s.Addr().String())
		routes = append(routes, &url.URL{Scheme: "nats-route", Host: s.ClusterAddr().String()})
	}
	a, b := join(t, Config{URLs: urls}), join(t, Config{URLs: urls})
	a.tell(t, "before", b)
	servers[slices.IndexFunc(servers, func(s *server.Server) bool { return s.ID() == b.conn.ConnectedServerId() })].Shutdown()
	a.tell(t, "the listener's server died", b)
	b.tell(t, "and it can speak again", a)
}

// A server that has been paused takes connections, and then reads nothing.
func TestNothingWaitsForAServerThatIsStuck(t *testing.T) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	greeted := make(chan net.Conn, 1)
	go func() {
		conn := testkit.Must(listener.Accept())
		conn.Write([]byte("INFO {\"max_payload\":1048576,\"proto\":1}\r\nPONG\r\n"))
		greeted <- conn
	}()
	m := join(t, Config{URLs: []string{listener.Addr().String()}})
	defer (<-greeted).Close()
	const messages = 10 * queued // far more than the socket holds
	for range messages {
		m.Publish("news", make([]byte, 2000))
		m.Subscribe("gossip")
	}
	if m.unsent.Load() == 0 {
		t.Error("nothing was dropped, so something waited or grew")
	}
	eventually(t, "each is sent or counted", func() bool { return m.sent.Load()+m.unsent.Load() == messages })
}

func TestAnAddressThatMakesNoSenseIsNotQuotedWithItsPassword(t *testing.T) {
	for _, password := range []string{"Zm9v/S3cr3t", "S3cr3t%zz", "S3cr3t,x"} {
		if b, err := Connect(Config{URLs: []string{"nats://relay:" + password + "@127.0.0.1:1"}, Log: quiet}); err == nil {
			b.Close()
		} else if text := err.Error(); strings.Contains(text, "S3cr3t") || strings.Contains(text, "Zm9v") || strings.Contains(text, "zz") {
			t.Errorf("the error is %q", text)
		}
	}
}
