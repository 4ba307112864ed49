package tcp

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
	"github.com/steadycast/steadycast/internal/transport/link/linktest"
)

// relaysWebSocket returns a relay's end of one with TLS, whose video is due in an hour, and the viewer's end with its connection.
func relaysWebSocket(t *testing.T) (l *Link, viewer *websocket.Conn, far net.Conn) {
	var near net.Conn
	links := make(chan *Link, 1)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		links <- NewWebSocket(testkit.Must(websocket.Accept(w, r, nil)), near, rate.NewLimiter(1<<20, 1<<16), new(link.Counters))
	}))
	server.Listener = Counted(server.Listener)
	server.Config.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		near = conn
		return ctx
	}
	server.StartTLS()
	t.Cleanup(server.Close)
	traced := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) { far = beneathTLS(got.Conn) }})
	viewer, _, err := websocket.Dial(traced, server.URL, &websocket.DialOptions{HTTPClient: server.Client()})
	if err != nil {
		t.Fatal(err)
	}
	l = <-links
	t.Cleanup(func() { far.Close(); l.Reset() })
	if !tellsWindow(l.conn) {
		t.Skip("this kernel does not tell of the receiver's window")
	}
	poller := testkit.Must(NewPoller(func(int) error { return nil }))
	t.Cleanup(poller.Close)
	poller.Adopt(l)
	_ = far.SetDeadline(time.Now().Add(linktest.Patience))
	l.Perish(0, link.Now().Add(time.Hour))
	return l, viewer, far
}

func frameOf(packets int) []link.Train {
	train := link.Train{Datagrams: make([][]byte, packets)}
	for i := range train.Datagrams {
		train.Datagrams[i] = linktest.FrameAt(0)
	}
	return []link.Train{train}
}

func TestAFrameAndItsControlLeaveInOneWrite(t *testing.T) {
	l, _, _ := relaysWebSocket(t)
	before := infoOf(l.conn).Data_segs_out
	l.Write(append(frameOf(12), link.Train{Datagrams: [][]byte{{0x80, 204, 0, 1, 0, 0, 0, 0}}}), units.Never)
	if sent, segments := l.count.PacketsOut.Load(), infoOf(l.conn).Data_segs_out-before; sent != 13 || segments != 1 { // loopback's are large
		t.Errorf("%d datagrams left in %d segments", sent, segments)
	}
}

func TestEachDatagramIsOneMessageWhateverItsSizeAndAmongPongs(t *testing.T) {
	l, viewer, _ := relaysWebSocket(t)
	drain := served(l, nobody{})
	go func() {
		for viewer.Ping(t.Context()) == nil {
		}
	}()
	for size := 12; size <= link.MaxDatagram; size++ {
		drain()
		sent := linktest.Video(1, size)
		l.Write([]link.Train{{Datagrams: [][]byte{sent}}}, units.Never)
		if kind, got, err := viewer.Read(t.Context()); kind != websocket.MessageBinary || !bytes.Equal(got, sent) {
			t.Fatalf("%d bytes came as %d: %v", size, len(got), err)
		}
	}
}

func TestAWebSocketThatIsNotReadHoldsNobodyUpAndGetsNothingLate(t *testing.T) {
	for what, meanwhile := range map[string]func(*expiry){
		"its frames were due": hourIsUp,
		"its lease ended": func(x *expiry) {
			x.lease.Ends = link.Now()
			x.release() // ahead of the lease's timer
			x.timer.Reset(0)
		},
	} {
		l, _, far := relaysWebSocket(t)
		x := &l.expiry
		x.set(Lease{Ends: link.Now().Add(time.Hour), Length: time.Hour})
		read := x.written.Load()
		linktest.Eventually(t, "the window is shut, and the rest is dropped", func() bool {
			dropped := l.count.Dropped[link.Stale].Load()
			l.Backlog() // as a feed does, whose answer the write then uses
			l.Write(frameOf(50), units.Never)
			return l.count.Dropped[link.Stale].Load() == dropped+50 && infoOf(l.conn).Snd_wnd == 0
		})
		x.mu.Lock()
		if held, kernels := len(x.sluice.held), unsent(l.conn); held > int(session.MaxUnsent)+2*link.MaxDatagram || kernels > 0 {
			t.Errorf("we hold %d bytes, and the kernel %d that it would send however late", held, kernels)
		}
		testkit.Must(io.CopyN(io.Discard, far, x.handed()-read))
		meanwhile(x)
		x.mu.Unlock()
		if n, err := io.Copy(io.Discard, far); n > 0 || err == nil || l.count.ExpiredConnections.Load() == 0 {
			t.Errorf("%d bytes came after %s, and then: %v", n, what, err)
		}
	}
}

func TestAPauseWhileAFrameIsPutTogetherDoesNotLetItLeaveLate(t *testing.T) {
	l, _, far := relaysWebSocket(t)
	x := &l.expiry
	l.Backlog()
	x.cork()
	x.sluice.timer.Stop()
	l.write(linktest.FrameAt(0), units.Never)
	x.mu.Lock()
	hourIsUp(x)
	x.mu.Unlock()
	_ = x.uncork()
	if n, err := io.Copy(io.Discard, far); n > 0 || l.count.ExpiredConnections.Load() == 0 {
		t.Errorf("%d bytes came, and then: %v", n, err)
	}
}
