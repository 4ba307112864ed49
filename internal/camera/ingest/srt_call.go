package ingest

import (
	"context"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"
	"github.com/datarhei/gosrt/packet"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// mostSRTUnread is how many packets may wait for a slow reader, which is more than the kernel keeps for a socket while we are held up.
const mostSRTUnread = 1 << 14

// srtCall is one connection, and the packets that are due to be read.
type srtCall struct {
	stream atomic.Pointer[Stream] // nil until it has opened
	conn   srt.Conn
	peer   *net.UDPAddr
	inside srtInside
	timing srtTiming
	heard  atomic.Int64  // packets of video that the library has looked at
	closed chan struct{} // once the library is done with it

	mu      sync.Mutex
	due     []packet.Packet
	grown   chan struct{}
	overran bool // since the reader last asked

	// These are the reader's.
	last    packet.Packet
	dropped uint64 // by the library's own queues
}

// adopt keeps all that a connection brings from now on, though its stream may be yet to open.
func (e *srtEvents) adopt(conn srt.Conn) (*srtCall, error) {
	inside, err := insideOf(conn)
	if err != nil {
		conn.Close()
		return nil, err
	}
	c := &srtCall{conn: conn, peer: conn.RemoteAddr().(*net.UDPAddr), inside: inside, closed: make(chan struct{}), grown: make(chan struct{}, 1)}
	inside.deliverTo(c.take)
	e.calls.Store(conn.SocketId(), c)
	go func() {
		_, _ = conn.ReadPacket() // which has nothing more to give, and returns at the end
		e.calls.Delete(conn.SocketId())
		close(c.closed)
	}()
	return c, nil
}

// readSRT returns what reads a connection to its end.
func (s *Stream) readSRT(conn srt.Conn, events *srtEvents) func() error {
	c, err := events.adopt(conn)
	if err != nil {
		return func() error { return err }
	}
	return c.readInto(s)
}

// readInto is readSRT for one that has been adopted.
func (c *srtCall) readInto(s *Stream) func() error {
	s.closesWithIt(c.conn)
	s.hangUp = func() { c.conn.Close() }
	s.Link.Note(func(h *tap.Heard) { h.Pending = true })
	c.stream.Store(s)
	go c.timing.watch(s.life, c.conn, s.Link)
	return func() error { return s.readPlain(c.next, true) }
}

// look is called as the library looks at each packet of video.
func (c *srtCall) look() {
	c.heard.Add(1)
	*c.inside.drift = c.timing.correction.Load()
}

// take keeps a packet that is due.
func (c *srtCall) take(p packet.Packet) {
	c.timing.due(uint32(p.Header().PktTsbpdTime) - p.Header().Timestamp)
	c.timing.delivered(time.Now(), p.Header().Timestamp)
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.due) == mostSRTUnread {
		c.overran = true
		return
	}
	c.due = append(c.due, p)
	select {
	case c.grown <- struct{}{}:
	default:
	}
}

// pop returns the next packet that is due, or nil.
func (c *srtCall) pop() (p packet.Packet) {
	c.mu.Lock()
	overran := c.overran
	if len(c.due) > 0 {
		p, c.due[0], c.due, c.overran = c.due[0], nil, c.due[1:], false
	}
	c.mu.Unlock()
	if overran {
		c.stream.Load().omit(overrunSRT)
	}
	return p
}

func (c *srtCall) next() (piece, error) {
	p := c.pop()
	for ended := false; p == nil; p = c.pop() {
		if ended {
			return piece{}, io.EOF
		}
		select {
		case <-c.grown:
		case <-c.closed:
			ended = true
		}
	}
	c.timing.note(c.stream.Load().Link)
	lost := c.last != nil && !c.last.Header().PacketSequenceNumber.Inc().Equals(p.Header().PacketSequenceNumber)
	if lost {
		c.tellOfDrops()
	}
	if c.last != nil {
		c.last.Decommission()
	}
	c.last = p
	return piece{data: p.Data(), lost: lost}, nil
}

// tellOfDrops follows a gap. Where the library reads its socket itself, that may be its doing and not the link's.
func (c *srtCall) tellOfDrops() {
	var stats srt.Statistics
	c.conn.Stats(&stats)
	if stats.Accumulated.PktRecvQueueFull > c.dropped {
		c.dropped = stats.Accumulated.PktRecvQueueFull
		c.stream.Load().omit(overrunSRT)
	}
}

// drain returns once all that has come is due. The library would throw that away as the connection ends.
func (c *srtCall) drain() {
	// The time is counted in steps, so that a pause of ours does not pass for a silence.
	const step, quietSteps, slack = 20 * time.Millisecond, 3, 5 * time.Second
	life := context.Background()
	if s := c.stream.Load(); s != nil {
		s.draining.Store(true)
		life = s.life
	}
	if life.Err() != nil { // it is we who hang up
		return
	}
	var stats srt.Statistics
	// A newer call may take its place meanwhile, which need not cost it its end.
	for waited, quiet := time.Duration(0), 0; quiet < quietSteps && (life.Err() == nil || waited < slack); waited += step {
		heard := c.heard.Load()
		time.Sleep(step)
		c.conn.Stats(&stats)
		if quiet++; c.heard.Load() != heard || len(c.inside.arrivals) > 0 || stats.Instantaneous.PktRecvBuf > 0 {
			quiet = 0
		}
		if waited > time.Duration(stats.Instantaneous.MsRecvTsbPdDelay)*time.Millisecond+slack {
			break
		}
	}
	c.inside.receiver.Tick(math.MaxInt64) // at which whatever is left is due
}
