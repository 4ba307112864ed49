package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/internal/units"
)

// plainLink returns a plain player's link, whose video is due in an hour, and its far end.
func plainLink(t *testing.T) (*tcpLink, net.Conn) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	l := newTCPLink(testkit.Must(listener.Accept()), new(counters))
	t.Cleanup(func() { l.reset(); far.Close() })
	if !tellsWindow(l.conn) {
		t.Skip("this kernel does not tell its window")
	}
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	l.expiry.date(0, Now().Add(time.Hour))
	l.expiry.sluiceOn(l.writer)
	return l, far
}

// cutOff loses all that is sent to far, until heal is called.
func cutOff(t *testing.T, far net.Conn) (heal func()) {
	withSocket(far, func(fd int) {
		if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}); err != nil {
			t.Skipf("this system allows no filter: %v", err)
		}
	})
	return func() {
		withSocket(far, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
		_ = far.SetReadDeadline(time.Now().Add(patience))
	}
}

// sendOne writes one packet, which is due so much later, and returns when that is.
func sendOne(t *testing.T, l *tcpLink, life time.Duration) (due units.Instant) {
	before := l.writer.written.Load()
	eventually(t, "a packet is written", func() bool {
		l.expiry.mu.Lock()
		due = Now().Add(life)
		l.expiry.date(0, due)
		l.expiry.mu.Unlock()
		l.write([]train{{datagrams: [][]byte{frameAt(0)}}}, units.Never)
		eventually(t, "it has had its turn", func() bool { return l.waiting.Load() == 0 })
		return l.writer.written.Load() > before
	})
	return due
}

func nextIsWhole(far net.Conn) bool {
	packet := make([]byte, framing+len(frameAt(0)))
	testkit.Must(io.ReadFull(far, packet))
	in := lengthPrefix{in: bufio.NewReader(bytes.NewReader(packet))}
	return bytes.Equal(testkit.Must(in.read(make([]byte, maxDatagram))), frameAt(0))
}

func TestWhatTCPSendsAPlainPlayerAgainIsWholeOnlyWhileItIsFresh(t *testing.T) {
	l, far := plainLink(t)
	x, heal := &l.expiry, cutOff(t, far)
	sendOne(t, l, time.Hour)
	due := sendOne(t, l, 50*time.Millisecond)
	sendOne(t, l, time.Hour)
	eventually(t, "the second is due, and its timer has fired", func() bool {
		x.mu.Lock()
		defer x.mu.Unlock()
		return Now() > due && (x.freshnessAt == 0 || x.freshnessAt > due)
	})
	heal()
	for i, fresh := range []bool{true, false, true} {
		if whole := nextIsWhole(far); whole != fresh {
			t.Errorf("packet %d is fresh = %v, and whole = %v", i, fresh, whole)
		}
	}
}

// A reader on this machine is given the very pages, and may come to them long after it has acknowledged them.
func TestLentPagesAreFreedAndStayWhole(t *testing.T) {
	l, far := plainLink(t)
	x, packet := &l.expiry, append(binary.BigEndian.AppendUint16(nil, uint16(len(frameAt(0)))), frameAt(0)...)
	_ = far.SetReadDeadline(time.Now().Add(patience))
	const unread = 30
	for i := range 2000 {
		if testkit.Must(l.writer.Write(packet)); i >= unread && !nextIsWhole(far) {
			t.Fatalf("packet %d has changed", i-unread)
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	var file unix.Stat_t
	if err := unix.Fstat(int(x.loan.pages.Fd()), &file); err != nil || x.loan.freed < x.handed()/2 || 512*file.Blocks > 2<<20 {
		t.Errorf("of %d bytes, %d are still held: %v", x.handed(), 512*file.Blocks, err)
	}
}

func TestAPausedRelaysKernelSendsAPlainPlayerNothingAgainLate(t *testing.T) {
	if testkit.KnownBug(t, "came whole after it was due") {
		return
	}
	l, far := plainLink(t)
	x, heal := &l.expiry, cutOff(t, far)
	sendOne(t, l, time.Hour)
	x.mu.Lock() // the pause
	defer x.mu.Unlock()
	x.loan.packets[0].due = Now() // the hour is up
	if heal(); nextIsWhole(far) {
		t.Error("a packet came whole after it was due")
	}
}
