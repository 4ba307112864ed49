package control

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestADelayedPicturesStragglersAreOlder(t *testing.T) {
	const now = units.Instant(time.Hour)
	for grace, refused := range map[time.Duration]bool{0: false, 20 * time.Second: true} {
		k := Timekeeper{retiredAt: now}
		if k.Grace = grace; k.Retired(now, k.retired.Add(-10*time.Second)) != refused {
			t.Errorf("with a grace of %v, a frame from 10 s before the takeover: want refused %v", grace, refused)
		}
	}
}
