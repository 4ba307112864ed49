package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Admission cannot help a relay whose host takes CPU away from the viewers that it has. All their pictures
// would stop, so a loop that stays saturated lowers some to the middle layer, then to the base, and at last
// sends them to their standbys, or just away. It gives the layers back far more slowly.
const (
	// A loop is saturated over one share of its time or of the cores, if it is behind too, and at ease under the other.
	saturated, atEase = 0.88, 0.78
	// It waits so long in either state before it acts. A crowd that climbs saturates it too, and that passes.
	shedAfter, restoreAfter = 2 * time.Second, 5 * time.Second
	// It then changes so many layers a second, for each of its viewers.
	shedRate, restoreRate = 0.25, 0.05
	// handOnRate is the share of its viewers that it sends away in a second, once they have had no more than the base for handOnAfter.
	handOnRate, handOnAfter = 0.1, 3 * time.Second
	// One that has been swamped for collapsedAfter has next to no pictures left to spare. It takes all layers at collapseRate, and
	// dropAfter later, when the base layer's keyframes have come, drops that share of its viewers a second, with a standby or without.
	collapsedAfter, collapseRate = 400 * time.Millisecond, 5.0
	dropAfter, dropRate          = 1200 * time.Millisecond, 0.3
	// The collapse is over as soon as it has not stalled for caughtUp. Its means are seconds behind that.
	caughtUp = 150 * time.Millisecond
	// A loop's share leaves out its wait for a core before each turn. So one that is swamped sheds from this share on.
	involved = 0.5
	// One that has kept up for idleAfter, at under this share, has its CPU back. It admits those who insist, and restores as fast as it sheds.
	// It must not have stalled for unstalled either: a scheduler favours a thread that mostly sleeps, but only while it does.
	idle, idleAfter, unstalled = 0.3, 500 * time.Millisecond, time.Second

	deepest = media.MaxLayers - 1
)

// overload is how far a loop has lowered its viewers' layers.
type overload struct {
	depth             float64       // layers, on average
	calmAt, pressedAt units.Instant // when it was last not saturated, and last not at ease
	shedAt            units.Instant // when it last had more to shed, or no need to
	copedAt           units.Instant // when it was last not swamped
	owed              float64       // viewers to send away
	busyAt            units.Instant // when it was last not idle
	relieved          bool          // it has been idle for idleAfter
	regainedUntil     units.Instant // it has shed cameras, which do not come back with the layers, and so restores as fast
}

// shed acts on the share of its loop or of the cores that the relay has used in the last second.
func (r *Relay) shed(now units.Instant, elapsed time.Duration, share float64) {
	o, seconds := &r.strain.overload, min(elapsed, time.Second).Seconds()
	if share < saturated && (share < involved || !r.lag.swamped()) || !r.lag.behind() || now.Sub(r.lag.stalledAt) > lagMemory/4 {
		o.calmAt, o.shedAt = now, now
	}
	if share > atEase || o.calmAt != now {
		o.pressedAt = now
	}
	if o.calmAt == now || !r.lag.swamped() || now.Sub(r.lag.stalledAt) > caughtUp {
		o.copedAt = now
	}
	if share >= idle || r.lag.behind() {
		o.busyAt = now
	}
	before, collapsed := o.depth, now.Sub(o.copedAt) >= collapsedAfter
	switch o.relieved = now.Sub(o.busyAt) >= idleAfter && now.Sub(r.lag.stalledAt) >= unstalled; {
	case o.relieved, now < o.regainedUntil && now.Sub(o.pressedAt) >= unstalled:
		o.depth = max(o.depth-shedRate*seconds, 0)
	case now.Sub(o.pressedAt) >= restoreAfter:
		o.depth = max(o.depth-restoreRate*seconds, 0)
	case collapsed && o.depth < deepest:
		o.depth, o.shedAt = min(o.depth+collapseRate*seconds, deepest), now
	case collapsed && now.Sub(o.shedAt) >= dropAfter:
		o.owed = min(o.owed, 1) + dropRate*seconds*float64(r.feeds)
		r.handOn(now)
		r.dropViewers()
	case now.Sub(o.calmAt) < shedAfter:
	case o.depth < deepest:
		o.depth, o.shedAt = min(o.depth+shedRate*seconds, deepest), now
	case now.Sub(o.shedAt) >= handOnAfter:
		o.owed = min(o.owed, 1) + handOnRate*seconds*float64(r.feeds)
		r.handOn(now)
	}
	if before == 0 && o.depth == 0 {
		return
	}
	for _, c := range r.cameras {
		for _, w := range r.watchersOf(c) {
			w.feed.SpareRelay(o.ceiling(w))
		}
	}
}

// ceiling gives each viewer a fixed place in the queue, so that the same ones stay lowered.
func (o *overload) ceiling(w *watcher) media.Layer {
	place := float64(uint64(w.id)/uint64(len(w.r.loops))*0x9e3779b97f4a7c15>>32) / (1 << 32)
	return deepest - media.Layer(o.depth+place)
}

// handOn closes the sessions of viewers whose standbys have room, which they take up at once.
func (r *Relay) handOn(now units.Instant) {
	o := &r.strain.overload
	for _, c := range r.camerasByName() {
		for _, w := range c.watchers {
			if o.owed >= 1 && w.r == r && w.steered && w.partner != r.config.Address && r.open(now, w.partner, true) {
				o.owed--
				r.cluster.Promise(w.partner)
				r.condemn(w.id)
			}
		}
	}
}

// dropViewers closes as many sessions as are still owed. It goes camera by camera, since one that nobody watches costs less too.
func (r *Relay) dropViewers() {
	o := &r.strain.overload
	for _, c := range r.camerasByName() {
		for _, w := range c.watchers {
			if o.owed >= 1 && w.r == r {
				o.owed--
				r.condemn(w.id)
			}
		}
	}
}

// lowered returns the most layers that any loop has taken from its viewers, on average.
func (m *machine) lowered() (depth float64) {
	for _, l := range m.loops {
		depth = max(depth, l.strain.overload.depth)
	}
	return depth
}
