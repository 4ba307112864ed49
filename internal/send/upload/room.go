package upload

import "github.com/steadycast/steadycast/internal/base/units"

// Unused returns the most that the uplink can have to spare, by the spacing of packets alone. That is always fresh, but shows no policer.
func (s *Sender) Unused(now units.Instant) units.Bitrate {
	const fill, most = 0.95, 1000 * units.Mbps
	video := needsOf(flowing(s.source.ladder(now)))[s.source.governor.sending(now)].mean
	return min(max(0, s.flight.bottleneck.rate().Times(fill)-video), most)
}
