package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

func TestASpentRationDoesNotHoldUpAStepDown(t *testing.T) {
	const now, top = units.Instant(time.Hour), media.MaxLayers - 1
	var a asks
	for range askBurst {
		a.allow(now, top, true)
		a.allow(now, top, false)
	}
	if a.allow(now, top, true) {
		t.Error("the top layer's ration has no end")
	}
	if !a.allow(now, media.Base, true) {
		t.Error("the base layer's went with it")
	}
}
