package tcp

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// served serves a relay's WebSocket, and returns what a loop would call in each turn.
func served(l *Link, to Receiver) (drain func()) {
	l.Claim()
	l.Serve(to)
	return l.writer.polled.Load().poller.Drain
}

type tally struct {
	nobody
	arrived, broke atomic.Int32
}

func (c *tally) Arrive(link.Route, []byte) { c.arrived.Add(1) }
func (c *tally) Broke(link.Route)          { c.broke.Add(1) }

func TestALoopReadsEveryMessageAndNeverWaitsForAReadersPace(t *testing.T) {
	l, viewer, _ := relaysWebSocket(t)
	const allowed = 2000 // far beyond the loop's share
	l.Pace(rate.NewLimiter(rate.Every(time.Hour), allowed+1))
	var got tally
	drain := served(l, &got)
	for range allowed {
		_ = viewer.Write(t.Context(), websocket.MessageBinary, linktest.ReceiverReport())
		drain()
	}
	linktest.Eventually(t, "all have come", func() bool { drain(); return got.arrived.Load() == allowed })

	time.Sleep(time.Second * loopBurst / loopRate) // so that the loop reads the last
	_ = viewer.Write(t.Context(), websocket.MessageBinary, linktest.ReceiverReport())
	var returned atomic.Bool
	go func() {
		for got.arrived.Load() == allowed && t.Context().Err() == nil {
			drain()
		}
		returned.Store(true)
	}()
	linktest.Eventually(t, "the loop goes on, though the reader must wait an hour", returned.Load)
}

func TestAPolledConnectionEndsOnceHoweverItEnds(t *testing.T) {
	for how, end := range map[string]func(*Link, *websocket.Conn, net.Conn){
		"closed":                  func(l *Link, _ *websocket.Conn, _ net.Conn) { l.Close() },
		"reset":                   func(l *Link, _ *websocket.Conn, _ net.Conn) { l.Reset() },
		"evicted":                 func(l *Link, _ *websocket.Conn, _ net.Conn) { Abandon(l.writer) },
		"the viewer says goodbye": func(_ *Link, viewer *websocket.Conn, _ net.Conn) { go viewer.Close(websocket.StatusGoingAway, "") },
		"it sends text": func(_ *Link, viewer *websocket.Conn, _ net.Conn) {
			viewer.Write(t.Context(), websocket.MessageText, nil)
		},
		"it goes within a record": func(_ *Link, _ *websocket.Conn, far net.Conn) { far.Write([]byte{23, 3, 3}); far.Close() },
	} {
		l, viewer, far := relaysWebSocket(t)
		var got tally
		drain := served(l, &got)
		_ = viewer.Write(t.Context(), websocket.MessageBinary, linktest.ReceiverReport())
		linktest.Eventually(t, "it is read", func() bool { drain(); return got.arrived.Load() == 1 })
		end(l, viewer, far)
		linktest.Eventually(t, how+": its session is told, and its socket closed", func() bool {
			drain()
			open := false
			withSocket(l.conn, func(int) { open = true })
			return got.broke.Load() == 1 && !open
		})
	}
}

func TestToAskTheKernelAllocatesNothing(t *testing.T) {
	l, _, _ := relaysWebSocket(t)
	l.Write(frameOf(1), units.Never)
	if n := testing.AllocsPerRun(100, func() { l.Describe(); sendNow(l.conn, nil) }); n > 0 {
		t.Errorf("it allocates %v times", n)
	}
}
