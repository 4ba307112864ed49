package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestADelayedViewerCanMistakeClocksThatAreFurtherApart(t *testing.T) {
	const now = units.Instant(time.Hour)
	for grace, mistakable := range map[time.Duration]bool{0: false, 20 * time.Second: true} {
		line := timeline{asIs: true}
		for i := range 2 {
			var camera media.Camera
			camera.Timeline = uint32(i + 1)
			camera.Clock.Learn(now, media.Timestamp(0).Add(time.Duration(i)*-10*time.Second))
			line.follow(now, &camera, grace)
		}
		if line.confusedAt != 0 != mistakable {
			t.Errorf("with a grace of %v, clocks that are 10 s apart: want mistakable %v", grace, mistakable)
		}
	}
}
