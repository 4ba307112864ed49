package server

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
	"github.com/steadycast/steadycast/internal/relay"
)

// This file tells the operator of a relay that has found itself impaired. See docs/guides/bad-relays.md.

// readiness is whether the relay takes new sessions, and its impairment if that is why not.
type readiness struct {
	ready    bool
	impaired health.Cause
}

func readinessOf(r *relay.Relay, _ units.Instant) readiness {
	cause, withdrawn := r.Impaired()
	if !withdrawn {
		cause = ""
	}
	return readiness{r.Ready(), cause}
}

// tellOfHealth logs what has changed between two samples.
func (s *Server) tellOfHealth(before, after relay.Snapshot) {
	was, is := before.Health.Impairment(), after.Health.Impairment()
	switch {
	case is != "" && (was == "" || before.Ready != after.Ready):
		s.log.Warn("this relay is impaired, and hands its clients to peers that are well and have room",
			"cause", string(is), "why", is.Explain(), "ready", after.Ready, "hold", after.Hold)
	case is == "" && was != "":
		s.log.Info("this relay is no longer impaired, and takes clients again", "cause", string(was))
	}
}

func (m metrics) health(state relay.Snapshot, egressLimit units.Bitrate) {
	impaired := map[string]float64{}
	for _, cause := range health.Impairments {
		impaired[string(cause)] = truth(state.Health.Impairment() == cause)
	}
	m.family(prometheus.GaugeValue, "impaired", "1 while the relay has found that a fault is its own.", "cause", impaired)
	if egressLimit > 0 {
		m.gauge("egress_used_ratio", "The share of --egress that the relay's video takes.", float64(state.Egress)/float64(egressLimit))
	}
}
