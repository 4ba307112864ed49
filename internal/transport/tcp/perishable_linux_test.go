package tcp

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

func TestVideoThatIsDueBeforeItHasLeftBreaksTheConnection(t *testing.T) {
	for _, read := range []bool{true, false} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer far.Close()
		var count link.Counters
		l := NewICE(testkit.Must(listener.Accept()), &count)
		defer l.Reset()
		x := &l.expiry
		x.perishables.Date(0, link.Now().Add(time.Hour))
		linktest.Eventually(t, "the far end's window is full", func() bool {
			for range 100 {
				l.Write([]link.Train{{Datagrams: [][]byte{linktest.FrameAt(0)}}}, units.Never)
			}
			return unsent(l.conn) > 100<<10
		})
		if read {
			go io.Copy(io.Discard, far)
			linktest.Eventually(t, "all has arrived", func() bool { return l.waiting.Load() == 0 && unacknowledged(l.conn) == 0 })
		}

		x.mu.Lock()
		x.perishables.Date(0, link.Now()) // the hour is up
		x.perishables.Wrote(x.videoEnd, link.Now())
		x.checkFreshnessBy(link.Now())
		x.mu.Unlock()
		linktest.Eventually(t, "the timer has fired", func() bool {
			x.mu.Lock()
			defer x.mu.Unlock()
			return x.freshnessAt == 0
		})
		if broken := count.ExpiredConnections.Load() > 0; broken == read {
			t.Errorf("all had left = %v, and the connection was reset = %v", read, broken)
		}
		if x.admit(linktest.FrameAt(0)) {
			t.Error("a frame may be written after it is due")
		}
	}
}

// A plain player has no lease, whose end would take its video back.
func TestVideoWithNoLeaseIsNotLeftToTheKernelWhenItsConnectionEnds(t *testing.T) {
	for how, end := range map[string]func(*Link){
		"closed":            func(l *Link) { l.expiry.close() },
		"its process ended": func(l *Link) { l.conn.Close() },
	} {
		listener := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
		defer listener.Close()
		far := testkit.Must(net.Dial("tcp", listener.Addr().String()))
		defer far.Close()
		l := NewICE(testkit.Must(listener.Accept()), new(link.Counters))
		defer l.Reset()
		x := &l.expiry
		x.mu.Lock()
		x.date(0, link.Now().Add(time.Hour))
		x.mu.Unlock()
		linktest.Eventually(t, "the far end's window is full", func() bool {
			for range 100 {
				l.Write([]link.Train{{Datagrams: [][]byte{linktest.FrameAt(0)}}}, units.Never)
			}
			return unsent(l.conn) > 100<<10
		})
		x.mu.Lock()
		x.perishables.Wrote(x.videoEnd, link.Now()) // the hour is up
		x.mu.Unlock()
		end(l)
		if _, err := io.Copy(io.Discard, far); err == nil {
			t.Errorf("%s: the kernel delivered video that was past its deadline", how)
		}
	}
}
