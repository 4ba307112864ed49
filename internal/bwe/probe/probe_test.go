package probe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/units"
)

func TestHowAClusterIsSized(t *testing.T) {
	const ms, video = time.Millisecond, 1200 * units.Kbps
	q := Question{Edge: capacity.Edge{From: 4200 * units.Kbps, To: 4300 * units.Kbps}, Sending: video, Spare: 300 * ms}
	unknown := capacity.Estimate{High: capacity.Unbounded, Searched: capacity.Unbounded}
	for _, tc := range []struct {
		rule        string
		search      Prober
		least, most time.Duration
	}{
		{"the first would be harmless on a link that only just carries the video", Prober{}, 10 * ms, 20 * ms},
		{"a slow one's bytes are no leave for a fast one", Prober{excess: 200_000, served: 2 * units.Mbps}, 25 * ms, 45 * ms},
		{"one that its reports can stop goes the whole length", Prober{excess: 200_000, served: 4 * units.Mbps}, 1200 * ms, 1210 * ms},
	} {
		g := path.Gauge{Noise: 8 * ms, Lag: 100 * ms}
		c := tc.search.Advance(start, q, &unknown, &g)
		if got := c.Rate.TimeFor(c.Size + 1); got < tc.least || got > tc.most {
			t.Errorf("%s: %v at %v", tc.rule, got, c.Rate)
		}
	}
}

func TestVideoWaitsForAClustersQueueOnlyOnALinkOfKnownRate(t *testing.T) {
	const rate = 400 * units.Kbps
	q := Question{Edge: capacity.Edge{From: 1500 * units.Kbps, To: 1520 * units.Kbps}, Sending: 320 * units.Kbps, Spare: time.Second}
	for limited, want := range map[bool]units.Bitrate{true: rate, false: 0} {
		var p Prober
		e, g := capacity.Estimate{High: capacity.Unbounded, Likely: rate, Limited: limited}, path.NewGauge()
		if got := p.Advance(start, q, &e, &g).Drain; got != want {
			t.Errorf("limited %v: Drain is %v, want %v", limited, got, want)
		}
	}
}
