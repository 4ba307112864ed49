package archiver

import (
	"net"
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/units"
)

// pacer spreads out what is written to the store's connections, at the rate that a share allows.
type pacer struct {
	publisher func() *client.Publisher

	mu      sync.Mutex
	share   share
	rate    units.Bitrate
	wanted  units.Bitrate
	asked   time.Time // when room last was
	written int       // since then
	due     time.Time
}

// expect says how much is waiting. Sending that in less than a few seconds is not worth finding the link's limit.
func (p *pacer) expect(bytes int64) {
	const seconds = 5
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted = max(units.Bitrate(bytes*8/seconds), units.Mbps)
}

func (p *pacer) room() client.Room {
	if p.publisher == nil || p.publisher() == nil {
		return client.Unmeasured
	}
	return p.publisher().Room()
}

func (p *pacer) current() units.Bitrate {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.rate
}

// take returns how many of some bytes may go next, and when.
func (p *pacer) take(bytes int) (n int, at time.Time, rate units.Bitrate) {
	const askEvery, burst, segment = 20 * time.Millisecond, 2 * time.Millisecond, 1400
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	if since := now.Sub(p.asked); since >= askEvery {
		// A rate that TCP does not reach has not been tried.
		reached := units.Bitrate(float64(p.written*8) / since.Seconds())
		p.rate = min(p.share.next(now, p.room(), min(p.wanted, reached.Times(1.5))), max(p.wanted, firstRate))
		p.asked, p.written = now, 0
	}
	perSecond := float64(p.rate) / 8
	n = min(bytes, max(min(segment, int(perSecond/10)), int(perSecond*burst.Seconds())))
	if at = p.due; now.Sub(at) > 2*burst {
		at = now
	}
	p.due, p.written = at.Add(time.Duration(float64(n)/perSecond*float64(time.Second))), p.written+n
	return n, at, p.rate
}

func (p *pacer) wrap(conn *net.TCPConn) net.Conn { return &pacedConn{Conn: conn, tcp: conn, pacer: p} }

type pacedConn struct {
	net.Conn
	tcp    *net.TCPConn
	pacer  *pacer
	buffer int
}

func (c *pacedConn) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n, at, rate := c.pacer.take(len(data) - written)
		time.Sleep(time.Until(at))
		// What the kernel holds goes at TCP's own pace, and cannot be called back. So that is half a second's worth, which Linux doubles.
		if buffer := max(16<<10, int(rate/8/2)); rate > trickle && (buffer > c.buffer*3/2 || buffer < c.buffer/2) {
			c.buffer = buffer
			c.tcp.SetWriteBuffer(buffer)
		}
		c.SetWriteDeadline(time.Now().Add(archive.Patience))
		n, err = c.Conn.Write(data[written:][:n])
		written += n
	}
	return written, err
}
