package acmetest

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"sync"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// Internet stands for DNS and port 80. Every name leads to one balancer on loopback, which gives a name's requests to its machines in turn.
type Internet struct {
	names    net.Listener
	balancer *httptest.Server

	mu       sync.Mutex
	machines map[string][]string
	turns    map[string]int
}

// NewInternet returns one on which no name has a machine.
func NewInternet(t testing.TB) *Internet {
	i := &Internet{names: testkit.Must(net.Listen("tcp", "127.0.0.1:0")), machines: map[string][]string{}, turns: map[string]int{}}
	i.balancer = httptest.NewServer(http.HandlerFunc(i.balance))
	t.Cleanup(func() {
		i.names.Close()
		i.balancer.Close()
	})
	go func() {
		for conn, err := i.names.Accept(); err == nil; conn, err = i.names.Accept() {
			go resolve(conn)
		}
	}()
	return i
}

// Point has port 80 of a name lead to those addresses.
func (i *Internet) Point(name string, addresses ...string) {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.machines[name] = addresses
}

// Transport returns one that trusts an authority, and reaches nothing but loopback: port 80 is the balancer's.
func (i *Internet) Transport(a *Authority) *http.Transport {
	return &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: a.Roots},
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			_, port, _ := net.SplitHostPort(address)
			if address = "127.0.0.1:" + port; port == "80" {
				address = i.balancer.Listener.Addr().String()
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		},
	}
}

func (i *Internet) port() int { return i.balancer.Listener.Addr().(*net.TCPAddr).Port }

func (i *Internet) balance(w http.ResponseWriter, r *http.Request) {
	name, _, err := net.SplitHostPort(r.Host)
	if err != nil {
		name = r.Host
	}
	i.mu.Lock()
	i.turns[name]++
	machines, turn := i.machines[name], i.turns[name]
	i.mu.Unlock()
	if len(machines) == 0 {
		http.Error(w, "no machine is ready", http.StatusServiceUnavailable)
		return
	}
	(&httputil.ReverseProxy{
		Rewrite: func(p *httputil.ProxyRequest) {
			p.Out.URL.Scheme, p.Out.URL.Host = "http", machines[turn%len(machines)]
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}).ServeHTTP(w, r)
}

// resolve answers one question by TCP, as Pebble asks them.
func resolve(conn net.Conn) {
	defer conn.Close()
	var size uint16
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	var m dnsmessage.Message
	if packed, _ := io.ReadAll(io.LimitReader(conn, int64(size))); m.Unpack(packed) != nil || len(m.Questions) != 1 {
		return
	}
	m.Response = true
	if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
		m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
	}
	answer := testkit.Must(m.Pack())
	conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...))
}
