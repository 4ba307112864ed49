package tcp

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// What the kernel holds for a shut window it sends when that opens, even if we are paused by then, and only
// a reset takes it back. So a connection's video waits here, and the kernel is given what it can send at once.
// It waits as bytes, beneath TLS, so that packets still share segments, which are what Reno counts.

// The kernel does not tell when a window opens, so we look: less often as it stays shut.
const soonestLook, latestLook, lookShare = 500 * time.Microsecond, 125 * time.Millisecond, 32

var (
	errFlooded = errors.New("the far end asks for answers, and does not read them")
	errExpired = errors.New("video was due before it had left")
)

// sluice is what has been written to a connection, and waits for its window. expiry.mu guards it.
type sluice struct {
	held    []byte
	buffer  *buffer      // that held began in; nil while nothing is held
	corked  bool         // more is about to be written
	packets []heldPacket // those of video that are not yet all the kernel's, oldest first
	moved   units.Instant
	timer   *time.Timer // nil if writes go straight to the kernel
	err     error
}

// buffer is the most that is corked, and room for one more write. Connections share them,
// so one that keeps up holds none, and a frame is put together in memory that is still cached.
type buffer [maxCorked + 2*link.MaxDatagram]byte

const maxCorked = int(session.MaxUnsent) / 2

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// heldPacket is where a write lies among all that the connection has been given.
type heldPacket struct {
	from, to int64
	due      units.Instant
}

// sluiceOn has all further writes wait for the window, and reports false if the system does not tell of it. Hold x.mu.
func (x *expiry) sluiceOn(conn *countedConn) bool {
	if x.sluice.timer != nil || !tellsWindow(x.conn) {
		return x.sluice.timer != nil
	}
	x.sluice.timer = time.AfterFunc(latestLook, func() {
		x.mu.Lock()
		defer x.mu.Unlock()
		x.release()
	})
	if x.srtp && x.timer == nil {
		x.loan.pages = newPages()
	}
	conn.sluiced.Store(x)
	return true
}

// cork keeps what is written from the kernel until uncork.
func (x *expiry) cork() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sluice.corked = true
}

func (x *expiry) uncork() error {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.sluice.corked = false
	x.release()
	return x.sluice.err
}

// hold is the connection's Write. It never waits.
func (x *expiry) hold(b []byte) (int, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	s := &x.sluice
	if s.err == nil && len(s.held) > 2*int(session.MaxUnsent) { // datagrams stop at half that
		s.err = errFlooded
	}
	if s.err != nil {
		return 0, s.err
	}
	if len(s.held) == 0 {
		s.buffer = buffers.Get().(*buffer)
		s.held, s.moved = s.buffer[:0], link.Now()
	}
	s.held = append(s.held, b...)
	if to := x.written.Add(int64(len(b))); x.writing && x.due != units.Never {
		s.packets = append(s.packets, heldPacket{to - int64(len(b)), to, x.due})
	}
	if !s.corked || len(s.held) >= maxCorked {
		x.release()
	}
	return len(b), s.err
}

// handed returns how many bytes the kernel has been given. Hold x.mu.
func (x *expiry) handed() int64 { return x.written.Load() - int64(len(x.sluice.held)) }

// release gives the kernel what its window has room for. After a pause it may run
// ahead of the timers that end the connection, so it looks at the time itself. Hold x.mu.
func (x *expiry) release() {
	s := &x.sluice
	if len(s.held) == 0 {
		return
	}
	room := x.window.room(x.conn, len(s.held)) // first, so that the clock is read last
	now := link.Now()
	if !x.takeBack(now) {
		x.expire()
		s.held, s.packets, s.err = nil, nil, errExpired
		return
	}
	if x.timer != nil && now >= x.lease.Ends && (x.writing || x.videoEnd > x.handed()) {
		room = 0
	}
	if x.handOver(room) {
		s.moved = now
	}
	if len(s.held) > 0 {
		s.timer.Reset(nextLook(now.Sub(s.moved)))
	}
}

func nextLook(shut time.Duration) time.Duration {
	return min(max(shut/lookShare, soonestLook), latestLook)
}

// handOver gives the kernel up to so many bytes, and reports whether it took any. Hold x.mu.
func (x *expiry) handOver(most int) bool {
	s := &x.sluice
	if most = min(most, len(s.held)); most <= 0 {
		return false
	}
	n, err := x.send(s.held[:most])
	x.window.wrote()
	if s.held = s.held[:copy(s.held, s.held[n:])]; err != nil {
		s.held, s.packets, s.err = nil, nil, err
	}
	if len(s.held) == 0 {
		buffers.Put(s.buffer)
		s.held, s.buffer = nil, nil
	}
	whole := 0
	for ; whole < len(s.packets) && s.packets[whole].to <= x.handed(); whole++ {
		p := s.packets[whole]
		if x.lends() {
			x.loan.packets = append(x.loan.packets, p)
		} else {
			x.perishables.Wrote(p.to, p.due) // the kernel's own interface may yet keep it waiting
		}
		x.checkFreshnessBy(p.due)
	}
	s.packets = slices.Delete(s.packets, 0, whole)
	return n > 0
}

// send lends if it can. If it is the connection that has failed, a copy fails too. Hold x.mu.
func (x *expiry) send(b []byte) (int, error) {
	if x.lends() {
		if n, err := x.lend(b); err == nil {
			return n, nil
		}
		x.loan.failed = true
	}
	return sendNow(x.conn, b)
}

// takeBack sees to it that no video which is due can be shown, and reports false if only a reset would.
//
// A plain player may never replace a connection that is reset, and it has no standby. But SRTP has it drop a packet
// of which any byte is wrong. So what is left of its late packets is spoilt, which it takes for a loss. Hold x.mu.
func (x *expiry) takeBack(now units.Instant) bool {
	s, handed := &x.sluice, x.handed()
	fresh := s.packets[:0]
	for _, p := range s.packets {
		if now < p.due {
			fresh = append(fresh, p)
			continue
		}
		if !x.srtp || x.timer != nil {
			return false
		}
		spoil(s.held[max(p.from+framing-handed, 0) : p.to-handed])
	}
	s.packets = fresh
	return true
}
