package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A loop that is awake costs a twentieth of a core, so they are filled one after another. A session stays on its
// loop for life, and any standby may become a viewer, so a loop's weight counts both alike.
const (
	// DefaultFill is the weight at which the next loop is woken: a relay's usual share, with as many standbys.
	DefaultFill = 640
	// A camera comes before its viewers, so room is kept beside it for the usual number.
	usualAudience = 12
	// One camera takes so many parts in ten of a loop before it spreads. The last viewer waits for all the others' packets.
	helpingTenths = 3
)

func (o *outlet) weight() int {
	if o.remote() {
		return o.audience
	}
	return max(o.audience, usualAudience)
}

// Place implements session.Loop. All of a camera's sessions are on one loop, but for the viewers that it has no room for.
func (r *Relay) Place(request session.Request) (loop int, ok bool) {
	to, c := r, r.cameras[request.Camera]
	switch {
	case IsNeighbour(request):
		return r.first().index, true
	case c != nil && request.Role != session.Watch:
		to = c.r
	case r != r.first(): // which has chosen this one
	case c == nil:
		to = r.firstWithRoom()
	default:
		to = c.loopForViewer()
	}
	if to != r && !r.several {
		r.several, r.published.stale = true, true
	}
	if to != r || c == nil {
		return to.index, true
	}
	_, missed := r.grip.take(r.lag.now, c.r, false)
	return r.index, missed == 0
}

func (m *machine) firstWithRoom() *Relay {
	for _, l := range m.loops {
		if l.weight < m.config.Fill && l.expected().Loop < roomy.loop {
			return l
		}
	}
	return m.lightest()
}

func (c *camera) loopForViewer() *Relay {
	fill, lightest := c.r.config.Fill, c.r.lightest()
	helping := fill * helpingTenths / 10
	takes := func(o *outlet) bool {
		return o.audience < helping && o.r.audience < max(fill, lightest.audience)+fill/8 && !o.r.overworked()
	}
	if takes(&c.outlet) {
		return c.r
	}
	if i := slices.IndexFunc(c.remotes, takes); i >= 0 {
		return c.remotes[i].r
	}
	if c.outlet.audience < helping { // it is no crowd, and worth waking no loop for
		return c.r.firstWithRoom()
	}
	return lightest
}

// lightest returns the loop with the least weight, of those that are not overworked.
func (m *machine) lightest() (best *Relay) {
	for _, l := range m.loops {
		if (best == nil || l.weight < best.weight) && !l.overworked() {
			best = l
		}
	}
	return best
}

// overworked reports whether a loop is short of time that another has. Where
// all are about as busy, to spread a camera's viewers would only add to the work.
func (r *Relay) overworked() bool {
	const margin = 0.2
	own := r.expected().Loop
	return own >= roomy.loop && slices.ContainsFunc(r.loops, func(l *Relay) bool { return l.expected().Loop < own-margin })
}
