package wayback

import (
	"time"

	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Two clocks part by less than one in quartz, or by one in parting if NTP slews them.
	quartz, parting = 4000, 800
	// A path that shortens twice within moving, by more than quartz explains, may be doing so all the time.
	moving = 4 * time.Second
)

// exchange is a Ping, and the Pong that told it the time.
type exchange struct {
	asked, answered control.Stamp
	arrived         units.Instant
	back            time.Duration
	clock           media.Timestamp
}

// over returns how much higher a bound e gives the receiver than another exchange does.
func (e exchange) over(other exchange) time.Duration {
	return e.clock.Sub(other.clock.Add(time.Duration(int32(e.asked-other.asked)) * time.Millisecond))
}

// legacy is a credit that rests on what the receiver holds, and not on a test of this session.
//
// A receiver's bound on the camera's clock is true whichever relay proved it. So if it has heard a Pong, and
// its own bound is lower by some credit, that Pong was surely so much too high. So is each later one, less what
// the path has shortened by. Left to itself, the bound must wane as fast as two clocks may part.
//
// Clocks that part can hide a shorter path from the Pongs, and a queue the other way can hide it from
// the round trip. So both are watched, and what either shows comes off for good.
type legacy struct {
	credit time.Duration // or zero
	floor  exchange      // it is true of any that is no lower
	fell   units.Instant // when one last was
	there  time.Duration // the least delay toward the receiver, which no queue may raise
	rest   time.Duration // of the round trip, beyond the credit
}

// Renew returns how much of the credit that the receiver holds is true of a Ping, which is being
// answered with that Pong. Call Credit first. It needs no test, and never lowers the receiver's bound.
func (b *Bound) Renew(arrived units.Instant, ping control.Ping, pong control.Pong) time.Duration {
	newest, last := exchange{ping.Sent, pong.Sent, arrived, b.back, pong.Clock}, b.recent[0]
	if jump := newest.clock.Sub(last.clock.Add(arrived.Sub(last.arrived))); jump.Abs() > b.tolerance() {
		b.legacy, b.recent = legacy{}, [len(b.recent)]exchange{} // another camera, or another way to it
	}
	if ping.WayBack == 0 {
		b.legacy = legacy{}
	}
	b.legacy.follow(newest, b.there)
	for _, heard := range b.recent {
		if heard.answered == ping.Echo && heard.arrived != 0 && b.thereAt != 0 {
			b.inherit(heard, newest, ping.WayBack)
		}
	}
	copy(b.recent[1:], b.recent[:])
	b.recent[0] = newest
	b.legacy.drift(b.recent[:])
	return b.legacy.credit
}

// inherit takes what the receiver held once it had heard an exchange, if that is more than the legacy.
func (b *Bound) inherit(heard, newest exchange, held time.Duration) {
	roundTrip := wrapped(b.there + heard.back)
	// A bound may lie a little under the truth, which must not add up from one relay to the next.
	credit := min(held, b.asymmetry.Back(min(roundTrip, b.rtt))) - rounding
	l := legacy{credit: credit, floor: heard, there: b.there, rest: roundTrip - credit}
	if l.follow(newest, b.there); l.credit > b.legacy.credit {
		b.legacy = l
	}
}

// follow takes off the credit what an exchange shows the path to have shortened by.
func (l *legacy) follow(e exchange, there time.Duration) {
	if l.credit <= 0 {
		return
	}
	if over := e.over(l.floor); over < 0 {
		// While the path is seen to move, nothing shows how far the clocks do.
		if since := e.arrived.Sub(l.fell); since < moving && -over > since/quartz {
			over -= since / parting
		}
		l.credit, l.floor, l.fell = l.credit+over, e, e.arrived
	}
	l.there = min(l.there, there)
	if l.credit = min(l.credit, wrapped(l.there+e.back)-l.rest); l.credit <= 0 {
		*l = legacy{}
	}
}

// drift raises the floor behind exchanges that have all been higher, by more than they differ.
// What the clocks have parted by would otherwise hide as much of a later fall. It comes off
// the credit too, which costs little with quartz, and leaves nothing to renew while a clock is slewed.
func (l *legacy) drift(recent []exchange) {
	if l.credit == 0 || recent[len(recent)-1].arrived == 0 {
		return
	}
	lowest, spread := recent[0], time.Duration(0)
	for _, e := range recent {
		if e.over(lowest) < 0 {
			lowest = e
		}
	}
	for _, e := range recent {
		spread = max(spread, e.over(lowest))
	}
	if lowest.clock = lowest.clock.Add(-spread - time.Millisecond); lowest.over(l.floor) > 0 {
		l.credit, l.floor = max(0, l.credit-lowest.over(l.floor)), lowest
	}
}
