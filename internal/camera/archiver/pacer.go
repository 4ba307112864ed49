package archiver

import (
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/archive"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

const (
	// turn is how long the upload rests, and then goes on, while a layer is shed, so that probes can find the room for that.
	turn = 30 * time.Second
	// With no layer shed nothing probes, so a limit that was once found is never lifted. Whatever that says, the
	// upload may have a rate that grows by the larger of these in each second, and is halved by congestion.
	doubtStep, doubtGrowth = 40 * units.Kbps, 0.03
	// slack is the share of the spare room that is taken, since it will meet every keyframe.
	slack = 0.85
)

// share decides how much of the uplink an upload may take, which may go on for hours. It does no I/O.
type share struct {
	pacer scavenge.Pacer
	room  client.Room
	doubt units.Bitrate

	at, shedAt units.Instant
}

func (s *share) observe(now units.Instant, room client.Room) {
	if room.Measured != s.room.Measured {
		s.pacer = scavenge.Pacer{}
	}
	if room.Shed && !s.room.Shed {
		s.shedAt = now
	}
	switch {
	case room.Shed || !room.Measured:
		s.doubt = 0
	case room.Congested && !s.room.Congested:
		s.doubt /= 2
	case !room.Congested:
		if room.Most == scavenge.Fastest { // no limit has been found, so there is none to creep up to
			s.doubt = max(s.doubt, room.Most)
		}
		s.doubt += max(doubtStep, s.doubt.Times(doubtGrowth)).Times(min(now.Sub(s.at), time.Second/10).Seconds())
	}
	s.doubt, s.at = min(s.doubt, room.Unused), now
	room.Most = max(room.Most, s.doubt).Times(slack)
	if !room.Measured { // there is no picture to harm, but one may begin
		room.Sure, room.Most = units.Mbps, scavenge.Fastest
	}
	room.Needed = room.Needed || room.Shed && now.Sub(s.shedAt)/turn%2 == 0
	s.room = room
}

// pacer spreads out what is written to the store's connections, as a share allows.
type pacer struct {
	room  func() client.Room
	began time.Time
	// shared, if set, takes its place while any picture is live. Otherwise each of a fleet's connections goes at its own full speed.
	shared *pacer
	most   atomic.Int64 // a units.Bitrate, which all the uploads may have together

	mu    sync.Mutex
	share share
	asked units.Instant // when the publisher last was
}

func newPacer(room func() client.Room) *pacer { return &pacer{room: room, began: time.Now()} }

func roomOf(publisher func() *client.Publisher) client.Room {
	if publisher != nil {
		if p := publisher(); p != nil {
			return p.Room()
		}
	}
	return client.Room{}
}

// leftByBoth returns the room of an uplink on which two pictures report.
func leftByBoth(a, b client.Room) client.Room {
	if !a.Measured {
		return b
	} else if !b.Measured {
		return a
	}
	a.Sure, a.Most, a.Unused = min(a.Sure, b.Sure), min(a.Most, b.Most), min(a.Unused, b.Unused)
	a.Congested, a.Needed, a.Queued, a.Shed = a.Congested || b.Congested, a.Needed || b.Needed, a.Queued || b.Queued, a.Shed || b.Shed
	return a
}

// look brings the share up to date, under the lock.
func (p *pacer) look() (now units.Instant) {
	const askEvery = 10 * time.Millisecond
	if now = units.Instant(time.Second + time.Since(p.began)); now.Sub(p.asked) >= askEvery {
		p.asked = now
		if p.share.observe(now, p.room()); p.share.room.Measured {
			p.most.Store(int64(p.share.room.Most))
		} else {
			p.most.Store(math.MaxInt64)
		}
	}
	return now
}

func (p *pacer) seesPicture() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.look()
	return p.share.room.Measured
}

// uploadsAtOnce returns how many a fleet should have. More than the uplink has room for would only finish later, all of them.
func (p *pacer) uploadsAtOnce() int {
	const least, each = 4, 8 * units.Mbps
	return int(min(mostUploads, least+p.most.Load()/int64(each)))
}

// await returns how many of some bytes may go, once any may.
func (p *pacer) await(ready int) int {
	if p.shared != nil && p.shared.seesPicture() {
		return p.shared.await(ready)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for {
		now := p.look()
		n, wait := p.share.pacer.Take(now, p.share.room.Room, units.Bytes(ready))
		if n > 0 {
			return int(n)
		}
		time.Sleep(wait)
	}
}

func (p *pacer) wrap(conn *net.TCPConn) net.Conn { return &pacedConn{Conn: conn, tcp: conn, pacer: p} }

// wrapOneOfMany is wrap for a fleet's.
func (p *pacer) wrapOneOfMany(conn *net.TCPConn) net.Conn {
	own := newPacer(func() client.Room { return client.Room{} })
	own.shared = p
	return own.wrap(conn)
}

type pacedConn struct {
	net.Conn
	tcp     *net.TCPConn
	pacer   *pacer
	sized   time.Time // when its buffer last was
	written int       // since then
}

func (c *pacedConn) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n := c.pacer.await(len(data) - written)
		// What the kernel holds goes at TCP's own pace, and cannot be called back. So that is half a second's worth, which Linux doubles.
		if since := time.Since(c.sized); since > time.Second/4 {
			c.tcp.SetWriteBuffer(max(16<<10, int(float64(c.written)/since.Seconds()/2)))
			c.sized, c.written = time.Now(), 0
		}
		c.SetWriteDeadline(time.Now().Add(archive.Patience))
		n, err = c.Conn.Write(data[written:][:n])
		written, c.written = written+n, c.written+n
	}
	return written, err
}
