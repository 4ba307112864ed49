package tcp

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// plainLink returns a plain player's link, whose video is due in an hour, and its far end.
func plainLink(t *testing.T) (*Link, net.Conn) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	l := NewICE(testkit.Must(listener.Accept()), new(link.Counters))
	t.Cleanup(func() { l.Reset(); far.Close() })
	if !tellsWindow(l.conn) {
		t.Skip("this kernel does not tell its window")
	}
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	l.expiry.date(0, link.Now().Add(time.Hour))
	l.expiry.sluiceOn(l.writer)
	return l, far
}

// cutOff loses all that is sent to far, until heal is called.
func cutOff(t *testing.T, far net.Conn) (heal func()) {
	return filter(t, far, unix.SockFilter{Code: unix.BPF_RET})
}

func filter(t *testing.T, far net.Conn, program ...unix.SockFilter) (heal func()) {
	withSocket(far, func(fd int) {
		if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]}); err != nil {
			t.Skipf("this system allows no filter: %v", err)
		}
	})
	return func() {
		withSocket(far, func(fd int) { _ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
		_ = far.SetReadDeadline(time.Now().Add(linktest.Patience))
	}
}

// sendOne writes one packet, which is due so much later, and returns when that is.
func sendOne(t *testing.T, l *Link, life time.Duration) (due units.Instant) {
	before := l.writer.written.Load()
	linktest.Eventually(t, "a packet is written", func() bool {
		l.expiry.mu.Lock()
		due = link.Now().Add(life)
		l.expiry.date(0, due)
		l.expiry.mu.Unlock()
		l.Write([]link.Train{{Datagrams: [][]byte{linktest.FrameAt(0)}}}, units.Never)
		linktest.Eventually(t, "it has had its turn", func() bool { return l.waiting.Load() == 0 })
		return l.writer.written.Load() > before
	})
	return due
}

func nextIsWhole(far net.Conn) bool {
	packet := make([]byte, framing+len(linktest.FrameAt(0)))
	testkit.Must(io.ReadFull(far, packet))
	in := lengthPrefix{in: bufio.NewReader(bytes.NewReader(packet))}
	return bytes.Equal(testkit.Must(in.read(make([]byte, link.MaxDatagram))), linktest.FrameAt(0))
}

func TestWhatTCPSendsAPlainPlayerAgainIsWholeOnlyWhileItIsFresh(t *testing.T) {
	l, far := plainLink(t)
	x, heal := &l.expiry, cutOff(t, far)
	sendOne(t, l, time.Hour)
	due := sendOne(t, l, 50*time.Millisecond)
	sendOne(t, l, time.Hour)
	linktest.Eventually(t, "the second is due, and its timer has fired", func() bool {
		x.mu.Lock()
		defer x.mu.Unlock()
		return link.Now() > due && (x.freshnessAt == 0 || x.freshnessAt > due)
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
	x, packet := &l.expiry, append(binary.BigEndian.AppendUint16(nil, uint16(len(linktest.FrameAt(0)))), linktest.FrameAt(0)...)
	_ = far.SetReadDeadline(time.Now().Add(linktest.Patience))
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

// lendFrom has the link lend from another file.
func lendFrom(l *Link, pages *os.File) {
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	l.expiry.loan.end()
	l.expiry.loan.pages = pages
}

// staysWhole writes so many packets, which far reads long after it has acknowledged them.
func staysWhole(t *testing.T, l *Link, far net.Conn, packets int) {
	const unread = 30
	packet := append(binary.BigEndian.AppendUint16(nil, uint16(len(linktest.FrameAt(0)))), linktest.FrameAt(0)...)
	_ = far.SetReadDeadline(time.Now().Add(linktest.Patience))
	for i, read := 0, make([]byte, len(packet)); i < packets; i++ {
		if _, err := l.writer.Write(packet); err != nil {
			t.Fatalf("packet %d cannot be written: %v", i, err)
		}
		if i < unread {
			continue
		}
		if _, err := io.ReadFull(far, read); !bytes.Equal(read, packet) {
			t.Fatalf("packet %d has changed: %v", i-unread, err)
		}
	}
}

// A host may give every file in memory huge pages, and to free part of one is to fill that part with zeros.
func TestHugePagesAreFreedAndStayWhole(t *testing.T) {
	system, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		t.Skipf("no file system can be made here: %v", err)
	}
	defer unix.Close(system)
	err = errors.Join(unix.FsconfigSetString(system, "huge", "always"), unix.FsconfigCreate(system))
	root, refused := unix.Fsmount(system, unix.FSMOUNT_CLOEXEC, 0) // which nobody else can see
	defer unix.Close(root)
	if err != nil || refused != nil {
		t.Skipf("this system has no huge pages: %v", errors.Join(err, refused))
	}
	pages := testkit.Must(unix.Openat(root, "video", unix.O_CREAT|unix.O_RDWR|unix.O_CLOEXEC, 0o600))
	l, far := plainLink(t)
	lendFrom(l, os.NewFile(uintptr(pages), "video"))
	staysWhole(t, l, far, 7<<20/len(linktest.FrameAt(0)))
	var file unix.Stat_t
	if err := unix.Fstat(pages, &file); err != nil || 512*file.Blocks > 2*max(int64(file.Blksize), 1<<20) {
		t.Errorf("%d bytes are still held: %v", 512*file.Blocks, err)
	}
}

// A sandbox may refuse any of the calls, and a limit on the size of files is reached in time.
func TestAPlainPlayerIsGivenCopiesIfItsPagesFail(t *testing.T) {
	for what, flag := range map[string]int{"cannot be written": os.O_RDONLY, "cannot be sent": os.O_WRONLY} {
		t.Run(what, func(t *testing.T) {
			l, far := plainLink(t)
			lendFrom(l, testkit.Must(os.OpenFile(filepath.Join(t.TempDir(), "video"), os.O_CREATE|flag, 0o600)))
			staysWhole(t, l, far, 100)
			sendOne(t, l, time.Hour)
			x := &l.expiry
			x.mu.Lock()
			defer x.mu.Unlock()
			if len(x.loan.packets) > 0 {
				t.Error("a copy is taken for a loan, and so would leave however late")
			}
		})
	}
}

func TestEachLentPacketIsSpoiltInItsTurn(t *testing.T) {
	l, far := plainLink(t)
	cutOff(t, far)
	sendOne(t, l, 50*time.Millisecond)
	sendOne(t, l, 100*time.Millisecond)
	linktest.Eventually(t, "both have been seen to", func() bool {
		l.expiry.mu.Lock()
		defer l.expiry.mu.Unlock()
		return len(l.expiry.loan.packets) == 0
	})
}

// A page that has been freed can no longer be spoilt, and nor can any once the connection is left to the kernel.
func TestALoanLastsWhileItsVideoMayBeSentAndNoLonger(t *testing.T) {
	l, far := plainLink(t)
	x := &l.expiry
	cutOff(t, far)
	sendOne(t, l, time.Hour)
	if x.closeUnlessHolding() <= 0 {
		t.Fatal("a close leaves the kernel video to send however late")
	}
	for range 4 * freeEvery / 1000 {
		_, _ = l.writer.Write(make([]byte, 1000)) // a kernel with small buffers takes fewer
		x.mu.Lock()
		x.handOver(len(x.sluice.held))
		x.mu.Unlock()
	}
	x.mu.Lock()
	pages, freed := x.loan.pages, x.loan.freed
	x.mu.Unlock()
	if freed > 0 {
		t.Error("pages were freed that are not acknowledged")
	}
	l.Reset()
	linktest.Eventually(t, "its file is closed", func() bool {
		_, err := pages.Stat()
		return errors.Is(err, os.ErrClosed)
	})
}
