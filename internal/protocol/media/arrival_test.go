package media

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestAFrameThatWaitedOutASilenceSaysNothingOfTheUsualAge(t *testing.T) {
	const usual = 30 * time.Millisecond
	var track Track
	now := units.Instant(time.Hour)
	track.arrivals.add(now, &Packet{First: true, Captured: now.Add(-usual)})
	later := now.Add(10 * time.Second)
	track.arrivals.add(later, &Packet{First: true, Captured: now.Add(-time.Millisecond)})
	if got := track.Arrival(later).First; got != usual {
		t.Errorf("frames are taken to come %v old", got)
	}
	track.arrivals.add(later, &Packet{First: true, Captured: later.Add(-2 * time.Second)})
	if got := track.Arrival(later).First; got != 2*time.Second {
		t.Errorf("a source that has become late is taken to be %v behind", got)
	}
}
