package relay

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// tellOfRival has the camera's viewers told whether a second publisher is sending.
func (c *camera) tellOfRival(now units.Instant) {
	var rival media.Rival
	if others := c.publishers(now).Others; len(others) > 0 {
		rival = media.Rival{Sending: true, Name: others[0].Name}
	}
	c.video.AdoptRival(now, rival)
}
