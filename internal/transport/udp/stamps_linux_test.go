package udp

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestSettingTheWallClockMakesNoArrivalSeemEarlier(t *testing.T) {
	const lead, came, read = int64(24 * time.Hour), units.Instant(time.Hour), units.Instant(time.Hour + 5*time.Millisecond)
	for _, tc := range []struct {
		rule          string
		before, after time.Duration // the datagram came, by which the clock was set forward
		want          units.Instant
	}{
		{"left alone, it gives the true time", 0, 0, came},
		{"and so it does if set forward while a datagram waits", 0, 80 * time.Millisecond, came},
		{"or set back before one comes", -time.Second, 0, came},
		{"set forward before, it gives the time of reading", time.Second, 0, read},
		{"and so it does if set back while one waits", 0, -time.Second, read},
	} {
		var s stamps
		s.emptied(lead, 0)
		if got := s.arrival(int64(came.Add(tc.before))+lead, int64(read.Add(tc.before+tc.after))+lead, read); got != tc.want {
			t.Errorf("%s: arrived %v before it was read", tc.rule, read.Sub(got))
		}
	}
}
