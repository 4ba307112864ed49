package parity

import (
	"testing"
	"time"
)

func TestHowMuchParityAPathNeeds(t *testing.T) {
	const ms = time.Millisecond
	path := func(packets float64, rtt time.Duration, runs, burst float64) Path {
		return Path{Packets: packets, Interval: 33 * ms, RTT: rtt, Spare: 370*ms - rtt, Runs: runs, Burst: burst}
	}
	for _, tc := range []struct {
		rule        string
		path        Path
		least, most float64
	}{
		{"none without loss", path(380, 200*ms, 0, 0), 0, 0},
		{"none where there is time to ask twice", path(380, 80*ms, 0.02, 1), 0, 0},
		{"a little where there is time to ask once", path(380, 120*ms, 0.02, 1), 0.05, 0.11},
		{"more where there is not", path(380, 200*ms, 0.02, 1), 0.12, 0.17},
		{"less for slight loss", path(380, 200*ms, 0.002, 1), 0.03, 0.07},
		{"much more for the same loss in bursts", path(380, 200*ms, 0.005, 4), 0.4, 0.7},
		{"a larger share of a thin stream", path(50, 200*ms, 0.02, 1), 0.3, 0.5},
		{"never more than the video", path(30, 300*ms, 0.3, 5), 1, 1},
	} {
		if got := tc.path.Share(); got < tc.least || got > tc.most {
			t.Errorf("%s: %.2f, want %.2f to %.2f", tc.rule, got, tc.least, tc.most)
		}
	}
}
