package feed

import (
	"time"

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
func (tr *track) owesParity(now units.Instant) bool {
	c, s := &tr.cover, &tr.stream
	if c.owed < 1 || s.midFrame && tr.repairs.Log.Head()-c.paidTo < parity.MaxWindow*3/4 {
		return false
	}
	p := s.pending()
	switch {
	case p == nil:
		return !s.midFrame
	case p.First && (p.Keyframe || s.backlog(now) > tr.protection.spare/2), s.keyframeAhead() != nil:
		return false
	}
	rest := onWire(s.restOfFrame(&tr.plan.view.Ladder[s.layer]))
	rest += units.Bytes(float64(rest)*tr.protection.share + c.owed*wire.MaxPayload)
	return tr.link.spare(p.Captured, now.Add(tr.link.queued(now)+tr.pacing.linkRate().TimeFor(rest))) > tr.link.Gauge.Margin()
}

// hasIdleTimeForParity reports whether more is wanted, and the link would otherwise stand idle until the next frame.
func (tr *track) hasIdleTimeForParity(now units.Instant) bool {
	s, b := &tr.stream, &tr.pacing.bottleneck
	if tr.cover.wanted < 1 || b.rate == 0 || s.layer == media.NoLayer || s.midFrame || s.pending() != nil {
		return false
	}
	nextFrame := s.captured.Add(s.age + tr.plan.view.Ladder[s.layer].Interval)
	return max(b.free, now).Add(b.rate.TimeFor(wire.MaxPayload/2)) < nextFrame
}

// sendParity covers the packets since the last keyframe that could still be on
// time, and reports whether there were any.
func (tr *track) sendParity(now units.Instant) bool {
	c, log := &tr.cover, &tr.repairs.Log
	if c.owed, c.wanted = max(c.owed-1, 0), max(c.wanted-1, 0); c.owed < 1 {
		c.paidTo = log.Head()
	}
	tr.link.excuseWindow(now)
	size := tr.link.SendParity(now, &tr.repairs.Stream, parity.MaxWindow, tr.oldestOnTime(now))
	if size > 0 {
		c.covered = log.Head()
		tr.link.Counts.Repair += tr.paced(now, size)
	}
	return size > 0
}

// parityEarned returns the parity that a packet of video earns, if it is sent now.
//
// Time that a packet spends waiting is time in which no parity can save it. So the
// later the video is, the more of the room is left for catching up.
func (tr *track) parityEarned(now units.Instant) float64 {
	const leastSpare, token = 50 * time.Millisecond, 0.001 // a token share still earns a keyframe its one packet
	g := &tr.protection
	if !g.byChance() {
		return g.share
	}
	room := g.room.rate.Times(firm)
	if train := tr.link.Pacer.Train(); train.ID != 0 {
		room = min(room, train.Rate-g.room.video)
	}
	waiting := tr.stream.backlog(now) + tr.pacing.bottleneck.wait(now)
	room = room.Times(max(0, 1-yielded*float64(waiting)/float64(max(g.spare, leastSpare))))
	return max(token, g.share*min(1, float64(room)/float64(g.rate)))
}

// parityIfBelated returns the parity that a packet earns by leaving too late for a repair,
// as the end of a keyframe does, and what has waited behind one or for a stalled relay.
func (tr *track) parityIfBelated(now units.Instant, p *media.Packet) float64 {
	if tr.protection.belated == 0 || parity.Repairable(tr.link.spare(p.Captured, now.Add(tr.link.queued(now))), tr.link.Gauge.RTT) {
		return 0
	}
	return tr.protection.belated
}
