package age

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

func TestALongerLinkIsCountedOnceAndHidesNoBacklog(t *testing.T) {
	var m Meter
	for n, on := range []struct{ trip, queue, want time.Duration }{
		{10 * ms, 0, 10 * ms},
		{240 * ms, 0, 240 * ms},
		{240 * ms, 0, 240 * ms},
		{240 * ms, second, 1125 * ms},
		{10 * ms, 0, 10 * ms},
	} {
		m.Reconnect()
		from := time.Duration(n) * 10 * second
		for at := from; at < from+8*second; at += frame {
			m.Date(epoch.Add(at+on.trip/2+on.queue), at, media.SourceDelay{RoundTrip: on.trip})
		}
		if got := m.Delay().Total(); (got-on.want).Abs() > ms || (m.Least()-on.want).Abs() > ms {
			t.Errorf("connection %d, with %+v, is %v late", n, on, got)
		}
	}
}
