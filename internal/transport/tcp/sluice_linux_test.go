package tcp

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// dammed returns a link whose far end has read nothing, so that video waits for the window. It is due in an hour.
func dammed(t *testing.T) (*Link, net.Conn) {
	l, far := plainLink(t)
	x := &l.expiry
	linktest.Eventually(t, "the far end's window is full", func() bool {
		if l.waiting.Load() > 0 {
			return false
		}
		x.mu.Lock()
		defer x.mu.Unlock()
		if len(x.sluice.held) > int(session.MaxUnsent)/2 && infoOf(l.conn).Snd_wnd == 0 {
			return true
		}
		for range 20 {
			l.Write([]link.Train{{Datagrams: [][]byte{linktest.FrameAt(0)}}}, units.Never)
		}
		return false
	})
	_ = far.SetReadDeadline(time.Now().Add(linktest.Patience))
	return l, far
}

// pause keeps the link from doing anything while the far end reads all that the kernel has. It returns that, once the hour is up.
func pause(t *testing.T, l *Link, far net.Conn, meanwhile func(*expiry)) []byte {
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
		x.sluice.packets[i].due = link.Now()
	}
}

func TestAPausedRelayLeavesItsKernelNoVideoToSendLate(t *testing.T) {
	for what, meanwhile := range map[string]func(*expiry){
		"its frames were due": hourIsUp,
		"its lease ended": func(x *expiry) {
			x.lease.Ends = link.Now()
			x.release() // ahead of the lease's timer
			x.timer.Reset(0)
		},
	} {
		l, far := dammed(t)
		l.expiry.set(Lease{Ends: link.Now().Add(time.Hour), Length: time.Hour})
		pause(t, l, far, meanwhile)
		if n, err := io.Copy(io.Discard, far); n > 0 || err == nil || l.count.ExpiredConnections.Load() == 0 {
			t.Errorf("%d bytes came after %s, and then: %v", n, what, err)
		}
	}
}

func TestAPlainPlayerLosesLateVideoAndKeepsItsConnection(t *testing.T) {
	l, far := dammed(t)
	early := pause(t, l, far, hourIsUp)
	in, buffer := lengthPrefix{in: bufio.NewReader(io.MultiReader(bytes.NewReader(early), far))}, make([]byte, link.MaxDatagram)
	for read := int64(0); read < l.writer.written.Load(); {
		packet := testkit.Must(in.read(buffer))
		read += int64(framing + len(packet))
		if whole, late := bytes.Equal(packet, linktest.FrameAt(0)), read > int64(len(early)); whole == late {
			t.Fatalf("the packet that ends at %d is late = %v, and whole = %v", read, late, whole)
		}
	}
	linktest.Eventually(t, "fresh video is written", func() bool {
		before := l.writer.written.Load()
		l.Write([]link.Train{{Datagrams: [][]byte{linktest.FrameAt(1)}}}, units.Never)
		linktest.Eventually(t, "it has had its turn", func() bool { return l.waiting.Load() == 0 })
		return l.writer.written.Load() > before
	})
	if packet, err := in.read(buffer); !bytes.Equal(packet, linktest.FrameAt(1)) {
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

func TestWhatWaitsInTheSluiceIsABacklog(t *testing.T) {
	l, _ := dammed(t)
	linktest.Eventually(t, "it counts", func() bool { return backlog(l.conn, 1<<30) > backlog(l.conn, 0) })
}

// A plain player that never reads keeps its connection, and there may be hundreds.
func TestAWindowThatStaysShutIsSeldomLookedAt(t *testing.T) {
	looks := 0
	for shut := time.Duration(0); shut < time.Minute; looks++ {
		wait := nextLook(shut)
		if wait > max(shut/20, time.Millisecond) {
			t.Fatalf("a window that opens after %v goes unused for %v", shut, wait)
		}
		shut += wait
	}
	if looks > 1000 {
		t.Errorf("it is looked at %d times in a minute", looks)
	}
}

// The kernel also keeps bytes back while its own interface has a queue, and does not say beforehand that it will.
func TestWhatTheKernelKeepsBackCostsAPlainPlayerNoConnection(t *testing.T) {
	l, far := dammed(t)
	x := &l.expiry
	x.mu.Lock()
	hourIsUp(x)
	x.handOver(len(x.sluice.held))
	x.watchFreshness()
	left, all := x.acknowledged(), x.written.Load()
	x.mu.Unlock()
	if l.count.ExpiredConnections.Load() > 0 {
		t.Fatal("its connection was reset")
	}
	for size, end := int64(framing+len(linktest.FrameAt(0))), int64(0); end < all; {
		if end += size; nextIsWhole(far) && end > left {
			t.Fatalf("the packet that ends at %d left late, and whole", end)
		}
	}
}

// macOS takes copies, and so does Linux before 5.4, which has no sluice.
func TestAKernelThatTakesCopiesCostsAPlainPlayerNoConnection(t *testing.T) {
	if testkit.KnownBug(t, "was reset") {
		return
	}
	l, _ := dammed(t)
	x := &l.expiry
	x.mu.Lock()
	defer x.mu.Unlock()
	x.loan.end()
	x.handOver(len(x.sluice.held))
	x.perishables.Wrote(x.handed(), link.Now()) // the hour is up
	if x.watchFreshness(); l.count.ExpiredConnections.Load() > 0 {
		t.Error("its connection was reset")
	}
}
