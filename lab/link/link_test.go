package link

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
)

// These tests run in real time, so they ask only that nothing comes early.

const patience = 30 * time.Second

func newGateway(t *testing.T, links ...*Link) *Gateway {
	network := testkit.Must(NewNetwork())
	t.Cleanup(network.Close)
	return &Gateway{Path: network.NewPath(links...)}
}

func newSocket(t *testing.T) *net.UDPConn {
	conn := testkit.Must(listen(loopback))
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return conn
}

func read(t *testing.T, conn *net.UDPConn) (string, netip.AddrPort) {
	t.Helper()
	buffer := make([]byte, 2048)
	n, from, err := conn.ReadFromUDPAddrPort(buffer)
	if err != nil {
		t.Fatal(err)
	}
	return string(buffer[:n]), from
}

// call is a session that was offered through a gateway.
type call struct {
	client, server *net.UDPConn
	tunnel, public netip.AddrPort // where each of them sends
}

func newCall(t *testing.T, g *Gateway, direction string) *call {
	c := &call{client: newSocket(t), server: newSocket(t)}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if offer := testkit.Must(io.ReadAll(r.Body)); string(offer) != "v=0\r\n" {
			t.Errorf("the server was offered %q", offer)
		}
		w.Header().Set("Content-Type", "application/sdp")
		fmt.Fprintf(w, "m=video\r\na=%s\r\na=candidate:1 1 tcp 9 192.0.2.1 1 typ host\r\na=candidate:2 1 udp 1 192.0.2.1 1 typ host\r\n"+
			"a=candidate:3 1 udp 5 127.0.0.1 %d typ host\r\n", direction, c.server.LocalAddr().(*net.UDPAddr).Port)
	}))
	t.Cleanup(server.Close)
	offer := strings.NewReader("v=0\r\na=candidate:1 1 udp 1 192.0.2.9 9 typ host\r\n")
	answer := testkit.Must(readBody(testkit.Must((&http.Client{Transport: g}).Post(server.URL, "application/sdp", offer)).Body))
	if strings.Count(answer, candidatePrefix) != 1 {
		t.Fatalf("the answer leaves a way around the link: %s", answer)
	}
	c.tunnel = testkit.Must(bestCandidate(answer))
	c.up("hello")
	_, c.public = read(t, c.server)
	return c
}

func (c *call) up(text string)   { testkit.Must(c.client.WriteToUDPAddrPort([]byte(text), c.tunnel)) }
func (c *call) down(text string) { testkit.Must(c.server.WriteToUDPAddrPort([]byte(text), c.public)) }

func TestVideoCrossesEveryLinkInItsOwnDirection(t *testing.T) {
	for _, direction := range []string{"sendonly", "recvonly"} {
		narrow := netem.Spec{Lane: netem.Lane{Capacity: units.Mbps, Queue: netem.Queue{Kind: netem.FQCoDel}}}
		c := newCall(t, newGateway(t, NewLink(narrow, time.Now(), 1), NewLink(netem.Spec{Delay: 30 * time.Millisecond}, time.Now(), 1)), direction)
		send, receiver := c.down, c.client
		if direction == "recvonly" {
			send, receiver = c.up, c.server
		}
		began := time.Now()
		for i := range 8 {
			send(fmt.Sprintf("%1222d", i)) // 10 ms each, with headers
		}
		for i := range 8 {
			got, _ := read(t, receiver)
			if took, least := time.Since(began), time.Duration(40+10*i)*time.Millisecond; got != fmt.Sprintf("%1222d", i) || took < least-tick {
				t.Errorf("%s: packet %s came in place %d after %v; the least is %v", direction, strings.TrimSpace(got), i, took, least)
			}
		}
	}
}

func TestALinkCanChangeWhileInUse(t *testing.T) {
	l := NewLink(netem.Spec{}, time.Now(), 1)
	c := newCall(t, newGateway(t, l), "sendonly")
	l.Reshape(netem.Spec{Lane: netem.Lane{Duplicate: 1}})
	c.down("once")
	for range 2 {
		if got, _ := read(t, c.client); got != "once" {
			t.Errorf("got %q", got)
		}
	}
}

func TestATapSeesWhatACutLoses(t *testing.T) {
	var cutOnce atomic.Bool
	seen := make(chan string, 8)
	g := newGateway(t)
	g.Cut = func(_ string, h Heading) bool { return h == Down && cutOnce.Swap(false) }
	g.Watch = func(*http.Request, string) Tap {
		return func(_ units.Instant, _ Heading, datagram []byte) { seen <- string(datagram) }
	}
	c := newCall(t, g, "sendonly")
	cutOnce.Store(true)
	c.down("lost")
	c.down("kept")
	if got, _ := read(t, c.client); got != "kept" || <-seen+<-seen+<-seen != "hellolostkept" {
		t.Errorf("the client got %q, or the tap missed a packet", got)
	}
}

func TestRebindingLosesWhatIsSentToTheOldAddress(t *testing.T) {
	g := newGateway(t)
	c := newCall(t, g, "sendonly")
	old, moved := c.public, netip.MustParseAddr("127.1.2.3")
	g.Rebind(moved)
	c.down("lost")
	c.up("here")
	_, c.public = read(t, c.server)
	c.down("kept")
	if got, _ := read(t, c.client); got != "kept" || c.public == old || local(moved) && c.public.Addr() != moved {
		t.Errorf("after a move from %v to %v the client got %q", old, c.public, got)
	}
}

func TestTCPPaysItsRoundTripsAndSurvivesLoss(t *testing.T) {
	page := bytes.Repeat([]byte("steady"), 5000)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(page) }))
	defer server.Close()
	l := NewLink(netem.Spec{Lane: netem.Lane{Capacity: 2 * units.Mbps, Loss: netem.Loss{Rate: 0.15}}, Delay: 20 * time.Millisecond}, time.Now(), 1)
	began := time.Now()
	got := testkit.Must(readBody(testkit.Must((&http.Client{Transport: newGateway(t, l)}).Get(server.URL)).Body))
	forward, _ := l.Counts()
	// Without loss it takes two round trips, and the page at 2 Mbps. To mend a loss takes one more.
	const least = (2*40 + 120 + 40) * time.Millisecond
	if took := time.Since(began); got != string(page) || forward[netem.Lost] == 0 || took < least {
		t.Errorf("got %d of %d bytes in %v, with %d segments lost", len(got), len(page), took, forward[netem.Lost])
	}
}

func TestAFrontLeadsEveryAddressBackThroughItself(t *testing.T) {
	var second *httptest.Server
	second = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(w, `[%q,%q]`, second.URL, r.URL.RequestURI())
	}))
	defer second.Close()
	first := httptest.NewServer(http.RedirectHandler(second.URL+"/whep/cam?token=x", http.StatusTemporaryRedirect))
	defer first.Close()
	front := testkit.Must(NewFront(newGateway(t), "127.0.0.1:0", first.URL))
	got := testkit.Must(readBody(testkit.Must(http.Get(testkit.Must(front.URL(first.URL + "/whep/cam")))).Body))
	if want := fmt.Sprintf(`[%q,"/whep/cam?token=x"]`, testkit.Must(front.URL(second.URL))); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzCandidates(f *testing.F) {
	f.Add("m=video\r\na=candidate:1 1 UDP 7 ::1 9 typ host\r\na=candidate:1 1 udp 5 10.0.0.1 9 typ host\r\nm=application\na=candidate:")
	f.Fuzz(func(t *testing.T, sdp string) {
		tunnel := netip.AddrPortFrom(loopback, 4000)
		if _, err := bestCandidate(sdp); err == nil && testkit.Must(bestCandidate(replaceCandidates(sdp, tunnel))) != tunnel {
			t.Error("another candidate survived")
		}
	})
}

func TestDropsAreToldWithTheirSessionsOffer(t *testing.T) {
	l, told := NewLink(netem.Spec{}, time.Now(), 1), make(chan netem.Verdict, 1)
	g := newGateway(t, l)
	g.Dropped = func(_ units.Instant, why netem.Verdict, offer *http.Request) {
		if offer != nil {
			told <- why
		}
	}
	c := newCall(t, g, "sendonly")
	l.Reshape(netem.Spec{Lane: netem.Lane{Loss: netem.Loss{Rate: 1}}})
	c.down("in vain")
	select {
	case why := <-told:
		if why != netem.Lost {
			t.Errorf("the packet was %v, want lost", why)
		}
	case <-time.After(patience):
		t.Error("nobody was told")
	}
}
