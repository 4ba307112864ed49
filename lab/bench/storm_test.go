//go:build linux

package bench

import (
	"os"
	"testing"
	"time"
)

// Only make test-floods has the idle cores by which a freeze can be laid to the relay. Elsewhere the storm
// is small, and only its answers are judged. See journal/decisions/speed/storms-of-joins.md.
func TestAStormThatComesAllAtOnceIsServedAndFreezesNobody(t *testing.T) {
	o, inEarnest := small(), os.Getenv("STEADYCAST_FLOODS") != ""
	o.Command, o.Secure, o.Storm, o.AtOnce, o.Settle = built(t), true, 20, 20, 8*time.Second
	if inEarnest {
		o.Viewers, o.Cameras, o.Cores, o.Storm, o.AtOnce, o.Ramp, o.Settle = 100, 17, 1, 1200, 600, time.Second, 40*time.Second
	}
	r, err := Run(t.Context(), o) // which fails if any offer gets the wrong answer
	if err != nil {
		t.Fatal(err)
	}
	if r.Viewers != o.Viewers || inEarnest && r.Err() != nil {
		t.Errorf("got %+v", r)
	}
}
