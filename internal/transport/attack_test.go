package transport

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/jsep"
	"github.com/steadycast/steadycast/internal/transport/link"
)

func TestAReboundViewerIsFollowedOnItsNextReport(t *testing.T) {
	relay := startRelay(t)
	connect(t, relay, Config{}).works(t, 1) // a neighbour with the same SSRC and index
	const bindingRequest = "\x00\x01"
	checks := true
	n := newNAT(t, func(outward bool, data []byte) bool { return checks || !outward || string(data[:2]) != bindingRequest })
	s := connect(t, relay, n.config())
	s.works(t, 1)

	n.mu.Lock()
	checks = false
	n.mu.Unlock()
	want := n.rebind()
	s.viewer.send(s.atViewer.id, receiverReport())
	if got := await(t, relay.received); got.id != s.atRelay.id {
		t.Errorf("the report went to session %d, want %d", got.id, s.atRelay.id)
	}
	if got := await(t, relay.moved); got != want {
		t.Errorf("moved to %v, want %v", got, want)
	}
	s.works(t, 2)
}

func TestAReboundViewerWithNothingToReportSpeaksUp(t *testing.T) {
	n := newNAT(t, nil)
	s := connect(t, startRelay(t), n.config())
	s.works(t, 1)
	if want, got := n.rebind(), await(t, s.relay.moved); got != want {
		t.Errorf("moved to %v, want %v", got, want)
	}
	if len(s.relay.moving) == 0 {
		t.Error("its feed was not held for the move")
	}
	s.works(t, 2)
}

// Moving stops a feed until the new address answers, so it takes a datagram that only the far end could have just made.
func TestReplaysAndJunkDoNotHoldAFeed(t *testing.T) {
	junk := []byte{23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 99, 0, 2, 7, 7}
	for client, connect := range map[string]func(Config) pair{
		"Go":   func(config Config) pair { return connect(t, startRelay(t), config) },
		"page": func(config Config) pair { return connectAsPage(t, config) },
	} {
		var recorded [][]byte
		n := newNAT(t, func(outward bool, data []byte) bool {
			if outward {
				recorded = append(recorded, slices.Clone(data))
			}
			return true
		})
		s := connect(n.config())
		s.works(t, 1)
		n.mu.Lock()
		replays := recorded
		n.mu.Unlock()
		s.works(t, 2) // so the relay has had them all

		for _, data := range replays {
			attacker := link.Route{Link: s.relay.port, Addr: link.AddrPort(loopback(t).LocalAddr())}
			s.relay.do(func(now units.Instant) {
				s.relay.receive(attacker, data, now)
				s.relay.now = now.Add(challengeInterval)
				s.relay.receive(attacker, junk, now)
				s.relay.tick()
			})
		}
		if held := len(s.relay.moving) + len(s.relay.moved); held > 0 {
			t.Errorf("a %s session was taken to be moving %d times", client, held)
		}
		s.works(t, 3)
	}
}

// listen collects what comes to conn, until a marker that it sends itself.
func listen(t *testing.T, conn net.PacketConn) (heard [][]byte) {
	if _, err := conn.WriteTo([]byte("end"), conn.LocalAddr()); err != nil {
		t.Fatal(err)
	}
	for {
		data := make([]byte, link.MaxDatagram)
		n, _, err := conn.ReadFrom(data)
		if err != nil || string(data[:n]) == "end" {
			return heard
		}
		heard = append(heard, data[:n])
	}
}

func TestReplaysFromAForgedAddressDrawNoVideoThere(t *testing.T) {
	var recorded [][]byte
	steal := false
	n := newNAT(t, func(outward bool, data []byte) bool {
		if outward {
			recorded = append(recorded, slices.Clone(data))
		}
		return !steal || isSTUN(data)
	})
	s := connect(t, startRelay(t), n.config())
	s.works(t, 1)
	n.mu.Lock()
	steal = true // the attacker even has a report that the relay has not seen
	n.mu.Unlock()
	s.viewer.send(s.atViewer.id, receiverReport())
	n.mu.Lock()
	replays := recorded
	steal = false
	n.mu.Unlock()

	victim := loopback(t)
	for _, data := range replays {
		victim.WriteTo(data, net.UDPAddrFromAddrPort(s.relay.Addr()))
	}
	await(t, s.relay.received)
	s.works(t, 2)
	for _, data := range listen(t, victim) {
		if !isSTUN(data) {
			t.Errorf("the victim was sent %.12x", data)
		}
	}
	if len(s.relay.moved)+len(s.relay.received) > 0 {
		t.Errorf("replays caused %d moves and %d deliveries", len(s.relay.moved), len(s.relay.received))
	}
}

func TestAnUnprovedAddressGetsLittleMoreThanItSent(t *testing.T) {
	t.Parallel()
	relay, victim := startRelay(t), loopback(t)
	// The attacker holds a token, and forges the victim's address on its first
	// check and its ClientHello.
	const bindingSuccess = "\x01\x01"
	forged, hello := 0, make(chan bool, 1)
	config := newNAT(t, func(outward bool, data []byte) bool {
		if outward && len(hello) == 0 && string(data[:2]) != bindingSuccess {
			victim.WriteTo(data, net.UDPAddrFromAddrPort(relay.Addr()))
			if forged += len(data); isDTLS(data) {
				hello <- true
			}
		}
		return false
	}).config()
	config.Signal = relay.signal
	attacker := start(t, config)
	attacker.dial(session.Request{Role: session.Watch})
	eventually(t, "a check was made", func() bool { return relay.Stats().PacketsIn > 0 })
	attacker.do(func(units.Instant) {
		for _, p := range attacker.peers {
			attacker.choose(p.paths[0])
		}
	})
	eventually(t, "flights were withheld", func() bool { return relay.Stats().Dropped[Unproved] >= 3 })
	attacker.stop()
	if sent := len(slices.Concat(listen(t, victim)...)); sent > amplification*forged {
		t.Errorf("%d forged bytes drew %d", forged, sent)
	}
}

func TestGarbageIsCountedAndHarmsNobody(t *testing.T) {
	n := newNAT(t, nil)
	s := connect(t, startRelay(t), n.config())
	relay, stranger := net.UDPAddrFromAddrPort(s.relay.Addr()), loopback(t)
	fatalAlert := []byte{21, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 99, 0, 2, 2, 40}
	for _, tc := range []struct {
		what string
		from net.PacketConn
		data []byte
		want Drop
	}{
		{"text", stranger, []byte("GET / HTTP/1.1"), Garbage},
		{"a runt", stranger, []byte{0x80}, Garbage},
		{"broken STUN", stranger, make([]byte, 40), BadCheck},
		{"a stranger's RTP", stranger, video(1, 200), Stranger},
		{"a stranger's DTLS", stranger, fatalAlert, Stranger},
		{"unsigned RTP in the viewer's name", n, video(1, 200), Forged},
		{"an unsigned alert in the viewer's name", n, fatalAlert, Forged},
		{"a malformed ChangeCipherSpec in its name", n, []byte{20, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 99, 0, 2, 7, 7}, Forged},
	} {
		before := s.relay.Stats().Dropped[tc.want]
		tc.from.WriteTo(tc.data, relay)
		eventually(t, tc.what+" is counted as "+tc.want.String(), func() bool { return s.relay.Stats().Dropped[tc.want] > before })
	}

	random := rand.NewChaCha8([32]byte{})
	for round := range 20 {
		for i := range 100 {
			data := make([]byte, 1+random.Uint64()%1400)
			random.Read(data)
			[]net.PacketConn{stranger, n}[i%2].WriteTo(data, relay)
		}
		s.works(t, uint16(round))
	}
}

func TestHalfOpenHandshakesAreBoundedInNumberAndTime(t *testing.T) {
	s := connect(t, startRelay(t), Config{})
	request := session.Request{Role: session.Watch}
	offer := jsep.Propose(request).SDP(newParty())
	flood := func() (refusal *session.Refusal) {
		_, _, refusal = s.relay.Accept(context.Background(), request, offer)
		return refusal
	}
	s.relay.do(func(units.Instant) { s.relay.nextSweep = units.Never })
	for range session.MaxHandshakes {
		flood()
	}
	if refusal := flood(); refusal == nil || refusal.Reason != session.Busy {
		t.Errorf("one offer too many got %+v", refusal)
	}
	s.works(t, 1)
	s.relay.do(func(now units.Instant) {
		s.relay.nextSweep = 0
		s.relay.tend(now.Add(handshakeTimeout + time.Second))
	})
	if stats := s.relay.Stats(); stats.Handshaking != 0 || stats.Open != 1 || flood() != nil {
		t.Errorf("after the timeout: %+v", stats)
	}
}

// FuzzReceive sends anything at all from an open session's own address.
func FuzzReceive(f *testing.F) {
	var seeds [][]byte
	n := newNAT(f, func(outward bool, data []byte) bool {
		if outward {
			seeds = append(seeds, slices.Clone(data))
		}
		return true
	})
	s := connect(f, startRelay(f), n.config())
	s.works(f, 1)
	n.mu.Lock()
	for _, seed := range seeds {
		f.Add(seed)
	}
	n.passes = nil
	n.mu.Unlock()
	f.Fuzz(func(t *testing.T, data []byte) {
		err := s.relay.Do(context.Background(), func(now units.Instant) {
			s.relay.receive(link.Route{Link: s.relay.port, Addr: s.atRelay.Remote}, data, now)
			s.relay.receive(link.Route{Link: s.relay.port}, data, now)
		})
		if err != nil || len(s.relay.closed)+len(s.viewer.closed)+len(s.relay.moved) > 0 {
			t.Fatalf("the session was disturbed (%v)", err)
		}
	})
}

func TestAViewerWhoseAddressChangesAgainBeforeAnyVideoSpeaksUp(t *testing.T) {
	n := newNAT(t, nil)
	s := connect(t, startRelay(t), n.config())
	s.works(t, 1)
	n.rebind()
	await(t, s.relay.moved)
	began := time.Now()
	if want, got := n.rebind(), await(t, s.relay.moved); got != want || time.Since(began) > consentInterval/2 {
		t.Errorf("moved to %v after %v, want %v at once", got, time.Since(began), want)
	}
	s.works(t, 2)
}
