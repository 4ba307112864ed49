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

// withPolicy returns a feed that has nothing else yet.
func withPolicy(p Policy) *Feed {
	f := join()
	f.link.policy = p
	return f
}

func TestParityAfterAHandoverOnTheBaseLayerKeepsToWhatWasProved(t *testing.T) {
	const video, proved = 325 * units.Kbps, 450 * units.Kbps
	now, f := units.Instant(time.Hour), withPolicy(lowerBound{capacity: proved})
	f.StartAt(now, media.Base, 0)
	if f.track.protection.measureRoom(now, video, false, f.track.handedOverLow(now)); f.track.protection.room.rate == 0 || video+f.track.protection.room.rate > proved {
		t.Errorf("parity may take %v", f.track.protection.room.rate)
	}
}
