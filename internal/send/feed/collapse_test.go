package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestVideoWaitsForTheNextReportAfterOneSlowPacketOnASmoothLink(t *testing.T) {
	const ms = time.Millisecond
	for name, tc := range map[string]struct {
		smooth   time.Duration
		queues   []time.Duration // of the report's packets, which left 2 ms apart
		inFlight units.Bytes
		waits    bool
	}{
		"the last packet took 25 ms":   {10 * time.Second, []time.Duration{0, 23 * ms}, 60_000, true},
		"the next came at once":        {10 * time.Second, []time.Duration{23 * ms, 22 * ms}, 60_000, false},
		"little is in flight":          {10 * time.Second, []time.Duration{0, 23 * ms}, 10_000, false},
		"the link did so a moment ago": {time.Second, []time.Duration{0, 23 * ms}, 60_000, false},
	} {
		var c collapse
		now := units.Instant(time.Hour)
		report := func(queues ...time.Duration) {
			var samples []path.Sample
			for _, queue := range queues {
				now = now.Add(2 * ms)
				samples = append(samples, path.Sample{Sent: path.Sent{At: now, Size: 1200}, Arrived: time.Duration(now) + queue, Queue: queue})
			}
			c.reported(now, samples, tc.inFlight)
		}
		report(0, 20*ms)
		now = now.Add(tc.smooth)
		report(0)
		if report(tc.queues...); c.until > now != tc.waits || c.until > now.Add(longestWary) {
			t.Errorf("%s: at %v video waits until %v", name, now, c.until)
		}
		if report(0); c.until != 0 {
			t.Errorf("%s: it still waits after the next report", name)
		}
	}
}
