package viewer

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

func TestAPictureThatSkipsOrFreezesComesBackNoHigherThanIsProven(t *testing.T) {
	at := func(ms time.Duration) units.Instant { return units.Instant(time.Hour + ms*time.Millisecond) }
	frame := func(layer media.Layer, captured time.Duration, keyframe bool) media.Frame {
		return media.Frame{Layer: layer, Keyframe: keyframe, Timestamp: media.Timestamp(0).Add(captured * time.Millisecond)}
	}
	// Layer 1 is proven, and frames 0 and 33 were shown on layer 2. Then comes a keyframe.
	for _, tc := range []struct {
		rule              string
		moved             bool // it is from another relay
		layer             media.Layer
		captured, arrived time.Duration
		allowed           bool
	}{
		{"a handover that skips nothing keeps an unproven layer", true, 2, 66, 110, true},
		{"so does one that was only held up", true, 2, 66, 300, true},
		{"one that freezes does not", true, 2, 400, 450, false},
		{"nor one that skips a frame", true, 2, 100, 140, false},
		{"nor a freeze on the same relay", false, 2, 400, 450, false},
		{"nor a night, over which timestamps wrap", false, 2, 7 * 3600_000, 7*3600_000 + 50, false},
		{"any of them may come back on the proven layer", true, 1, 400, 450, true},
		{"a climb on the same relay may skip a frame", false, 2, 100, 140, true},
	} {
		p := proof{proven: 1}
		p.delivered(at(40), frame(2, 0, true), false)
		p.delivered(at(73), frame(2, 33, false), false)
		if got := p.allows(at(tc.arrived), frame(tc.layer, tc.captured, true), tc.moved); got != tc.allowed {
			t.Errorf("%s: allowed = %v", tc.rule, got)
		}
	}
}
