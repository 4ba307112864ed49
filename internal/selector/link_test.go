package selector

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestARadiosLossesAreNotTakenForCoDels(t *testing.T) {
	const wire, radio = 0, 5 * time.Millisecond
	for _, tc := range []struct {
		rule     string
		noise    time.Duration
		queuesMs []time.Duration // at each loss
		want     bool
	}{
		{"on a wire one drop from a short queue settles it", wire, []time.Duration{7, 0, 0}, true},
		{"jitter is no queue", radio, []time.Duration{7}, false},
		{"a loss that met a keyframe's queue is outweighed", radio, []time.Duration{25, 7, 3}, false},
		{"a radio may have CoDel too", radio, []time.Duration{7, 25, 20}, true},
	} {
		var l link
		for _, ms := range tc.queuesMs {
			l.take([]path.Sample{{Lost: true}}, &path.Gauge{Noise: tc.noise, Queue: ms * time.Millisecond})
		}
		if l.strict() != tc.want {
			t.Errorf("%s: strict = %v", tc.rule, !tc.want)
		}
	}
}
