package backlog

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
)

// ffmpeg hands on the first 200 KiB of a picture in MPEG-TS at once, so the one before each such keyframe waits a frame less than the rest.
func TestOnePictureASecondThatComesAFrameEarlyDoesNotHoldUpTheProof(t *testing.T) {
	if testkit.KnownBug(t, `it is not steady`) {
		return
	}
	const interval = 40 * time.Millisecond
	c := Clock{Proof: Proof{Length: time.Second}}
	for n := range 5 * time.Second / interval {
		arrived := (n + 2) * interval
		if n%25 == 1 {
			arrived -= interval
		}
		c.Observe(arrived, n*interval)
	}
	if !c.Steady() {
		t.Error("after 5 s it is not steady")
	}
}
