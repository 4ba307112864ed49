package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestWhatANewAddressMissedIsSentAgainWhileItHasAChance(t *testing.T) {
	const ms, now, roundTrip = time.Millisecond, units.Instant(time.Hour), 100 * time.Millisecond
	for spare, want := range map[time.Duration]struct{ resent, keyframeToo bool }{60 * ms: {true, false}, 24 * ms: {true, true}, 5 * ms: {}} {
		f := join()
		f.link.Gauge.RTT, f.track.stream.layer = roundTrip, media.NoLayer
		missed := media.Packet{Captured: now.Add(roundTrip + spare - media.Deadline)}
		if resent := f.track.worthResending(now, media.Base, &missed); resent != want.resent || f.track.outlook.inDoubt(now) != want.keyframeToo {
			t.Errorf("with %v to spare: sent again %v, with a keyframe too %v", spare, resent, f.track.outlook.inDoubt(now))
		}
	}
}
