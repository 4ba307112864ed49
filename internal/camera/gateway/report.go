package gateway

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/gateways"
)

// Report returns the state and figures of the whole gateway. The caller adds its name, zone and version.
func (g *Gateway) Report() gateways.Report {
	peers := g.siblings.peers()
	g.mu.Lock()
	r, own, phase := g.room(), len(g.pilots), g.drain.phase
	state, _ := g.state()
	g.mu.Unlock()
	rounded := func(n float64) float64 { return math.Round(100*n) / 100 }
	report := gateways.Report{
		State: state, Cores: rounded(usable * r.cores), Room: rounded(max(0, usable*r.cores-r.resting-r.decoding)),
		Pilots: r.pilots, Decoders: r.watched, CutOff: r.cutOff, Draining: r.pilots, Processes: 1 + len(peers),
	}
	if phase == serving {
		report.Draining -= own
	}
	if g.config.Recorders != nil {
		health := g.recording()
		report.Recording = &gateways.Recording{UnsavedMs: health.Unsaved.Milliseconds(), UnsentMs: health.Unsent.Milliseconds(), DiskFree: rounded(health.Free)}
		if !health.LostAt.IsZero() {
			report.Recording.LostAgoMs = max(1, time.Since(health.LostAt).Milliseconds())
		}
	}
	return report
}

// Speaks reports whether this process is the one that reports for the gateway.
func (g *Gateway) Speaks() bool { return g.requests.IsOpen() }

// state also says why a new pilot should go elsewhere. The lock is held.
func (g *Gateway) state() (gateways.State, error) {
	r := g.room()
	switch {
	case g.drain.phase == stopping || g.drain.phase == ending && g.drain.newer != newerServes:
		return gateways.Draining, errDraining
	case r.pilots > 0 && r.cutOff == r.pilots:
		return gateways.CutOff, errCutOff
	}
	if err := r.forPilotWith("srt", g.helpers.MostRoom()); err != nil {
		return gateways.Full, err
	}
	return gateways.Ready, nil
}
