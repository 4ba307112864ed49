package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestOnlyDelayThatABrowserCouldHaveAvoidedIsReported(t *testing.T) {
	const kbps, packet = units.Kbps, units.Bytes(1000)
	for _, tc := range []struct {
		rule           string
		rate, capacity units.Bitrate
		stall, every   time.Duration // from the fourth second
		hidden         bool
	}{
		{"an outage under the base layer", 300 * kbps, 1500 * kbps, second, time.Hour, true},
		{"short stalls under the base layer", 300 * kbps, 1500 * kbps, 250 * ms, 700 * ms, true},
		{"stalls under more layers", 900 * kbps, 1500 * kbps, 250 * ms, 700 * ms, false},
		{"a steady link that is too slow", 200 * kbps, 150 * kbps, 0, time.Hour, false},
		{"a link that is too slow after an outage", 200 * kbps, 150 * kbps, second, time.Hour, false},
		{"stalls that leave too little", 300 * kbps, 400 * kbps, 250 * ms, 500 * ms, false},
	} {
		var d discount
		var free, most time.Duration // when the link is, and the longest delay that was reported
		for left := time.Duration(0); left < 12*second; left += tc.rate.TimeFor(packet) {
			free = max(free, left)
			if into := (free - 4*second) % tc.every; into >= 0 && into < tc.stall {
				free += tc.stall - into
			}
			free += tc.capacity.TimeFor(packet)
			reported := d.reported(start.Add(free), left, packet).Sub(start)
			if reported > free || reported < left {
				t.Fatalf("%s: a packet that left at %v and came at %v is reported at %v", tc.rule, left, free, reported)
			}
			most = max(most, reported-left)
		}
		if hidden := most < 10*ms; hidden != tc.hidden || !hidden && most < 200*ms {
			t.Errorf("%s: the longest delay reported is %v", tc.rule, most)
		}
	}
}
