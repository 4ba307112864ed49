package cluster

import (
	"testing"
	"time"
)

func TestAPeerThatWasPausedIsNotTakenForAFarOne(t *testing.T) {
	const ms = time.Millisecond
	a := newWorld("a", "peer").members[0]
	for i, step := range []struct{ trip, way time.Duration }{{1500 * ms, 0}, {160 * ms, 80 * ms}, {1500 * ms, 80 * ms}, {20 * ms, 10 * ms}} {
		if way := a.OneWay("peer", step.trip); way != step.way {
			t.Errorf("answer %d took %v, and is dated %v back, not %v", i, step.trip, way, step.way)
		}
	}
}
