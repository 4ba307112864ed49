package mesh

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

func TestAStreamLearnsThatItsRouteHasGrown(t *testing.T) {
	const trip = 140 * time.Millisecond
	s, now, repeated := stream{rtt: time.Millisecond}, units.Instant(time.Hour), 0
	for range 20 {
		repeated = 0
		s.write(now, []byte{1})
		for end := now.Add(trip); now < end; now = now.Add(10 * time.Millisecond) {
			repeated += s.flush(now, func(control.Segment) {})
		}
		s.acknowledged(now, s.next)
	}
	if s.rtt != trip || repeated > 0 {
		t.Errorf("it takes the round trip for %v, and repeated the last segment %d times", s.rtt, repeated)
	}
}
