package transport

import (
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"

	"github.com/steadycast/steadycast/internal/base/ring"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/datachannel"
)

// A send costs as much as several more packets in one. So a channel's acknowledgement leaves with
// a frame or a control message if it can, and its timer is only for when there is none in time.

// How long after one acknowledgement the next may do so. A control message is taken sooner, since the two
// always make one train. A frame and an acknowledgement do only if the frame's packets are all of one size.
// So on a calm channel frames take none, and it waits for the next Pong.
const ackWithFrame, ackWithControl = datachannel.Tick * 19 / 20, datachannel.Tick / 2

// channelTimers is one of the engine's queues. All in it wait equally long, so it stays in order.
type channelTimers = ring.Ring[channelTimer]

type channelTimer struct {
	due     units.Instant
	channel *channel // nil if it was stopped
}

// await has a channel advanced, if it needs that.
func (e *engine) await(c *channel) {
	if c.timers == &e.lulls && !c.Owes() {
		e.stopTimer(c)
	}
	if c.peer.owesAck, c.peer.calm = c.Owes(), c.Calm(); c.timers != nil || !c.Waiting() {
		return
	}
	timers, wait := &e.ticks, datachannel.Tick
	if c.Calm() {
		timers, wait = &e.lulls, datachannel.Lull
	}
	c.timers, c.timer = timers, timers.Head()
	timers.Push(channelTimer{e.now.Add(wait), c})
}

func (e *engine) stopTimer(c *channel) {
	if c.timers != nil {
		c.timers.At(c.timer).channel, c.timers = nil, nil
	}
}

// advanceChannels advances those that are due, and returns when the next is.
func (e *engine) advanceChannels(now units.Instant) units.Instant {
	return min(e.advanceTimers(now, &e.lulls), e.advanceTimers(now, &e.ticks))
}

func (e *engine) advanceTimers(now units.Instant, timers *channelTimers) units.Instant {
	for ; timers.Len() > 0; timers.Pop() {
		first := *timers.Oldest()
		c := first.channel
		if c == nil {
			continue
		} else if first.due > now {
			return first.due
		}
		switch e.stopTimer(c); {
		case c.peer.state != open:
		case e.config.Guard.Try(c.peer.id, c.Advance):
			c.peer.acked = e.now
			e.await(c)
		default:
			e.end(c.peer, panicked)
		}
	}
	return units.Never
}

// piggyback sends a session's acknowledgement with what it has just been sent, unless the last is too recent.
func (e *engine) piggyback(p *peer, spacing time.Duration) {
	if !p.owesAck || e.now.Sub(p.acked) < spacing || p.Route.Link != e.port {
		return
	}
	c := p.channel
	p.owesAck, p.acked = false, e.now
	if record, ok := c.seal(&protocol.ApplicationData{Data: c.TakeAck()}); ok {
		e.outbox.AddSealed(e.now, &p.Stream, record)
	}
	if !c.Waiting() {
		e.stopTimer(c)
	}
}
