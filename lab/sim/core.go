package sim

import (
	"time"

	"github.com/steadycast/steadycast/internal/transport/throttle"
	"github.com/steadycast/steadycast/lab/vtime"
)

// core is the one CPU of a relay whose work takes time. Its loop and its handshakes share it evenly, as threads do.
type core struct {
	host       *host
	loop       chargedLoop
	handshakes handshakeQueue
	timer      *vtime.Timer
	busyUntil  time.Duration
	owed       time.Duration // to the loop, for the last step of a handshake
}

// newCore returns one of which the relay gets some share.
func newCore(h *host, share float64) *core {
	prices, budget := measured.at(share), new(throttle.NewBudget(1))
	c := &core{host: h, handshakes: handshakeQueue{prices: prices, budget: budget}}
	c.loop = chargedLoop{host: h, prices: prices, budget: budget, outbox: newOutbox(h, prices), began: h.Now(), reportedAt: h.Now(), dueBefore: h.Now()}
	c.timer = h.Timer(c.run)
	return c
}

// wake has the core look for work, as soon as it has finished what it is doing.
func (c *core) wake() { c.timer.Set(max(c.host.Now(), c.busyUntil)) }

// run begins the next piece of work, or sleeps until there is one.
func (c *core) run() {
	now := c.host.Now()
	if c.host.core != c || c.host.freezes > 0 {
		return
	}
	loopAt, handshakeAt := c.loop.readyAt(), c.handshakes.readyAt(now)
	switch {
	case handshakeAt <= now && (loopAt > now || c.owed <= 0):
		c.owed = c.handshakes.work(now)
		c.busyUntil = now + c.owed
	case loopAt <= now:
		took := c.loop.work()
		c.owed, c.busyUntil = c.owed-took, now+took
	default:
		c.timer.Set(min(loopAt, handshakeAt))
		return
	}
	c.timer.Set(c.busyUntil)
}

// wallAt returns the time of day for a Budget, which needs only its differences.
func wallAt(at time.Duration) time.Time { return wallZero.Add(at) }
