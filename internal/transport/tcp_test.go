package transport

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

func TestWithUDPBlockedASessionRunsOverTCP(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, newNAT(t, func(bool, []byte) bool { return false }).config())
	s.works(t, 1)
	s.viewer.stop()
	await(t, relay.closed)
}

func TestASessionWhoseConnectionBreaksWithoutAGoodbyeEndsBeforeItsConsent(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, newNAT(t, func(bool, []byte) bool { return false }).config())
	s.viewer.do(func(units.Instant) { s.viewer.tcpLinkOf(s.atViewer.id).reset() })
	eventually(t, "the session ends", func() bool {
		relay.do(func(now units.Instant) {
			relay.nextSweep = 0
			relay.tend(now.Add(reconnectTimeout + time.Second))
		})
		return len(relay.closed) > 0
	})
	if why := await(t, relay.closed); !strings.Contains(why.Detail, "connection broke") {
		t.Errorf("the relay was told %+v", why)
	}
}

func TestABrokenConnectionIsNotTakenForTheRelaysGoodbye(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, newNAT(t, func(bool, []byte) bool { return false }).config())
	s.viewer.do(func(units.Instant) { s.viewer.tcpLinkOf(s.atViewer.id).reset() })
	if why := await(t, s.viewer.closed); why.Reason == session.Ended {
		t.Errorf("the viewer was told %+v, and would not wait for the lease to end", why)
	}
}

func TestWhatTCPCannotTakeInTimeIsDropped(t *testing.T) {
	near, far := net.Pipe() // takes nothing until it is read
	defer far.Close()
	var count counters
	l := newTCPLink(near, &count)
	defer l.close()
	send := func(sequence int) { l.write([]train{{datagrams: [][]byte{video(uint16(sequence), 100)}}}, units.Never) }
	read := func() int {
		frame := make([]byte, 2+100)
		if _, err := io.ReadFull(far, frame); err != nil {
			t.Fatal(err)
		}
		return int(binary.BigEndian.Uint16(frame[2+2:]))
	}

	const burst = 2 * maxTCPQueue
	for sequence := range burst {
		send(sequence) // never waits
	}
	blockedUntil := Now().Add(maxTCPWait + time.Millisecond)
	eventually(t, "they have grown old", func() bool { return Now() > blockedUntil })
	go func() {
		for tick := time.Tick(time.Millisecond); count.packetsOut.Load() < 2; <-tick {
			send(burst)
		}
	}()
	read() // the one that was being written
	if next := read(); next < burst {
		t.Errorf("datagram %d was sent, though it had waited for over %v", next, maxTCPWait)
	}
	if dropped := count.dropped[Overflow].Load() + count.dropped[Stale].Load(); dropped < burst-1 {
		t.Errorf("%d drops were counted, want %d", dropped, burst-1)
	}
}

func TestTCPConnectionsThatClaimNoSessionAreClosed(t *testing.T) {
	t.Parallel()
	relay := start(t, Config{Listen: "127.0.0.1:0", TCP: true})
	s := connect(t, relay, Config{})
	var conns []net.Conn
	for _, says := range []string{"", "\x00", "\xff\xffGET", "\x00\x08 garbage"} {
		conn := testkit.Must(net.Dial("tcp", relay.Addr().String()))
		defer conn.Close()
		conn.Write([]byte(says))
		conn.SetReadDeadline(time.Now().Add(patience))
		conns = append(conns, conn)
	}
	for i, conn := range conns {
		if n, err := conn.Read(make([]byte, 1)); n > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("connection %d: read %d bytes, %v", i, n, err)
		}
	}
	s.works(t, 1)
}

func TestTheEndOfALeaseBreaksOnlyAConnectionThatStillHoldsVideo(t *testing.T) {
	for _, read := range []bool{true, false} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer far.Close()
		var count counters
		l := newTCPLink(testkit.Must(listener.Accept()), &count)
		defer l.reset()
		send := func(datagram []byte) { l.write([]train{{datagrams: [][]byte{datagram}}}, units.Never) }
		l.expiry.set(grant{ends: Now().Add(time.Hour), length: time.Hour})
		eventually(t, "the far end's window is full", func() bool {
			for range 100 {
				send(video(1, 1200))
			}
			return unacknowledged(l.conn) > 100<<10 // more than is ever in flight on loopback
		})
		if read {
			go io.Copy(io.Discard, far)
			eventually(t, "all has arrived", func() bool { return l.waiting.Load() == 0 && unacknowledged(l.conn) == 0 })
		}

		l.expiry.set(grant{ends: Now(), length: time.Hour})
		l.expiry.enforce()
		if broken := count.expiredConnections.Load() > 0; broken == read {
			t.Errorf("all was delivered = %v, and the connection was reset = %v", read, broken)
		}
		if l.expiry.admit(video(2, 100)) {
			t.Error("video may be written after its lease")
		}
	}
}
