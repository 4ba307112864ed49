package check

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	// memory is how long a capture is kept. A frame that cannot be found is too
	// old or made up, and breaks a promise either way.
	memory = record.Skew + 4*time.Second
	// A layer may have keyframeBudget keyframes in any keyframeWindow.
	keyframeBudget = 10
	keyframeWindow = 5 * time.Second
)

// camera is what one camera captured lately, and where its video went.
type camera struct {
	*scenario.Camera
	ladder ladder
	paths  []path
	uplink uplinkTerms
	// delay is the longest deadline of the delayed viewers who ever watch it. Relays may pass it on for that long, toward them.
	delay time.Duration

	mu        sync.RWMutex
	captures  []capture // a ring
	newest    int
	made      [maxLayers]uint32          // frames so far
	keyframes [maxLayers][]time.Duration // the last keyframeBudget
	tallies   tallies

	wireMu   sync.Mutex
	hops     []hop
	lateHops []hop         // of frames that only a delayed viewer may be sent
	pulls    []hop         // the times in which a relay, to, asked another, from, for it
	losses   map[int]Times // as a viewer's, by the Drop's To
	stale    staleWrites
	bytes    Bytes
}

// capture is one instant, as each layer encoded it.
type capture struct {
	at     time.Duration
	stamp  uint32
	layers [maxLayers]encoding
}

type encoding struct {
	number   uint32 // in its layer, from 1; zero if the layer has no such frame
	size     uint32
	digest   uint32
	keyframe bool
}

// hop is a time in which video went from one relay, or the camera, to another.
type hop struct {
	from, to    int
	first, last time.Duration
}

func newCamera(of *scenario.Camera, paths []path, memory time.Duration) *camera {
	frames := int(memory/of.FrameTime()) + 1
	return &camera{Camera: of, ladder: of.Layers, paths: paths, captures: make([]capture, frames), losses: map[int]Times{}}
}

func (c *camera) capture(e record.Capture) {
	c.mu.Lock()
	defer c.mu.Unlock()
	slot := c.slot(e.Stamp, maxLayers)
	if slot == nil || slot.at != e.At {
		c.newest = (c.newest + 1) % len(c.captures)
		slot = &c.captures[c.newest]
		*slot = capture{at: e.At, stamp: e.Stamp}
	}
	c.made[e.Layer]++
	slot.layers[e.Layer] = encoding{c.made[e.Layer], uint32(e.Size), e.Digest, e.Keyframe}
	if !e.Keyframe {
		return
	}
	c.tallies[KeyframeBudget].Checked++
	recent := c.keyframes[e.Layer]
	if len(recent) == keyframeBudget {
		if took := e.At - recent[0]; took < keyframeWindow {
			c.tallies[KeyframeBudget].fail(e.At, "layer %d made %d keyframes in %s", e.Layer, keyframeBudget+1, brief(took))
		}
		recent = slices.Delete(recent, 0, 1)
	}
	c.keyframes[e.Layer] = append(recent, e.At)
}

// slot looks for a stamp among the newest captures, no more than depth of them.
func (c *camera) slot(stamp uint32, depth int) *capture {
	i := c.newest
	for range depth {
		if slot := &c.captures[i]; slot.stamp == stamp && slot.layers != [maxLayers]encoding{} {
			return slot
		}
		if i--; i < 0 {
			i = len(c.captures) - 1
		}
	}
	return nil
}

// find returns the capture with a stamp. If there is none, it is dated long ago.
func (c *camera) find(stamp uint32) capture {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if slot := c.slot(stamp, len(c.captures)); slot != nil {
		return *slot
	}
	return capture{at: -forever}
}

// layerOf returns the layer that has exactly these bytes, or NoPicture.
func (c *capture) layerOf(size units.Bytes, digest uint32) int {
	for layer, e := range c.layers {
		if e.number != 0 && e.digest == digest && units.Bytes(e.size) == size {
			return layer
		}
	}
	return NoPicture
}

func (c *camera) carry(e record.Carry, betweenRegions bool) {
	c.wireMu.Lock()
	defer c.wireMu.Unlock()
	if e.Kind == record.Ask {
		extend(&c.pulls, e)
		return
	}
	if e.From == record.NoRelay {
		c.bytes.Uplink += e.Size
	} else {
		c.bytes.Backbone += e.Size
	}
	if betweenRegions {
		c.bytes.BetweenRegions += e.Size
	}
	if e.Kind == record.Padding {
		return
	}
	previous := extend(&c.hops, e)
	if e.From == record.NoRelay {
		return
	}
	captured := c.find(e.Stamp).at
	c.stale.sent(e.At, previous, captured, max(deadline, c.delay), e.From, e.To)
	if age := e.At - captured; deadline <= age && age < c.delay && e.At-previous <= silence { // or it may be a write on waking
		extend(&c.lateHops, e)
	}
}

// extend adds a packet to the hop that it belongs to, and returns when the one before it went the same way.
func extend(hops *[]hop, e record.Carry) (previous time.Duration) {
	i := len(*hops) - 1
	for i >= 0 && ((*hops)[i].from != e.From || (*hops)[i].to != e.To) {
		i--
	}
	previous = -forever
	if i >= 0 {
		previous = (*hops)[i].last
	}
	if e.At-previous > silence {
		*hops = append(*hops, hop{e.From, e.To, e.At, e.At})
	} else {
		(*hops)[i].last = e.At
	}
	return previous
}

// sortHops puts hops that were recorded on different threads into one order.
func (c *camera) sortHops() {
	slices.SortFunc(c.hops, func(a, b hop) int {
		return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(a.from, b.from), cmp.Compare(a.to, b.to))
	})
}

// latest returns, of the hops that pass test, the one heard last as of t.
func (c *camera) latest(t time.Duration, test func(hop) bool) (latest hop, found bool) {
	for _, h := range c.hops {
		if h.first > t {
			break
		}
		if test(h) && (!found || min(h.last, t) >= min(latest.last, t)) {
			latest, found = h, true
		}
	}
	return latest, found
}

// feeds reports whether at t the camera's video passed through relay on its way to edge.
func (c *camera) feeds(relay, edge int, t time.Duration) bool {
	for range len(c.hops) + 1 { // a bound, should the hops form a loop
		if edge == relay {
			return true
		}
		into, found := c.latest(t, func(h hop) bool { return h.to == edge })
		if !found || into.from == record.NoRelay {
			break
		}
		edge = into.from
	}
	return false
}

// publishesTo reports whether at t the camera was sending to relay.
func (c *camera) publishesTo(relay int, t time.Duration) bool {
	home, found := c.latest(t, func(h hop) bool { return h.from == record.NoRelay })
	return found && home.to == relay
}

// keyframeWait returns what this camera adds to each limit that needs a keyframe.
func (c *camera) keyframeWait() time.Duration {
	if c.KeyframesOnRequest {
		return 0
	}
	return c.KeyframeEvery
}
