package bus

import (
	"net"
	"sync/atomic"

	"github.com/nats-io/nats.go"
)

// dialer makes connections that drop what is unsent when they are given up. The kernel would go on trying
// for minutes, and after a cut deliver old rosters on top of those that the next connection has brought.
type dialer struct{ last atomic.Pointer[net.TCPConn] }

func (d *dialer) Dial(network, address string) (net.Conn, error) {
	conn, err := net.DialTimeout(network, address, nats.DefaultTimeout)
	if tcp, ok := conn.(*net.TCPConn); ok {
		tcp.SetLinger(0)
		d.last.Store(tcp)
	}
	return conn, err
}

// spare lets the connection's last words go out after it is closed.
func (d *dialer) spare() {
	if tcp := d.last.Load(); tcp != nil {
		tcp.SetLinger(-1)
	}
}
