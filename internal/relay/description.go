package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// tellOfRival has the camera's viewers told whether a second publisher is sending.
func (c *camera) tellOfRival(now units.Instant) {
	var rival media.Rival
	if others := c.publishers(now).Others; len(others) > 0 {
		rival = media.Rival{Sending: true, Name: others[0].Name}
	}
	c.video.AdoptRival(now, rival)
}

// description returns what the relay that a camera publishes to says of it, or nothing if that word may be old.
func (r *Relay) description(now units.Instant, name string, origin session.Address) media.Description {
	if c := r.cameras[name]; c != nil && origin == r.config.Address {
		return c.video.Description(now)
	}
	if at, _ := r.cluster.Locate(name); at.Relay == origin && r.cluster.Current(now, origin) {
		return at.Video
	}
	return media.Description{}
}

// Described returns the Catalogue with the relays' own descriptions of the cameras that have none.
func (c Catalogue) Described(said map[session.Address]Testimony) Catalogue {
	c = slices.Clone(c)
	for i, e := range c {
		if e.video == (media.Description{}) {
			c[i].video = said[e.origin].Videos[e.name]
		}
	}
	return c
}
