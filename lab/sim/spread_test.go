package sim

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The cut goes both ways, and comes between that standby's answer to the roll call and the move.
func TestACameraStaysWithViewersWhoHaveJustBeenCutOffFromTheirStandby(t *testing.T) {
	if testkit.KnownBug(t, `(?s)viewer 0 had no picture.*the camera moved`) {
		return
	}
	stranding(t, 2, func(t *testing.T, s *story) {
		s.sunder()
		s.confine(1, 0)
		if s.until(21600 * time.Millisecond); s.encoders[0].Stats().Failovers > 0 {
			return // it went while they could follow
		}
		s.confine(0, 1)
		s.until(30 * time.Second)
		s.darkAtMost(t, 0, 10*time.Second, 200*time.Millisecond)
		s.movedAtMost(t, 0)
	})
}
