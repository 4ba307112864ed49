package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// From so much noise on, a lump of jitter can pass for a queue.
	lumpy = 2 * time.Millisecond
	// Clusters that are further apart than this are of different searches.
	betweenSearches = time.Second
	// doubtLasts leaves time to find a policer, and to leave a layer that it forbids, within 30 s.
	doubtLasts = 6 * time.Second
)

// doubt is a queue that only one search has shown, through jitter. A queue ends the search for a
// bucket, and nothing probes past the top layer's edge. So one that is not there would hide a policer for good.
type doubt struct {
	since   units.Instant // zero if there is none
	sounded units.Bitrate // what has been searched, were the link a policer
}

// doubtQueue is called when a cluster has shown a queue.
func (b *Bounds) doubtQueue(now units.Instant, g *path.Gauge) {
	switch d := &b.doubt; {
	case b.before.Limiter == Unknown && g.Noise >= lumpy:
		d.since = now
	case now.Sub(d.since) > betweenSearches:
		d.since = 0
	}
}

// lapseQueue forgets a queue that nothing has borne out, and what was proved by it.
func (b *Bounds) lapseQueue(now units.Instant) {
	d, e := &b.doubt, &b.known
	if d.since == 0 || now.Sub(d.since) < doubtLasts || now.Sub(b.cluster.last) < betweenSearches {
		return
	}
	if e.Limiter == Queue && b.congested < d.since {
		e.Limiter, e.Searched = Unknown, min(e.Searched, d.sounded)
		e.Low = min(e.Low, e.Searched)
	}
	d.since = 0
}
