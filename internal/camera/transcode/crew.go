package transcode

import (
	"context"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// Crew has one camera transcoded, by one transcoder after another. It has no clock of its own, and acts as each unit comes.
// Its exported fields are set before the first Review.
type Crew struct {
	Settings
	Units *source.Replay
	// Reserve is a Budget's, for all that the camera takes of its own gateway.
	Reserve func(cores float64) bool
	// Pool is nil for a gateway that is alone.
	Pool Pool
	// Home, if set, stands in for Local.
	Home func(reserve func(cores float64) bool) Transcoder
	// Keyframes counts viewers' requests, as a Job's does.
	Keyframes func(layer int) uint32
	// Observers are shown each picture once, and Write is given the frames.
	Observers source.Observers
	Write     func(client.Frame)

	running  sync.WaitGroup
	home     account
	strained atomic.Bool // a transcoder of its own gateway is
	away     atomic.Bool // another gateway's leads

	mu     sync.Mutex
	orders Orders
	// lead makes the frames. next, if there is one, stands by or is about to take over.
	lead, next *shift
	layers     [media.MaxLayers]splicer
	observed   [mostAwaited]int // units' numbers, each at its remainder
	size       Size
	stats      encode.Stats
	placing    placing
	denied     bool // the last transcoder had no room, and there is no other
}

// Progress is how a crew is doing.
type Progress struct {
	// Made counts the wanted layers that have cores. Denied says that there are none even to decode it.
	Made   int
	Denied bool
	Behind time.Duration // see Picture
}

// Review takes the orders that go with the newest unit, which has been added to Units. Transcoders that it starts end with ctx.
func (c *Crew) Review(ctx context.Context, o Orders) Progress {
	now, newest := time.Now(), c.Units.Newest()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.orders = o
	c.placing.restart.add(newest)
	for _, s := range c.shifts() {
		s.pace.review(now, newest.Nth, o, &c.placing.restart)
	}
	c.place(ctx, now)
	for _, s := range c.shifts() {
		s.job.Direct(c.ordersFor(s))
	}
	for layer := range c.layers {
		c.release(now, layer)
	}
	c.away.Store(c.lead != nil && c.lead.helper != nil)
	if c.lead == nil {
		return Progress{Denied: c.denied}
	}
	return Progress{Made: bits.OnesCount8(uint8(c.lead.status.Granted & o.Wanted)), Denied: c.denied, Behind: c.lead.behind}
}

// Working reports whether it has a transcoder.
func (c *Crew) Working() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lead != nil
}

// Withholding reports whether the last picture that it decoded was not known to be whole.
func (c *Crew) Withholding() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.lead != nil && c.lead.damaged
}

// Rest ends its transcoders, and returns once they have given back their cores. It must not be called during a Review.
func (c *Crew) Rest() {
	c.mu.Lock()
	for _, s := range c.shifts() {
		c.end(s)
	}
	c.layers, c.observed, c.size = [media.MaxLayers]splicer{}, [mostAwaited]int{}, Size{}
	c.placing.displaced, c.denied = false, false
	c.away.Store(false)
	c.mu.Unlock()
	c.running.Wait()
}

// Strained reports whether its own gateway decodes it with no time to spare. Only Linux can tell.
func (c *Crew) Strained() bool { return c.strained.Load() }

// Away reports whether another gateway transcodes it.
func (c *Crew) Away() bool { return c.away.Load() }

// TakeStats returns the figures, and starts them anew.
func (c *Crew) TakeStats() (s encode.Stats) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s, c.stats = c.stats, encode.Stats{}
	return s
}

// The lock is held in all that follow.

func (c *Crew) shifts() (all []*shift) {
	for _, s := range [...]*shift{c.lead, c.next} {
		if s != nil {
			all = append(all, s)
		}
	}
	return all
}

func (c *Crew) ordersFor(s *shift) Orders {
	o := c.orders
	if s.standby {
		o.Wanted, o.Standby = 0, true
	}
	return o
}

// start runs a shift, at its helper or else at home.
func (c *Crew) start(ctx context.Context, now time.Time, s *shift) *shift {
	s.crew, s.began, s.pace.began = c, now, now
	s.job = &Job{Settings: c.Settings, Units: c.Units, Size: c.size, Reports: s, Keyframes: s.keyframes}
	for layer := range c.Ladder {
		s.before[layer] = c.Keyframes(layer)
	}
	s.job.Direct(c.ordersFor(s))
	ctx, s.stop = context.WithCancel(ctx)
	transcoder := c.transcoderOf(s)
	c.running.Go(func() {
		err := contain.Call(func() error { return transcoder.Run(ctx, s.job) })
		c.mu.Lock()
		defer c.mu.Unlock()
		s.returned, s.failure = true, err
	})
	return s
}

func (c *Crew) transcoderOf(s *shift) Transcoder {
	if s.helper != nil {
		return s.helper
	}
	var held float64
	reserve := func(cores float64) bool {
		if s.overdraws.Load() {
			return c.home.change(&held, cores, c.Pool.Overdraw)
		}
		return c.home.change(&held, cores, c.Reserve)
	}
	if c.Home != nil {
		return c.Home(reserve)
	}
	return Local{Reserve: reserve}
}

// end does not wait. If the shift led, any next one does now.
func (c *Crew) end(s *shift) {
	s.stop()
	s.ended = true
	if s.helper == nil {
		c.strained.Store(false)
	}
	if s == c.lead {
		c.lead = c.next
	}
	c.next = nil
}

// account adds up a camera's cores at its own gateway, where one transcoder may begin before the last has ended.
type account struct {
	mu     sync.Mutex
	shares map[*float64]struct{}
}

func (a *account) change(share *float64, cores float64, reserve func(float64) bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	total := cores
	for other := range a.shares {
		if other != share {
			total += *other
		}
	}
	if !reserve(total) {
		return false
	}
	if a.shares == nil {
		a.shares = map[*float64]struct{}{}
	}
	*share, a.shares[share] = cores, struct{}{}
	if cores == 0 {
		delete(a.shares, share)
	}
	return true
}
