package bwe

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/probe"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Over TCP, a base keyframe that waits too long for the window is given up, and nothing is sent until the next. A window
// that is so seldom full never grows, and the viewer would stay dark. So padding keeps it full between those keyframes.

const (
	// A picture that has not flowed for flowsFor in the last darkFor is dark.
	flowsFor, darkFor = time.Second, 3 * time.Second
	// The window is opened so far beyond the pace, which leaves a keyframe no time to wait.
	overPace = 1.3
	// The padding goes on for priseFor in each priseEvery, since the window may not be all that is wrong.
	priseFor, priseEvery = 6 * time.Second, 18 * time.Second
)

// prise is such a stretch of padding.
type prise struct {
	stopped, flowed, began units.Instant
	resent                 int // by the connection, when it began
	cluster                probe.Cluster
}

// priseWindow returns the padding that opens a dark viewer's window, to the pace that its keyframes need.
func (p *Policy) priseWindow(now units.Instant, v *View, pace units.Bitrate) probe.Cluster {
	w, g := &p.prise, v.Gauge
	if v.Sending == media.NoLayer {
		w.stopped = now
	}
	if w.flowed == 0 || !g.Ordered || p.selector.Layer() > p.needs.Highest(media.Base) || now.Sub(w.stopped) > flowsFor {
		w.flowed = now
	}
	free := !p.Congested() && !p.Searching() && !p.selector.Starved() && !p.share.Crowded && !v.Hold && g.Standing < 3*g.Margin()
	dark := now.Sub(w.flowed) > darkFor && free
	if dark && g.Windowed() && (w.began == 0 || now.Sub(w.began) > priseEvery) {
		w.began, w.resent = now, g.Resent
	}
	switch {
	case !dark || now.Sub(w.began) > priseFor || g.Resent > w.resent || v.Sending != media.NoLayer:
		w.cluster = probe.Cluster{}
	case now >= w.cluster.Until:
		w.cluster = p.prober.Plain(now, pace.Times(overPace))
	}
	return w.cluster
}
