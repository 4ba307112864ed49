package playout

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// It plays a quarter of a second short of its limit, so a longer pause makes a frame stale, and all are built on that until a keyframe.
func TestAShortPauseOfADelayedViewerCostsItNoMoreThanThePause(t *testing.T) {
	if testkit.KnownBug(t, `it lacks [2-9]\d frames`) {
		return
	}
	const grace, pause = 1600 * ms, 400 * ms
	r := watchingDelayed(grace, grace, 0, 410)
	r.play(0, 400)
	r.now = r.now.Add(pause)
	r.play(401, 500)
	if r.wait(2 * time.Second); len(r.shown) < 501-int(pause/frameTime) {
		t.Errorf("it lacks %d frames", 501-len(r.shown))
	}
}
