package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A fault can leave all of a camera's viewers on another relay. The camera is
// then handed over to them, between two frames. That spares the backbone, and
// leaves each of them one relay to lose and not two.

// A camera follows viewers who have been on its standby for deserted. Then
// those who pull it are told, and connect to the standby while it stays for firstEviction.
const deserted = 3 * time.Second

// following is a camera's wish to be where its viewers are.
type following struct {
	homeAt units.Instant // when it last had no reason to move
}

func (c *camera) reviewFollowing(now units.Instant) {
	if !c.local(now) || c.lastHeir == "" || c.watchedAt(now) != c.lastHeir {
		c.homeAt = now
	}
}

// watchedAt returns the relay with most of a camera's viewers, if it has none here.
func (c *camera) watchedAt(now units.Instant) (relay session.Address) {
	most := 0
	for _, d := range c.downstreams {
		if d.need.Viewers > most && now.Sub(d.heard) < dryAfter && c.r.cluster.Usable(d.need.From) && c.r.zoneOf(d.need.From).Near(c.r.config.Zone) {
			relay, most = d.need.From, d.need.Viewers
		}
	}
	arriving := c.r.zoned() && c.seated > 0 // a move may be bringing them here, and the two must not cross
	if most == 0 || arriving || slices.ContainsFunc(c.watchers, func(w *watcher) bool { return w.seated }) {
		return ""
	}
	return relay
}
