package link

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/lab/tcp"
)

const (
	// readAhead is how much is read that cannot yet be sent. It is more than a
	// relay writes into a stall, so that each write is seen when it is made.
	readAhead = 1 << 20
	// maxEvents is a full window of segments each way. One more is a lost packet.
	maxEvents = 4096
	// maxUnread is how many runs of bytes wait for a socket that takes none. Beyond that, segments are lost.
	maxUnread = 1024
)

// stream carries a TCP connection across a path, as a proxy at each end of it
// would: the machine's own TCP ends at once, and package tcp's model does the
// crossing. So the server's kernel sees neither the link nor its stalls.
type stream struct {
	gateway   *Gateway
	host      string
	flow      uint32
	ways      [2]*way // by Heading
	roundTrip time.Duration

	events chan func() // run on join's goroutine, which owns the sides
	sides  [2]side     // by the heading in which each sends
}

// side is one of a stream's sockets, and the model's end that stands for it.
type side struct {
	tcp.End
	conn   net.Conn
	room   chan struct{} // lets it be read again
	unread chan []byte   // closed once the far side's last byte is in it
	// A close takes a place in the stream, as a FIN does. length is zero until then.
	written, length, received int
	wantsRoom, done           bool
}

func modelTime() time.Duration { return time.Duration(transport.Now()) }

// join carries both directions until both ends know that the connection is over.
func (s *stream) join(client, server net.Conn) {
	ctx, hangUp := context.WithCancel(s.gateway.Path.network.ctx)
	defer hangUp()
	s.events = make(chan func(), maxEvents)
	spy := &upgradeSpy{stream: s, client: server.LocalAddr().(*net.TCPAddr).AddrPort()}
	for heading, conn := range [2]net.Conn{Up: client, Down: server} {
		d := &s.sides[heading]
		d.Sender, d.conn, d.room, d.unread = tcp.NewSender(modelTime(), s.roundTrip), conn, make(chan struct{}, 1), make(chan []byte, maxUnread)
		d.UserTimeout = giveUp
		go s.read(ctx, Heading(heading), spy)
		go d.write(s.gateway.Path.network.ctx)
		defer d.finish()
	}
	defer spy.forget()
	for timer := time.NewTimer(0); !s.sides[Up].done || !s.sides[Down].done; {
		select {
		case event := <-s.events:
			event()
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		timer.Reset(min(s.flush(Up), s.flush(Down)) - modelTime())
	}
}

func (s *stream) read(ctx context.Context, heading Heading, spy *upgradeSpy) {
	d := &s.sides[heading]
	for buffer := make([]byte, 32<<10); ; {
		n, err := d.conn.Read(buffer)
		spy.see(transport.Now(), heading, buffer[:n])
		select {
		case s.events <- func() { s.take(heading, buffer[:n], err) }:
		case <-ctx.Done():
		}
		select {
		case <-d.room:
		case <-ctx.Done():
			return
		}
	}
}

// take takes what a read of a side's socket returned.
func (s *stream) take(heading Heading, data []byte, err error) {
	d := &s.sides[heading]
	d.Write(data, false)
	d.written += len(data)
	switch {
	case err == nil:
		d.wantsRoom = true
	case errors.Is(err, io.EOF):
		d.Write([]byte{0}, false)
		d.length = d.written + 1
	default:
		s.reset(heading)
	}
}

// write passes on what has crossed, and then closes the socket.
func (d *side) write(ctx context.Context) {
	defer d.conn.Close()
	defer context.AfterFunc(ctx, func() { d.conn.Close() })()
	for data := range d.unread {
		_, _ = d.conn.Write(data) // its reader finds out too
	}
}

func (d *side) finish() {
	if !d.done {
		d.done = true
		close(d.unread)
	}
}

// flush sends what a side has due, and returns when it will have more.
func (s *stream) flush(heading Heading) time.Duration {
	d, back := &s.sides[heading], Up+Down-heading
	if d.done {
		return tcp.Never
	}
	next := d.Flush(modelTime(), func(segment tcp.Segment) {
		s.send(heading, segment.Size(), func() { s.receive(back, segment) })
	}, func(a tcp.Ack) {
		s.send(heading, a.Size(), func() { s.sides[back].Acknowledge(modelTime(), a) })
	})
	if d.wantsRoom && d.Unsent() < readAhead {
		d.wantsRoom = false
		d.room <- struct{}{}
	}
	if d.Broken() {
		s.sides[Up].finish()
		s.sides[Down].finish()
	}
	return next
}

// receive takes a segment at the side that sends in heading.
func (s *stream) receive(heading Heading, segment tcp.Segment) {
	d, far := &s.sides[heading], &s.sides[Up+Down-heading]
	if d.done {
		s.reset(heading)
		return
	}
	if len(d.unread) == cap(d.unread) {
		return
	}
	data := d.Receiver.Receive(modelTime(), segment, nil)
	d.received += len(data)
	closed := len(data) > 0 && d.received == far.length
	if closed {
		data = data[:len(data)-1]
	}
	if len(data) > 0 {
		d.unread <- data
	}
	if closed {
		s.reset(heading)
	}
}

// reset ends a side, with whatever it has yet to get across. The other hears of it if one packet gets through.
func (s *stream) reset(heading Heading) {
	s.sides[heading].finish()
	s.send(heading, tcp.Headers, s.sides[Up+Down-heading].finish)
}

// send has join's goroutine call arrive, if a packet crosses.
func (s *stream) send(heading Heading, size units.Bytes, arrive func()) {
	s.cross(heading, size, func() {
		select {
		case s.events <- arrive:
		default:
		}
	})
}

// cross sends one packet. Cuts act at the server's end of the path.
func (s *stream) cross(heading Heading, size units.Bytes, arrive func()) {
	if heading == Down && s.gateway.cuts(s.host, Down) {
		return
	}
	s.ways[heading].send(transport.Now(), s.flow, size, nil, func([]byte) {
		if heading == Down || !s.gateway.cuts(s.host, Up) {
			arrive()
		}
	})
}
