package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// way is one of a camera's paths, a route, and one of a viewer's paths.
type way struct {
	uplink int
	route  *route // nil if none is open
	own    int
}

// offer is what a way gives a viewer at one time.
type offer struct {
	way
	up    pathState // of the camera's path and the route's trunk
	trunk pathState
	down  pathState // of the rest of the route, and the viewer's path
}

func (v *viewer) offerOf(c *camera, w way, t time.Duration) offer {
	var r route
	if w.route != nil {
		r = *w.route
	}
	o := offer{w, c.paths[w.uplink].then(r.trunk).at(t), r.trunk.at(t), r.onward.then(v.paths[w.own]).at(t)}
	if v.OverTCP() {
		limit := v.paths[w.own].reno(t)
		o.down.capacity, o.down.least, o.down.most = min(o.down.capacity, limit), min(o.down.least, limit), min(o.down.most, limit)
	}
	if w.route == nil {
		o.down.down, o.down.capacity = true, 0
	}
	return o
}

// offerAt returns what the best way gave at t. It is for after the terms are worked out.
func (v *viewer) offerAt(w *watch, t time.Duration) offer {
	return v.offerOf(w.camera, w.ways.At(t), t)
}

// bestOffer returns that of the best way: a feasible one, with the highest target,
// and if possible no trace or heavy loss. Among equals it is the shortest route's.
func (v *viewer) bestOffer(w *watch, t time.Duration) (best offer) {
	c, highest := w.camera, -1
	for _, r := range w.routes {
		if !r.open.has(t) {
			continue
		}
		for uplink := range c.paths {
			for own := range v.paths {
				if o := v.offerOf(c, way{uplink, r, own}, t); c.merit(o.up, o.down) > highest {
					best, highest = o, c.merit(o.up, o.down)
				}
			}
		}
		if s := r.trunk.then(r.onward).at(t); s.capacity == Unlimited && !s.noisy {
			break // no longer route can do better
		}
	}
	// A detour that is not feasible is no route, so the usual one's return ends an outage.
	if highest < 0 || highest == 0 && best.route.length() > w.routes[0].length() {
		return v.offerOf(c, way{}, t)
	}
	return best
}

// merit ranks the ways to a viewer. It is zero for all that are not feasible.
func (c *camera) merit(up, down pathState) int {
	if _, infeasible := c.obstacle(up, down); infeasible {
		return 0
	}
	merit := 1 + 2*c.target(up, down)
	if !up.harsh && !down.harsh {
		merit++
	}
	return merit
}

func (c *camera) target(up, down pathState) int {
	return min(c.ladder.required(down.capacity, down.noisy), c.ladder.carried(up.capacity))
}

// bestUplink returns the best of the camera's paths at t, for a viewer with no limits of its own.
func (c *camera) bestUplink(t time.Duration) path {
	return slices.MaxFunc(c.paths, func(a, b path) int { return c.merit(a.at(t), path{}.at(t)) - c.merit(b.at(t), path{}.at(t)) })
}

// together returns what all of a viewer's paths give it on an offer's route:
// its C, and what that would be without the shared queues.
func (v *viewer) together(o offer, t time.Duration) (capacity, private units.Bitrate) {
	if len(v.paths) == 1 || o.down.down {
		return o.down.capacity, o.down.private
	}
	common := slices.Clone(v.paths[o.own]) // the links that all of them cross, which count once
	for _, p := range v.paths {
		if s := p.at(t); !s.down {
			capacity, private = capacity+s.capacity, private+s.private
			common = slices.DeleteFunc(common, func(l *link) bool { return !slices.Contains(p, l) })
		}
	}
	onward := o.route.onward.then(common).at(t)
	return min(capacity, onward.capacity), min(private, onward.private)
}
