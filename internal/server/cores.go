package server

import (
	"time"

	"github.com/steadycast/steadycast/internal/session"
	"github.com/steadycast/steadycast/internal/transport"
	"github.com/steadycast/steadycast/internal/units"
)

// newcomerCores is what a viewer of the top layer takes of an ordinary server's cores, writes included.
const newcomerCores = 0.0014

// tenant is the machine of one loop among several. Between them they can run out
// of cores while each has time to spare, so it is told of whichever is scarcer.
type tenant struct {
	session.Server
	loops []*loop
	cores float64

	at     units.Instant
	worked time.Duration // by all loops and their workers, until then
}

func newTenant(machine session.Server, loops []*loop) *tenant {
	return &tenant{Server: machine, loops: loops, cores: float64(transport.Cores())}
}

// viewerCost returns the share of the cores that one newcomer on each loop
// would take. They come to all of them alike.
func viewerCost(loops int) float64 {
	if loops == 1 {
		return 0
	}
	return newcomerCores * float64(loops) / float64(transport.Cores())
}

// Worked implements session.Server.
func (t *tenant) Worked(now units.Instant, share float64) {
	var worked time.Duration
	for _, l := range t.loops {
		stats := l.endpoint.Stats()
		worked += stats.Busy + stats.Writing
	}
	ofCores := (worked - t.worked).Seconds() / now.Sub(t.at).Seconds() / t.cores
	t.at, t.worked = now, worked
	t.Server.Worked(now, max(share, min(ofCores, 1)))
}
