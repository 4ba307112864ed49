package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// tellOfRival has the camera's viewers told whether a second publisher is sending.
func (c *camera) tellOfRival(now units.Instant) {
	all := c.publishers(now)
	rival := media.Rival{Sending: all.ContestedOnEdge && c.uplink == nil} // or an edge would repeat its own word for ever
	if len(all.Others) > 0 {
		rival = media.Rival{Sending: true, Name: all.Others[0].Name}
	}
	c.video.AdoptRival(now, rival)
}
