package outbox

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestAPacketIsNeverSaidToHaveLeftLaterThanItDid(t *testing.T) {
	const ms = time.Millisecond
	at := units.Instant(1<<32*time.Microsecond - 15*ms).Add // the microseconds wrap meanwhile
	var d Departures
	for _, train := range [][2]time.Duration{{0, ms}, {10 * ms, 13 * ms}, {10 * ms, 17 * ms}, {21 * ms, 22 * ms}} {
		d.Add(at(train[0]), at(train[1]))
	}
	for _, tc := range []struct {
		rule          string
		decided, want time.Duration
	}{
		{"of two trains decided together, it may have been in the first", 10 * ms, 3 * ms},
		{"one that waited for the rest of its train is later by that", 20 * ms, 2 * ms},
		{"nothing is known of one that has not left", 30 * ms, 0},
		{"nor of one from before all that are remembered", -ms, 0},
	} {
		if got := d.Lateness(at(tc.decided)); got != tc.want {
			t.Errorf("%s: %v late, want %v", tc.rule, got, tc.want)
		}
	}
}
