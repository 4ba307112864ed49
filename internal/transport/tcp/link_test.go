package tcp

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// nobody is a Receiver that claims no connection.
type nobody struct{}

func (nobody) Arrive(link.Route, []byte) {}
func (nobody) Sync()                     {}
func (nobody) Broke(link.Route)          {}

func TestWhatTCPCannotTakeInTimeIsDropped(t *testing.T) {
	near, far := net.Pipe() // takes nothing until it is read
	defer far.Close()
	var count link.Counters
	l := NewICE(near, &count)
	defer l.Close()
	send := func(sequence int) {
		l.Write([]link.Train{{Datagrams: [][]byte{linktest.Video(uint16(sequence), 100)}}}, units.Never)
	}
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
	blockedUntil := link.Now().Add(maxTCPWait + time.Millisecond)
	linktest.Eventually(t, "they have grown old", func() bool { return link.Now() > blockedUntil })
	go func() {
		for tick := time.Tick(time.Millisecond); count.PacketsOut.Load() < 2; <-tick {
			send(burst)
		}
	}()
	read() // the one that was being written
	if next := read(); next < burst {
		t.Errorf("datagram %d was sent, though it had waited for over %v", next, maxTCPWait)
	}
	if dropped := count.Dropped[link.Overflow].Load() + count.Dropped[link.Stale].Load(); dropped < burst-1 {
		t.Errorf("%d drops were counted, want %d", dropped, burst-1)
	}
}

func TestTheEndOfALeaseBreaksOnlyAConnectionThatStillHoldsVideo(t *testing.T) {
	for _, read := range []bool{true, false} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer far.Close()
		var count link.Counters
		l := NewICE(testkit.Must(listener.Accept()), &count)
		defer l.Reset()
		send := func(datagram []byte) { l.Write([]link.Train{{Datagrams: [][]byte{datagram}}}, units.Never) }
		l.expiry.set(Lease{Ends: link.Now().Add(time.Hour), Length: time.Hour})
		linktest.Eventually(t, "the far end's window is full", func() bool {
			for range 100 {
				send(linktest.Video(1, 1200))
			}
			return unacknowledged(l.conn) > 100<<10 // more than is ever in flight on loopback
		})
		if read {
			go io.Copy(io.Discard, far)
			linktest.Eventually(t, "all has arrived", func() bool { return l.waiting.Load() == 0 && unacknowledged(l.conn) == 0 })
		}

		l.expiry.set(Lease{Ends: link.Now(), Length: time.Hour})
		l.expiry.enforce()
		if broken := count.ExpiredConnections.Load() > 0; broken == read {
			t.Errorf("all was delivered = %v, and the connection was reset = %v", read, broken)
		}
		if l.expiry.admit(linktest.Video(2, 100)) {
			t.Error("video may be written after its lease")
		}
	}
}
