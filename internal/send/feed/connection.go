package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/parity"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// unsentRetry is how often a feed that waits for the kernel looks again.
	unsentRetry = 2 * time.Millisecond
	// maxBacklog is how much a feed lets wait for TCP's congestion window. That much shows
	// in the reports as a queue, as on any full link, and keeps the window in use, so
	// that it grows. The rest waits in the feed, where late frames are dropped.
	maxBacklog = 50 * time.Millisecond
	// Any burst leaves up to burstBacklog waiting. More means that the window is too small.
	burstBacklog = 20 * time.Millisecond
	// paddingBacklog outlasts unsentRetry, so padding that waits for the window keeps it full.
	paddingBacklog = 3 * time.Millisecond
)

// connection is the carrier that is one TCP connection. It loses nothing: a loss shows as a
// delay of all that follows it, and as a smaller window.
type connection struct {
	datagrams
	timeout timeout
	resends resends
	awaited bool // the kernel, when a cramped connection was last asked

	aloft     units.Instant // when the feed was last on a layer above the base
	aloftRate units.Bitrate // that layer's
}

func (*connection) ordered() bool { return true }
func (*connection) lingers() bool { return true }

func (c *connection) erases(link parity.Path) (parity.Path, bool) { return link, false }

func (c *connection) backlog() time.Duration { return c.link.TCP.Backlog(c.link.Session) }

func (c *connection) finish(units.Instant) bool { return !c.link.TCP.Unsent(c.link.Session) }

// TCP is mending it already. What was never written, the reports show.
func (*connection) nacked(units.Instant, uint16) {}

func (c *connection) read(now units.Instant, report *wire.Report) {
	const drains = 3 * time.Second // what a higher layer has left in a fallen link and in the kernel
	g := &c.link.Gauge
	if l := max(c.track.stream.layer, c.plan.decision.Layer); l > media.Base {
		c.aloft, c.aloftRate = now, c.plan.view.Ladder[l].Rate
	}
	g.Ordered, g.Sheddable, g.Resent = true, c.aloft != 0 && now.Sub(c.aloft) < drains, c.link.describeConnection(now).Resent
	if c.subflows != nil {
		c.subflows.readTrail(report)
	}
}

func (c *connection) learn(now units.Instant, samples []path.Sample) {
	if s := c.subflows; s != nil {
		s.watchFirst(now, len(samples))
	}
}

// On a link that has fallen under the layer, CoDel answers a standing queue by dropping
// TCP's repairs too. Nothing is then delivered until the connection has to be reset.
func (c *connection) growth() time.Duration {
	const fallen = 30 * time.Millisecond
	if g := &c.link.Gauge; g.Ordered && g.Sheddable && !g.ByChance() && g.Busy.Rate() < c.aloftRate {
		return fallen
	}
	return maxGrowth
}

// Reports would tell of a shrunken window a round trip later, and by then the queue would outlast the deadline.
func (c *connection) opens(now units.Instant) (window, stalled units.Instant) {
	window = now
	allowed := c.track.allowedBacklog(now)
	if excess := c.backlog() - allowed; excess > 0 {
		if allowed < burstBacklog { // no packet will be sent behind enough to say so
			c.link.Gauge.Withheld = now
		}
		window = now.Add(max(excess/2, unsentRetry))
	}
	return window, c.stalledUntil(now)
}

// What waits for TCP's window leaves in bursts, as acknowledgements open it. Behind a queue of a few packets each burst
// loses one, which halves the window, so that more waits. So a connection that the gauge finds cramped is paced evenly,
// and is given a packet only when it holds none.
func (c *connection) takes(now units.Instant) units.Instant {
	if !c.link.Gauge.Cramped {
		return now
	}
	if c.backlog() > 0 {
		c.awaited = true
		c.track.noteWithheld(now)
		return now.Add(unsentRetry / 2)
	}
	if c.awaited {
		c.awaited = false
		c.link.Pacer.Resume(now)
	}
	return now
}

// noteWithheld tells the gauge that the carrier takes no packet, if that holds up a probe or the video.
func (tr *track) noteWithheld(now units.Instant) {
	if tr.link.Pacer.Train().Clocked || tr.stream.backlog(now) > burstBacklog {
		tr.link.Gauge.Withheld = now
	}
}

// windowIsFull reports whether a probe's padding must wait for TCP.
func (ln *link) windowIsFull() bool {
	return ln.Pacer.Train().Clocked && ln.carrier.backlog() > paddingBacklog
}

// excuseWindow keeps a packet's wait for TCP's window from being held against the link.
// A probe that is clocked by the window never waits for long, so there any wait counts.
func (ln *link) excuseWindow(now units.Instant) {
	if wait := ln.carrier.backlog(); wait > burstBacklog || wait > 0 && ln.Pacer.Train().Clocked {
		ln.Gauge.Withheld = now
	}
}
