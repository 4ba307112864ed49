package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// cover is the parity that the video sent so far has earned.
type cover struct {
	owed    float64 // in packets
	wanted  float64 // in all, if the link has the time
	covered int64   // the sequence number at which some was last sent
	paidTo  int64   // the sequence number at which none was last owed
}

// sent notes the video packet numbered n, when the last keyframe began at keyframe.
// One wipes out what was owed, since it mends the picture sooner than parity for the frames before it could.
func (c *cover) sent(n, keyframe int64, p *media.Packet, share, wanted float64) {
	if p.First && p.Keyframe {
		c.owed, c.paidTo, keyframe = 0, n, n
	}
	c.owed = min(c.owed+share, max(share*parity.Window, min(c.owed, 1)))
	c.wanted = min(c.wanted+wanted, max(wanted*parity.Window, min(c.wanted, 1)))
	// Where there is room for little, a keyframe still gets one. It is the slowest
	// frame to cross the link, so it has the least time left for a repair.
	if p.Last && p.Keyframe && share > 0 && c.paidTo <= keyframe {
		c.owed = max(c.owed, 1)
	}
}

// owesParity reports whether parity goes next. It waits for the end of a frame,
// unless that would leave the start outside its window. And it spends only time
// that the video can do without.
func (f *Feed) owesParity(now units.Instant) bool {
	c, s := &f.cover, &f.stream
	if c.owed < 1 || s.midFrame && f.repairs.Log.Head()-c.paidTo < parity.MaxWindow*3/4 {
		return false
	}
	p := s.pending()
	switch {
	case p == nil:
		return !s.midFrame
	case p.First && (p.Keyframe || s.backlog(now) > f.protection.spare/2), s.keyframeAhead() != nil:
		return false
	}
	rest := onWire(s.restOfFrame(&f.view.Ladder[s.layer]))
	rest += units.Bytes(float64(rest)*f.protection.share + c.owed*wire.MaxPayload)
	return f.spare(p.Captured, now.Add(f.queued(now)+f.linkRate().TimeFor(rest))) > f.Gauge.Margin()
}

// hasIdleTimeForParity reports whether more is wanted, and the link would otherwise stand idle until the next frame.
func (f *Feed) hasIdleTimeForParity(now units.Instant) bool {
	s, b := &f.stream, &f.bottleneck
	if f.cover.wanted < 1 || b.rate == 0 || s.layer == media.NoLayer || s.midFrame || s.pending() != nil {
		return false
	}
	nextFrame := s.captured.Add(s.age + f.view.Ladder[s.layer].Interval)
	return max(b.free, now).Add(b.rate.TimeFor(wire.MaxPayload/2)) < nextFrame
}

// sendParity covers the packets since the last keyframe that could still be on
// time, and reports whether there were any.
func (f *Feed) sendParity(now units.Instant) bool {
	c, log := &f.cover, &f.repairs.Log
	if c.owed, c.wanted = max(c.owed-1, 0), max(c.wanted-1, 0); c.owed < 1 {
		c.paidTo = log.Head()
	}
	f.excuseWindow(now)
	size := f.SendParity(now, &f.repairs.Stream, parity.MaxWindow, f.oldestOnTime(now))
	if size > 0 {
		c.covered = log.Head()
		f.Counts.Repair += f.paced(now, size)
	}
	return size > 0
}
