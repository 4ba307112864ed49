package check

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/lab/record"
)

// A packet lost this long before a freeze, or this far into it, may have caused it.
const lostBefore, lostInto = deadline, freezeLimit

// Drop implements record.Sink. Only random loss is of interest. What a queue or
// a policer drops is the system's own doing, or that of cross traffic, which
// the scenario accounts for as it does for outages.
func (c *Checker) Drop(e record.Drop) {
	switch {
	case !e.Random:
	case e.Viewer == record.NoViewer:
		c.cameras[e.Camera].lose(e.At, e.To)
	default:
		c.viewers[e.Viewer].lose(e.At)
	}
}

// excusedBy returns the instants at which a freeze may begin, given a loss at t.
func excusedBy(t time.Duration) Span { return Span{t - lostInto, t + lostBefore + 1} }

// lose notes a loss on the viewer's path, and forgets those that the picture
// has since run through. So what is kept grows with freezes, and not with losses.
func (v *viewer) lose(at time.Duration) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if n := len(v.runs); n > 0 {
		first, last := v.runs[n-1].first.delivered, v.runs[n-1].last.delivered
		from, to := v.losses.search(first), v.losses.search(last)
		if from < to && v.losses[from].From < first {
			from++
		}
		v.losses = slices.Delete(v.losses, from, to)
	}
	v.losses.insert(excusedBy(at))
}

// lose notes a loss on the way to a relay, or with NoRelay on the uplink. Any
// viewer may need it, so it is kept: at most one span for each 600 ms.
func (c *camera) lose(at time.Duration, to int) {
	c.wireMu.Lock()
	defer c.wireMu.Unlock()
	losses := c.losses[to]
	losses.insert(excusedBy(at))
	c.losses[to] = losses
}

// lostAround reports whether a packet of the viewer's, or of its camera's on
// the way to it, was lost about the time when a freeze began.
func (v *viewer) lostAround(fz *freeze) bool {
	for to, losses := range fz.watch.camera.losses {
		if losses.has(fz.From) && (to == record.NoRelay || v.crosses(to, fz.From)) {
			return true
		}
	}
	return v.losses.has(fz.From)
}

// disturbed returns the time in which the links are a reason for a freeze. As
// first read, that is all the time on a path that ever loses a packet.
func (v *viewer) disturbed() Times {
	if v.reading == original {
		return union(v.impaired, v.harsh)
	}
	var lost Times
	for i := range v.freezes {
		lost.addIf(v.lostAround(&v.freezes[i]), v.freezes[i].Span)
	}
	return union(v.contested, lost)
}
