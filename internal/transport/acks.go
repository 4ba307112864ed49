package transport

import (
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/transport/datachannel"
)

// A send costs as much as several more packets in one. So a channel's acknowledgement leaves with
// a frame or a control message if it can, and its timer is only for when there is none in time.

// How long after one acknowledgement the next may do so. A control message is taken sooner, since the two
// always make one train. A frame and an acknowledgement do only if the frame's packets are all of one size.
const ackWithFrame, ackWithControl = datachannel.Tick * 19 / 20, datachannel.Tick / 2

// channelTimer is a place in the engine's queue. All wait equally long, so that stays in order.
type channelTimer struct {
	due     units.Instant
	channel *channel // nil if it was stopped
}

// await has a channel advanced, if it needs that.
func (e *engine) await(c *channel) {
	if c.peer.owesAck = c.Owes(); !c.timed && c.Waiting() {
		c.timed, c.timer = true, e.timers.Head()
		e.timers.Push(channelTimer{e.now.Add(datachannel.Tick), c})
	}
}

func (e *engine) stopTimer(c *channel) {
	if c.timed {
		e.timers.At(c.timer).channel, c.timed = nil, false
	}
}

// advanceChannels advances those that are due, and returns when the next is.
func (e *engine) advanceChannels(now units.Instant) units.Instant {
	for ; e.timers.Len() > 0; e.timers.Pop() {
		first := *e.timers.Oldest()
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
