package transport

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/testkit"
	"github.com/steadycast/steadycast/internal/units"
)

// dammed returns a link whose far end has read nothing, so that video waits for the window. It is due in an hour.
func dammed(t *testing.T) (*tcpLink, net.Conn) {
	listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
	l := newTCPLink(testkit.Must(listener.Accept()), new(counters))
	t.Cleanup(func() { l.reset(); far.Close() })
	if !tellsWindow(l.conn) {
		t.Skip("this kernel does not tell its window")
	}
	x := &l.expiry
	x.mu.Lock()
	x.date(0, Now().Add(time.Hour))
	x.sluiceOn(l.writer)
	x.mu.Unlock()
	eventually(t, "the far end's window is full", func() bool {
		if l.waiting.Load() > 0 {
			return false
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		if len(x.sluice.held) > int(session.MaxUnsent)/2 && infoOf(l.conn).Snd_wnd == 0 {
			return true
		}
		for range 20 {
			l.write([]train{{datagrams: [][]byte{frameAt(0)}}}, units.Never)
		}
		return false
	})
	_ = far.SetReadDeadline(time.Now().Add(patience))
	return l, far
}

// pause keeps the link from doing anything while the far end reads all that the kernel has. It returns that, once the hour is up.
func pause(t *testing.T, l *tcpLink, far net.Conn, meanwhile func(*expiry)) []byte {
	x := &l.expiry
	x.mu.Lock()
	defer x.mu.Unlock()
	if n := unsent(l.conn); n > 0 {
		t.Errorf("the kernel holds %d bytes, which it would send however late", n)
	}
	arrived := make([]byte, x.handed())
	testkit.Must(io.ReadFull(far, arrived))
	meanwhile(x)
	return arrived
}

func hourIsUp(x *expiry) {
	for i := range x.sluice.packets {
		x.sluice.packets[i].due = Now()
	}
}

func TestAPausedRelayLeavesItsKernelNoVideoToSendLate(t *testing.T) {
	for what, meanwhile := range map[string]func(*expiry){
		"its frames were due": hourIsUp,
		"its lease ended": func(x *expiry) {
			x.lease.ends = Now()
			x.release() // ahead of the lease's timer
			x.timer.Reset(0)
		},
	} {
		l, far := dammed(t)
		l.expiry.set(grant{ends: Now().Add(time.Hour), length: time.Hour})
		pause(t, l, far, meanwhile)
		if n, err := io.Copy(io.Discard, far); n > 0 || err == nil || l.count.expiredConnections.Load() == 0 {
			t.Errorf("%d bytes came after %s, and then: %v", n, what, err)
		}
	}
}

func TestAPlainPlayerLosesLateVideoAndKeepsItsConnection(t *testing.T) {
	l, far := dammed(t)
	early := pause(t, l, far, hourIsUp)
	in, buffer := lengthPrefix{in: bufio.NewReader(io.MultiReader(bytes.NewReader(early), far))}, make([]byte, maxDatagram)
	for read := int64(0); read < l.writer.written.Load(); {
		packet := testkit.Must(in.read(buffer))
		read += int64(framing + len(packet))
		if whole, late := bytes.Equal(packet, frameAt(0)), read > int64(len(early)); whole == late {
			t.Fatalf("the packet that ends at %d is late = %v, and whole = %v", read, late, whole)
		}
	}
	eventually(t, "fresh video is written", func() bool {
		before := l.writer.written.Load()
		l.write([]train{{datagrams: [][]byte{frameAt(1)}}}, units.Never)
		eventually(t, "it has had its turn", func() bool { return l.waiting.Load() == 0 })
		return l.writer.written.Load() > before
	})
	if packet, err := in.read(buffer); !bytes.Equal(packet, frameAt(1)) {
		t.Errorf("fresh video does not follow: %v", err)
	}
}

// A WebSocket answers each ping, and not by the link's queue.
func TestTheSluiceIsBoundedWhoeverWrites(t *testing.T) {
	l, _ := dammed(t)
	for range 2 * session.MaxUnsent / 100 {
		if _, err := l.writer.Write(make([]byte, 100)); err != nil {
			return
		}
	}
	t.Error("it takes all that it is given")
}

// The kernel also keeps bytes back while its own interface has a queue, and does not say beforehand that it will.
func TestWhatTheKernelKeepsBackCostsAPlainPlayerNoConnection(t *testing.T) {
	if testkit.KnownBug(t, "was reset") {
		return
	}
	l, _ := dammed(t)
	x := &l.expiry
	x.mu.Lock()
	defer x.mu.Unlock()
	x.handOver(len(x.sluice.held))
	x.perishables.Wrote(x.handed(), Now()) // the hour is up
	if x.watchFreshness(); l.count.expiredConnections.Load() > 0 {
		t.Error("its connection was reset")
	}
}
