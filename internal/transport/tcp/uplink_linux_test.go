package tcp

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// stalledUplink returns a publisher's link that is cut, and has been given more video than can leave. That has gone stale since.
func stalledUplink(t *testing.T) (l *Link, far net.Conn, heal func()) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	l = NewICE(testkit.Must(net.Dial("tcp", listener.Addr().String())), new(link.Counters))
	far = testkit.Must(listener.Accept())
	t.Cleanup(func() { l.Reset(); far.Close() })
	_ = far.SetReadDeadline(time.Now().Add(linktest.Patience))
	heal = cutOff(t, far)
	linktest.Eventually(t, "the window is full", func() bool {
		l.DropLate(0, link.Now().Add(50*time.Millisecond))
		for range 40 {
			l.Write([]link.Train{{Datagrams: [][]byte{linktest.FrameAt(0)}}}, units.Never)
		}
		linktest.Eventually(t, "nothing waits", func() bool { return l.waiting.Load() == 0 })
		return unsent(l.conn) > uplinkUnsent
	})
	return l, far, heal
}

func TestAPublishersLateVideoIsDroppedAndItsConnectionKept(t *testing.T) {
	l, far, heal := stalledUplink(t)
	if held := unsent(l.conn); held > uplinkUnsent+link.MaxDatagram {
		t.Errorf("the kernel holds %d bytes, which it would send however late", held)
	}
	written := l.writer.written.Load()
	heal()
	const fresh = media.Timestamp(90_000 * 3600)
	linktest.Eventually(t, "the kernel has room again", func() bool { return unsent(l.conn) == 0 })
	linktest.Eventually(t, "a fresh frame is written", func() bool {
		if l.waiting.Load() == 0 && l.writer.written.Load() == written {
			l.Write([]link.Train{{Datagrams: [][]byte{linktest.FrameAt(0), linktest.FrameAt(fresh)}}}, units.Never)
		}
		return l.writer.written.Load() > written
	})
	in, buffer := lengthPrefix{in: bufio.NewReader(far)}, make([]byte, link.MaxDatagram)
	for written > 0 {
		written -= int64(framing + len(testkit.Must(in.read(buffer))))
	}
	if stamp := media.Timestamp(binary.BigEndian.Uint32(testkit.Must(in.read(buffer))[4:])); stamp != fresh {
		t.Errorf("a frame of %d followed the stall", stamp)
	}
}

func TestAConnectionThatAPublisherLeavesInACutIsReset(t *testing.T) {
	l, _, _ := stalledUplink(t)
	socket := testkit.Must(l.conn.(*net.TCPConn).File())
	defer socket.Close()
	l.Close()
	linktest.Eventually(t, "it is closed", func() bool { return l.conn.SetReadDeadline(time.Time{}) != nil })
	if linger := testkit.Must(unix.GetsockoptLinger(int(socket.Fd()), unix.SOL_SOCKET, unix.SO_LINGER)); *linger != (unix.Linger{Onoff: 1}) {
		t.Error("its kernel would deliver the video when the cut heals")
	}
}

// script is a WebSocket's framer that reads its connection in pieces, of which only some make a datagram.
type script struct {
	framer
	conn            *countedConn
	wasted, carried int // bytes, for each datagram
	left            int
}

func (s *script) read(buffer []byte) ([]byte, error) {
	if s.left--; s.left < 0 {
		return nil, io.EOF
	}
	_, err := io.CopyN(io.Discard, s.conn, int64(s.wasted+s.carried))
	return buffer[:s.carried], err
}

type zeros struct{ net.Conn }

func (zeros) Read(b []byte) (int, error) { return len(b), nil }

type sink struct{ Receiver }

func (sink) Arrive(link.Route, []byte) {}

func TestOnlyBytesThatMakeNoDatagramCountAgainstAPublishersWebSocket(t *testing.T) {
	const perSecond, datagrams = 100_000, 1000
	for wasted, want := range map[int]time.Duration{30: 0, 1000 + messageOverhead: 9 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			conn := &countedConn{Conn: zeros{}}
			conn.pace.Store(rate.NewLimiter(perSecond, perSecond))
			l := newFramedLink(conn, &script{conn: conn, wasted: wasted, carried: 1200, left: datagrams}, new(link.Counters))
			l.ExemptDatagrams()
			l.claimed.Store(true)
			began := time.Now()
			l.readAll(sink{}, link.Route{})
			if took := time.Since(began); (took - want).Abs() > time.Second/10 {
				t.Errorf("with %d bytes beside each datagram, reading took %v, want %v", wasted, took, want)
			}
		})
	}
}
