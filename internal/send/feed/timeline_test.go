package feed_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestVideoThatCouldPassForTheLastPublishersWaitsUntilTheViewerKnowsOfTheChange(t *testing.T) {
	for jump, waits := range map[time.Duration]bool{0: true, -second: true, time.Hour: false} {
		r := active(t, 3*second)
		r.restart(r.now, r.stamp(r.now).Add(jump))
		r.run(200 * ms)
		if r.watch(second); (len(r.frames) == 0) != waits {
			t.Errorf("a jump of %v: %d frames were sent before the viewer had echoed a Pong", jump, len(r.frames))
		}
		r.ping(2, r.now, 3*second)
		if r.run(second); !r.watch(second).steadyOn(media.Base) {
			t.Errorf("a jump of %v: the picture did not come back", jump)
		}
	}
}
