package transport

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/pion/dtls/v3/pkg/protocol"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/outbox"
	"github.com/steadycast/steadycast/internal/transport/tcp"
)

// overheard returns a session, and one of its viewer's signed checks.
func overheard(t *testing.T) (pair, []byte) {
	var check atomic.Pointer[[]byte]
	socket := newNAT(t, func(outward bool, data []byte) bool {
		if outward && string(data[:2]) == "\x00\x01" {
			check.Store(new(slices.Clone(data)))
		}
		return true
	})
	s := connect(t, startRelay(t), socket.config())
	return s, *check.Load()
}

// pelt hands the relay's loop n copies of a datagram, as if they had all arrived at one
// instant. It returns how many went unread, and how many were counted for the sieve.
func (s pair) pelt(n int, datagram []byte, from func(i int) link.Route) (unread, junk int) {
	s.relay.do(func(now units.Instant) {
		e := s.relay.Endpoint
		excess, counted := e.count.Dropped[Excess].Load(), e.portJunk
		for i := range n {
			e.receive(from(i), slices.Clone(datagram), now)
		}
		unread, junk = int(e.count.Dropped[Excess].Load()-excess), int(e.portJunk-counted)
		e.portJunk = counted // the real sieve stays off
	})
	return unread, junk
}

func (s pair) own(int) link.Route { return link.Route{Link: s.relay.port, Addr: s.atRelay.Remote} }

func (s pair) elsewhere(i int) link.Route {
	return link.Route{Link: s.relay.port, Addr: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(1+i%1000))}
}

func TestASessionsOwnAddressHasABoundedShareOfTheLoop(t *testing.T) {
	const sent = 30_000
	for _, tc := range []struct {
		flood    string
		datagram []byte // nil for a signed check
		most     int
	}{
		{"forged video", video(1, 100), 20_001},
		{"large indications", append([]byte{0, 0x11}, make([]byte, 1200)...), 2000},
		{"signed checks", nil, 1000},
	} {
		s, check := overheard(t)
		if tc.datagram == nil {
			tc.datagram = check
		}
		unread, junk := s.pelt(sent, tc.datagram, s.own)
		if read := sent - unread; read > tc.most || read < tc.most/2 || junk != unread {
			t.Errorf("of %d %s, %d were read, and %d counted for the sieve", sent, tc.flood, read, junk)
		}
	}
}

func TestReplaysFromElsewhereAreBoundedAndSpendNothingOfTheSessions(t *testing.T) {
	const sent = 5000
	s, check := overheard(t)
	if _, junk := s.pelt(sent, check, s.elsewhere); sent-junk > 1001 {
		t.Errorf("%d were answered", sent-junk)
	}
	if unread, _ := s.pelt(100, check, s.own); unread != 0 {
		t.Errorf("%d of the session's own were dropped", unread)
	}
}

func TestOnlyWhatASieveCouldStopCountsAsAFlood(t *testing.T) {
	s, _ := overheard(t)
	garbage, indication := []byte("garbage garbage"), append([]byte("\x00\x11\x00\x00\x21\x12\xa4\x42"), make([]byte, 12)...)
	for _, tc := range []struct {
		rule     string
		datagram []byte
		from     func(int) link.Route
		want     int
	}{
		{"a stranger's garbage counts", garbage, s.elsewhere, 100},
		{"so do its indications", indication, s.elsewhere, 100},
		{"a session's garbage would pass the sieve", garbage, s.own, 0},
		{"so would what comes over TCP", garbage, func(int) link.Route { return link.Route{Link: new(tcp.Link)} }, 0},
	} {
		if _, junk := s.pelt(100, tc.datagram, tc.from); junk != tc.want {
			t.Errorf("%s: %d of 100 were counted", tc.rule, junk)
		}
	}
}

// sifted is a port that notes whom its sieve would pass.
type sifted struct {
	link.Link
	known []netip.AddrPort
}

func (s *sifted) Sift(known []netip.AddrPort, _ uint32, _ float64) { s.known = known }

func TestASessionThatFloodsIsSiftedLikeAStranger(t *testing.T) {
	port, now := new(sifted), units.Instant(time.Hour)
	e := offline(0, nil)
	e.listener.udp, e.engine.port, e.flood = port, port, flood{since: now}
	quiet, loud := link.Route{Link: port, Addr: netip.MustParseAddrPort("192.0.2.1:1")}, link.Route{Link: port, Addr: netip.MustParseAddrPort("192.0.2.2:2")}
	for _, r := range []link.Route{quiet, loud} {
		e.routes[r] = &path{Route: r, peer: &peer{Stream: outbox.Stream{Route: r}}}
	}
	for range 100_000 {
		e.receive(loud, []byte("garbage garbage"), now)
	}
	if e.watchForFlood(now.Add(floodPeriod)); !slices.Equal(port.known, []netip.AddrPort{quiet.Addr}) {
		t.Errorf("the sieve passes %v", port.known)
	}
	if e.watchForFlood(now.Add(2 * loudFor)); len(port.known) != 2 {
		t.Errorf("after the flood it passes %v", port.known)
	}
}

func TestAPagesRecordsHaveABoundedShareOfTheLoop(t *testing.T) {
	const sent = 3000
	s := connectAsPage(t, Config{})
	var records [][]byte
	s.viewer.do(func(units.Instant) {
		for range sent {
			records = append(records, testkit.Must(s.viewer.peers[s.atViewer.id].channel.records.seal(&protocol.ApplicationData{Data: make([]byte, 12)})))
		}
	})
	s.relay.do(func(now units.Instant) {
		for _, record := range records {
			s.relay.receive(s.own(0), record, now)
		}
	})
	if read := sent - s.relay.Stats().Dropped[Excess]; read > 2000 {
		t.Errorf("%d records were read at once", read)
	}
}

// Each is decrypted before it is known to be forged.
func TestForgedRecordsAreCountedOneByOne(t *testing.T) {
	const sent, each = 2000, 90
	record := append([]byte{byte(protocol.ContentTypeApplicationData), 0xfe, 0xfd, 0, 1, 0, 2, 0, 0, 0, 0, 0, 9}, make([]byte, 9)...)
	s := connectAsPage(t, Config{})
	unread, _ := s.pelt(sent, slices.Repeat(record, each), s.own)
	if read := (sent - unread) * each; read > 21_000 || read < 10_000 {
		t.Errorf("%d records were read at once", read)
	}
}

// These measure the time that has passed, so a slow machine only makes them easier to pass.
func TestAViewerThatFloodsItsTCPConnectionOnlyHoldsUpItself(t *testing.T) {
	relay, began := start(t, Config{Listen: "127.0.0.1:0", TCP: true}), time.Now()
	s := connect(t, relay, newNAT(t, func(bool, []byte) bool { return false }).config())
	var conn net.Conn
	s.viewer.do(func(units.Instant) { conn = s.viewer.peers[s.atViewer.id].Route.Link.(*tcp.Link).NetConn() })
	go conn.Write(slices.Repeat([]byte("\x00\x08garbage!"), 100_000))
	eventually(t, "the flood is being read", func() bool { return relay.Stats().Dropped[Garbage] > 2*feedbackBurst+feedbackRate/2 })
	if read := float64(relay.Stats().PacketsIn); read > tcp.MaxStrangerDatagrams+feedbackBurst+feedbackRate*time.Since(began).Seconds() {
		t.Errorf("%v datagrams were read in %v", read, time.Since(began))
	}
}

func TestFramesThatMakeNoMessageAreReadSlowlyToo(t *testing.T) {
	relay, began := startRelay(t), time.Now()
	id, _ := relay.Endpoint.Admit(t.Context(), session.Request{Role: session.Watch}, session.WebSocketTerms())
	server := httptest.NewUnstartedServer(nil)
	var conn net.Conn
	server.Listener, server.Config.ConnContext = Counted(server.Listener), func(ctx context.Context, c net.Conn) context.Context { conn = c; return ctx }
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		relay.Carry(id, WebSocket{Messages: testkit.Must(websocket.Accept(w, r, nil)), Conn: conn})
	})
	server.Start()
	defer server.Close()
	viewer := testkit.Must(net.Dial("tcp", server.Listener.Addr().String()))
	defer viewer.Close()
	fmt.Fprint(viewer, "GET / HTTP/1.1\r\nHost: relay\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n")
	await(t, relay.opened)

	// A second's worth of pongs beyond the burst, and then a message. The masks are zero.
	pongs := slices.Repeat(append([]byte{0x8a, 0x80 | 120}, make([]byte, 4+120)...), (webSocketBurst+webSocketRate)/120)
	go viewer.Write(slices.Concat(pongs, []byte{0x82, 0x80 | 8, 0, 0, 0, 0}, receiverReport()))
	if await(t, relay.received); time.Since(began) < time.Second {
		t.Errorf("%d bytes were read in %v", len(pongs), time.Since(began))
	}
}
