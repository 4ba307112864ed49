package transport

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func frameAt(stamp media.Timestamp) []byte {
	packet := video(1, 1200)
	binary.BigEndian.PutUint32(packet[4:], uint32(stamp))
	return packet
}

func TestVideoThatIsDueBeforeItHasLeftBreaksTheConnection(t *testing.T) {
	for _, read := range []bool{true, false} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer far.Close()
		var count counters
		l := newTCPLink(testkit.Must(listener.Accept()), &count)
		defer l.reset()
		x := &l.expiry
		x.perishables.Date(0, Now().Add(time.Hour))
		eventually(t, "the far end's window is full", func() bool {
			for range 100 {
				l.write([]train{{datagrams: [][]byte{frameAt(0)}}}, units.Never)
			}
			return unsent(l.conn) > 100<<10
		})
		if read {
			go io.Copy(io.Discard, far)
			eventually(t, "all has arrived", func() bool { return l.waiting.Load() == 0 && unacknowledged(l.conn) == 0 })
		}

		x.mu.Lock()
		x.perishables.Date(0, Now()) // the hour is up
		x.perishables.Wrote(x.videoEnd, Now())
		x.checkFreshnessBy(Now())
		x.mu.Unlock()
		eventually(t, "the timer has fired", func() bool {
			x.mu.Lock()
			defer x.mu.Unlock()
			return x.freshnessAt == 0
		})
		if broken := count.expiredConnections.Load() > 0; broken == read {
			t.Errorf("all had left = %v, and the connection was reset = %v", read, broken)
		}
		if x.admit(frameAt(0)) {
			t.Error("a frame may be written after it is due")
		}
	}
}

// A plain player has no lease, whose end would take its video back.
func TestVideoWithNoLeaseIsNotLeftToTheKernelWhenItsConnectionEnds(t *testing.T) {
	for how, end := range map[string]func(*tcpLink){
		"closed":            func(l *tcpLink) { l.expiry.close() },
		"its process ended": func(l *tcpLink) { l.conn.Close() },
	} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer far.Close()
		l := newTCPLink(testkit.Must(listener.Accept()), new(counters))
		defer l.reset()
		x := &l.expiry
		x.mu.Lock()
		x.date(0, Now().Add(time.Hour))
		x.mu.Unlock()
		eventually(t, "the far end's window is full", func() bool {
			for range 100 {
				l.write([]train{{datagrams: [][]byte{frameAt(0)}}}, units.Never)
			}
			return unsent(l.conn) > 100<<10
		})
		x.mu.Lock()
		x.perishables.Wrote(x.videoEnd, Now()) // the hour is up
		x.mu.Unlock()
		end(l)
		if _, err := io.Copy(io.Discard, far); err == nil {
			t.Errorf("%s: the kernel delivered video that was past its deadline", how)
		}
	}
}

func TestOnlyVideoPerishes(t *testing.T) {
	var p Perishables
	var tunnel audioTunnel
	due := units.Instant(time.Hour)
	p.Date(9000, due)
	padding := frameAt(9000)
	padding[0] |= 0x20
	for _, tc := range []struct {
		what   string
		packet []byte
		due    units.Instant
	}{
		{"the frame before", frameAt(0), due.Add(-100 * time.Millisecond)},
		{"padding", padding, units.Never},
		{"video in a tunnel", tunnel.wrap(nil, 111, frameAt(9000)), due},
		{"padding in a tunnel", tunnel.wrap(nil, 111, padding), units.Never},
	} {
		if got := p.DueOf(tc.packet); got != tc.due {
			t.Errorf("%s is due at %v, want %v", tc.what, got, tc.due)
		}
	}
}

// It waits in a proxy, which has acknowledged it.
func TestVideoThatWaitsUnseenIsTakenBackWhenItIsDue(t *testing.T) {
	if testkit.KnownBug(t, "can still be delivered") {
		return
	}
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := testkit.Must(net.Dial("tcp", listener.Addr().String())) // which passes nothing on
	defer far.Close()
	var count counters
	l := newTCPLink(testkit.Must(listener.Accept()), &count)
	defer l.reset()
	l.write([]train{{datagrams: [][]byte{frameAt(0)}}}, units.Never)
	eventually(t, "all is written", func() bool { return l.waiting.Load() == 0 })

	x := &l.expiry
	x.mu.Lock()
	defer x.mu.Unlock()
	x.perishables.Wrote(x.videoEnd, Now())
	if x.watchFreshness(); count.expiredConnections.Load() == 0 {
		t.Error("video that is past its deadline can still be delivered")
	}
}
