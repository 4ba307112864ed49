package probe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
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

func TestOverTCPASearchInVainIsFollowedByOneForTheNearestEdge(t *testing.T) {
	q := Question{
		Edge: capacity.Edge{From: 4200 * units.Kbps, To: 4300 * units.Kbps}, Nearest: capacity.Edge{From: 1500 * units.Kbps, To: 1520 * units.Kbps},
		Sending: 320 * units.Kbps, Spare: time.Second,
	}
	for inVain, want := range map[int]capacity.Edge{0: q.Edge, 2: q.Nearest} {
		var p Prober
		for range inVain {
			p.schedule.unsettled(start)
		}
		e, g := capacity.Estimate{High: capacity.Unbounded, Searched: capacity.Unbounded, Likely: 3 * units.Mbps}, path.NewGauge()
		if p.Advance(start.Add(time.Second), q, &e, &g); p.asked != want {
			t.Errorf("after %d searches in vain it asks about %v", inVain, p.asked)
		}
	}
}

func TestAPolicerThatHasRisenIsSearchedForAtTheEdge(t *testing.T) {
	q := Question{Edge: capacity.Edge{From: 4200 * units.Kbps, To: 4300 * units.Kbps}, Sending: 320 * units.Kbps, Spare: time.Second}
	for limited, reaches := range map[bool]bool{true: false, false: true} {
		var p Prober
		p.schedule.unsettled(start)
		e, g := capacity.Estimate{High: capacity.Unbounded, Likely: 500 * units.Kbps, Limited: limited, Limiter: capacity.Policer}, path.NewGauge()
		if got := p.Advance(start, q, &e, &g).Rate; (got > q.Edge.To) != reaches {
			t.Errorf("limited %v: a cluster of %v", limited, got)
		}
	}
}

func TestOnAThinLinkAClusterComesToWaitForItsTurn(t *testing.T) {
	const link = 120 * units.Kbps
	q := Question{Edge: capacity.Edge{From: 370 * units.Kbps, To: 380 * units.Kbps}, Sending: 115 * units.Kbps, Spare: time.Second}
	var p Prober
	p.schedule.unsettled(start)
	p.schedule.unsettled(start)
	now, e, g := start.Add(time.Second), capacity.Estimate{High: capacity.Unbounded, Likely: link, Limited: true}, path.NewGauge()
	if c := p.Advance(now, q, &e, &g); c.Until.Sub(now) < link.TimeFor(1200)+c.Rate.TimeFor(c.Size) {
		t.Errorf("it is over after %v, behind a packet that takes %v", c.Until.Sub(now), link.TimeFor(1200))
	}
}
