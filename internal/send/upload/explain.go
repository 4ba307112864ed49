package upload

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Onward adds to a publisher's account of its source what frames have lately met after it.
func (s *Sender) Onward(now units.Instant, delay media.SourceDelay) media.SourceDelay {
	const lately = 3 * time.Second
	if gauge := &s.flight.Gauge; gauge.Reported != 0 && now.Sub(gauge.Reported) < lately {
		delay.Uplink = gauge.RTT + max(0, gauge.Standing)
	}
	if age := s.source.encoding[media.Base]; !delay.Late() && s.camera.Clock.Latest(now).Sub(s.source.newest) < age+lately {
		delay.Unexplained = max(0, age-delay.Total())
	}
	return delay
}

// Delay returns what Explain was last told, while that stands.
func (s *Source) Delay(now units.Instant) media.SourceDelay { return s.camera.Delay(now) }
