package transport

import (
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/transport/v5/deadline"

	"github.com/steadycast/steadycast/internal/transport/throttle"
)

// pipe is the net.PacketConn through which Pion's DTLS, on its own goroutines,
// meets the loop. Neither side ever waits for the other to make room.
type pipe struct {
	in       chan []byte
	out      func(data []byte)
	deadline *deadline.Deadline
	closed   chan struct{}
	once     sync.Once
	state    chan *dtls.State // as DTLS left it

	handshake  *throttle.Handshake // which may be nil
	unfinished bool                // the session has opened before the handshake has ended; the loop's own
	held       int                 // bytes of handshake records that it has been fed; the loop's own
}

// mostHeld is for a hundred repeats of a browser's flights. Pion would keep 10 MB for each session, and a relay has thousands.
const mostHeld = 256 << 10

func newPipe(out func(data []byte)) *pipe {
	return &pipe{in: make(chan []byte, 32), out: out, deadline: deadline.New(), closed: make(chan struct{}), state: make(chan *dtls.State, 1)}
}

// feed queues a copy of data for DTLS to read, if there is room.
func (p *pipe) feed(data []byte) bool {
	for record, rest := cutRecord(data); record != nil; record, rest = cutRecord(rest) {
		if !isForChannel(record) {
			if p.held+len(record) > mostHeld {
				return false
			}
			p.held += len(record)
		}
	}
	select {
	case p.in <- slices.Clone(data):
		return true
	default:
		return false
	}
}

func (p *pipe) ReadFrom(b []byte) (int, net.Addr, error) {
	p.handshake.Yield()
	select {
	case data := <-p.in:
		p.handshake.Step()
		return copy(b, data), p.LocalAddr(), nil
	case <-p.deadline.Done():
		return 0, nil, os.ErrDeadlineExceeded
	case <-p.closed:
		return 0, nil, net.ErrClosed
	}
}

func (p *pipe) WriteTo(b []byte, _ net.Addr) (int, error) {
	select {
	case <-p.closed:
		return 0, net.ErrClosed
	default:
		p.out(slices.Clone(b))
		return len(b), nil
	}
}

func (p *pipe) Close() error {
	p.handshake.End()
	p.once.Do(func() { close(p.closed) })
	return nil
}

var nowhere = &net.UDPAddr{}

// LocalAddr stands for both ends: only the loop knows where the far one is.
func (p *pipe) LocalAddr() net.Addr { return nowhere }

func (p *pipe) SetReadDeadline(t time.Time) error {
	if p.deadline.Set(t); !t.IsZero() { // which is how Pion stops reading
		p.handshake.End()
	}
	return nil
}

func (p *pipe) SetDeadline(t time.Time) error    { return p.SetReadDeadline(t) }
func (p *pipe) SetWriteDeadline(time.Time) error { return nil }
