package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// lowerBound is a policy that has proved a capacity, and has met no limit.
type lowerBound struct {
	Policy
	capacity units.Bitrate
}

func (p lowerBound) Describe(s *control.Status) { s.Capacity = p.capacity }

func TestParityAfterAHandoverOnTheBaseLayerKeepsToWhatWasProved(t *testing.T) {
	const video, proved = 325 * units.Kbps, 450 * units.Kbps
	now, f := units.Instant(time.Hour), &Feed{policy: lowerBound{capacity: proved}}
	f.StartAt(now, media.Base, 0)
	if f.measureRoom(now, video, false); f.protection.room.rate == 0 || video+f.protection.room.rate > proved {
		t.Errorf("parity may take %v", f.protection.room.rate)
	}
}
