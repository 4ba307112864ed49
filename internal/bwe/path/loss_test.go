package path

import (
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestTheLossThatPeopleAreShownOutlastsWhatThePolicyForgets(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	var l Loss
	for n := range 1000 {
		sent := units.Instant(time.Hour).Add(time.Duration(n) * 10 * time.Millisecond)
		var s Sample
		s.At, s.Lost = sent, n%7 == 0
		l.take([]Sample{s})
		l.Forget(sent.Add(roundTrip))
	}
	if math.Abs(l.Shown()-1.0/7) > 0.02 || l.Recent() != 0 {
		t.Errorf("with one packet in seven lost, %.3f is shown, and the policy sees %.3f", l.Shown(), l.Recent())
	}
}
