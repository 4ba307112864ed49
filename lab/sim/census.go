package sim

import (
	"time"

	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	relays "github.com/steadycast/steadycast/internal/relay"
)

// Census is what every machine says of itself at one time. It shows what no record does, such as where standbys are.
type Census struct {
	At      time.Duration
	Relays  []relays.Snapshot // of those that run
	Cameras []publisher.Stats
	Viewers []viewer.Stats // of those that ever watch
}

type clients struct {
	cameras []*publisher.Publisher
	viewers []*viewer.Viewer
}

func (m *sim) census() Census {
	c := Census{At: m.world.Now()}
	for _, r := range m.relays {
		if r.process != nil && r.freezes == 0 {
			c.Relays = append(c.Relays, r.process.Snapshot(r.now()))
		}
	}
	for _, camera := range m.clients.cameras {
		c.Cameras = append(c.Cameras, camera.Stats())
	}
	for _, v := range m.clients.viewers {
		c.Viewers = append(c.Viewers, v.Stats())
	}
	return c
}
