package tap

import (
	"context"
	"net"
	"net/netip"
	"net/url"
	"sync"

	"github.com/steadycast/steadycast/internal/base/connlimit"
)

// MaxSilent bounds the connections that have yet to be let in. The oldest of the network that holds most makes way.
const MaxSilent = 64

// AwaitCaller listens at u until admit lets somebody in, and hangs up on everyone else. It returns what admit made of that one.
func AwaitCaller[T any](ctx context.Context, u url.URL, admit func(net.Conn) (T, error)) (admitted T, err error) {
	listener, err := net.Listen("tcp", Address(u))
	if err != nil {
		return admitted, err
	}
	defer listener.Close()
	waiting, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	spoke := make(chan T)
	go func() { stop(Accept(waiting, listener, MaxSilent, admit, spoke)) }()
	select {
	case <-waiting.Done():
		return admitted, context.Cause(waiting)
	case admitted = <-spoke:
		return admitted, nil
	}
}

// Accept hears out each connection, until the listener fails. Of over so many at once, it hangs up on one
// from the network that holds most, so that a stranger's flood ends only its own.
func Accept[T any](waiting context.Context, listener net.Listener, most int, admit func(net.Conn) (T, error), spoke chan<- T) error {
	var mu sync.Mutex
	unheard := connlimit.New[*context.CancelFunc](most)
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		if tcp, ok := conn.(*net.TCPConn); ok {
			_ = tcp.SetKeepAliveConfig(keepAlive) // or it has the usual
		}
		from, _ := netip.ParseAddrPort(conn.RemoteAddr().String())
		patience, hangUp := context.WithCancel(waiting)
		mu.Lock()
		if evicted, full := unheard.Add(&hangUp, from.Addr()); full {
			(*evicted)()
		}
		mu.Unlock()
		go func() {
			defer hangUp()
			hearOut(patience, conn, admit, spoke)
			mu.Lock()
			defer mu.Unlock()
			unheard.Remove(&hangUp)
		}()
	}
}

// hearOut passes conn on if it is let in while patience lasts, and otherwise closes it.
func hearOut[T any](patience context.Context, conn net.Conn, admit func(net.Conn) (T, error), spoke chan<- T) {
	keep := context.AfterFunc(patience, func() { conn.Close() })
	if admitted, err := admit(conn); err == nil && keep() {
		select {
		case spoke <- admitted:
			return
		case <-patience.Done():
		}
	}
	conn.Close()
}
