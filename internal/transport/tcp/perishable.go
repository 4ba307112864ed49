package tcp

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/transport/jsep"
	"github.com/steadycast/steadycast/internal/transport/link"
)

// A loss can close TCP's window for longer than a frame lasts, and the kernel then sends what
// it was given however old that has grown. So a connection is also ended if
// some video has yet to leave for the first time when its frame is due. See sluice.go for what makes that rare.

// maxPerishables is far more frames than fit in a deadline.
const maxPerishables = 256

// Perishables is when the video that was written to a connection must have left.
// It does no I/O, and the simulator's sockets use it too.
type Perishables struct {
	stamp media.Timestamp // of a frame that must leave by due
	due   units.Instant   // zero while no frame has been dated
	// writes has the oldest first. Each is due no earlier than the one before.
	writes []perishable
}

type perishable struct {
	end int64 // how many bytes had been written after it
	due units.Instant
}

// Date says when one frame must have left, from which follows when its neighbours must.
func (p *Perishables) Date(stamp media.Timestamp, due units.Instant) { p.stamp, p.due = stamp, due }

// DueOf returns when an RTP packet must have left. Padding never grows old,
// nor does what the audio tunnel to a page has left unmarked.
func (p *Perishables) DueOf(header []byte) units.Instant {
	const padded, marker, fixedHeader = 0x20, 0x80, 12 // RFC 3550 §5.1
	if p.due == 0 || len(header) < fixedHeader || header[0]&padded != 0 ||
		binary.BigEndian.Uint32(header[8:]) == jsep.TunnelSSRC && header[1]&marker == 0 {
		return units.Never
	}
	return p.due.Add(media.Timestamp(binary.BigEndian.Uint32(header[4:])).Sub(p.stamp))
}

// Wrote notes that the first end bytes must have left by due.
func (p *Perishables) Wrote(end int64, due units.Instant) {
	if due == units.Never {
		return
	}
	// What is ahead in the stream must leave first, so a later due time of its own says nothing.
	for n := len(p.writes); n > 0 && (p.writes[n-1].due >= due || n == maxPerishables); n-- {
		due, p.writes = min(due, p.writes[n-1].due), p.writes[:n-1]
	}
	p.writes = append(p.writes, perishable{end, due})
}

// Next returns when more must have left, given how many bytes have.
func (p *Perishables) Next(left int64) units.Instant {
	gone := 0
	for gone < len(p.writes) && p.writes[gone].end <= left {
		gone++
	}
	if p.writes = slices.Delete(p.writes, 0, gone); len(p.writes) == 0 {
		return units.Never
	}
	return p.writes[0].due
}

// Perish says when a frame must have left. From the first on, video waits for the window outside the kernel.
func (l *Link) Perish(frame media.Timestamp, due units.Instant) {
	l.expiry.mu.Lock()
	defer l.expiry.mu.Unlock()
	l.expiry.date(frame, due)
	l.expiry.sluiceOn(l.writer)
}

// date says when a frame must have left. From the first on, a relay that is killed leaves its kernel none to send. Hold x.mu.
func (x *expiry) date(frame media.Timestamp, due units.Instant) {
	if x.perishables.due == 0 {
		setLinger(x.conn, discard)
	}
	x.perishables.Date(frame, due)
}

// watchFreshness has the connection ended if video is due before it has left. Hold x.mu.
func (x *expiry) watchFreshness() {
	x.checkFreshnessBy(x.spoilLent())
	switch due := min(x.writingDue(), x.perishables.Next(x.left())); {
	case due == units.Never:
	case due <= link.Now():
		x.expire()
	default:
		x.checkFreshnessBy(due)
	}
}

func (x *expiry) checkFreshnessBy(due units.Instant) {
	if due == units.Never || x.freshnessAt != 0 && x.freshnessAt <= due {
		return
	}
	if x.freshnessAt = due; x.freshness == nil {
		x.freshness = time.AfterFunc(math.MaxInt64, func() {
			x.mu.Lock()
			defer x.mu.Unlock()
			x.freshnessAt = 0
			x.watchFreshness()
		})
	}
	x.freshness.Reset(due.Sub(link.Now()))
}

// left returns how many bytes have surely left at least once. During a write it errs toward fewer.
func (x *expiry) left() int64 { return x.handed() - mostUnsent(x.conn) }

// writingDue returns when the packet that is being written is due. A write waits while the kernel is full,
// unless it goes to the sluice, which sees to what it is given.
func (x *expiry) writingDue() units.Instant {
	if !x.writing || x.sluiced {
		return units.Never
	}
	return x.due
}
