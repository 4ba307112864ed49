package age

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestAMeterThatResumesFromAMarkSaysWhatTheFirstWouldHave(t *testing.T) {
	var one, resumed Meter
	for n, on := range []struct{ trip, queue, origin time.Duration }{
		{10 * ms, 0, 0},
		{240 * ms, 0, 0},
		{240 * ms, second, 0},
		{240 * ms, second, 0},
		{10 * ms, 3 * second, 0},
		{10 * ms, 0, 0},
		{10 * ms, second, -time.Hour}, // another timeline, of which nothing is known
		{10 * ms, 2 * second, -time.Hour},
	} {
		if n > 0 {
			mark, arrived := resumed.Mark()
			resumed = Meter{}
			resumed.Resume(mark, arrived)
		}
		from := time.Duration(n) * 15 * second
		for _, m := range []*Meter{&one, &resumed} {
			m.Reconnect()
			for at := from; at < from+8*second; at += frame {
				m.Date(epoch.Add(at+on.trip/2+on.queue), at+on.origin, media.SourceDelay{RoundTrip: on.trip})
			}
		}
		if want, got := one.Delay().Total(), resumed.Delay().Total(); (got-want).Abs() > ms || on.origin == 0 && got < on.queue {
			t.Errorf("connection %d, with %+v, is %v late, want %v", n, on, got, want)
		}
	}
}
