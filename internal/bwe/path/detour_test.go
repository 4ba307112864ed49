package path_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestOnlyAStepInDelayThatStaysIsTakenForALongerRoute(t *testing.T) {
	const step = 100 * ms
	for name, tc := range map[string]struct {
		extra  func(since time.Duration) time.Duration
		detour bool
	}{
		"a step that stays":         {func(time.Duration) time.Duration { return step }, true},
		"one that drains":           {func(since time.Duration) time.Duration { return step - since/100 }, false},
		"one that grows":            {func(since time.Duration) time.Duration { return step + since/100 }, false},
		"a queue that builds first": {func(since time.Duration) time.Duration { return min(since/4, step) }, false},
	} {
		g := path.NewGauge()
		var extra time.Duration
		for sent := time.Duration(0); sent < 8*time.Second; sent += 30 * ms {
			if since := sent - 4*time.Second; since > 0 {
				extra = tc.extra(since)
			}
			now := start.Add(sent + 2*oneWay + extra)
			g.Take(now, now, []path.Sample{{Sent: path.Sent{At: start.Add(sent), Size: size}, Arrived: sent + oneWay + extra}})
		}
		if g.Queue < 5*ms != tc.detour || (g.RTT+g.Queue-2*oneWay-extra).Abs() > 5*ms {
			t.Errorf("%s: %v more is read as a queue of %v and a round trip of %v", name, extra, g.Queue, g.RTT)
		}
	}
}

func TestADelayThatCameGraduallyIsALongerRouteOnlyIfItStaysFlat(t *testing.T) {
	const height = 80 * ms
	for name, tc := range map[string]struct {
		extra  func(sent time.Duration) time.Duration
		detour bool
	}{
		"flat":                  {func(time.Duration) time.Duration { return height }, true},
		"a queue that grows":    {func(sent time.Duration) time.Duration { return height + sent/500 }, false},
		"a download's sawtooth": {func(sent time.Duration) time.Duration { return height + sent%(3*time.Second)/200 }, false},
	} {
		g := path.NewGauge()
		for sent := time.Duration(0); sent < 12*time.Second; sent += 30 * ms {
			extra := min(sent/50, tc.extra(sent))
			now := start.Add(sent + 2*oneWay + extra)
			g.Take(now, now, []path.Sample{{Sent: path.Sent{At: start.Add(sent), Size: size}, Arrived: sent + oneWay + extra}})
		}
		if g.Queue < 5*ms != tc.detour {
			t.Errorf("%s: it is read as a queue of %v", name, g.Queue)
		}
	}
}

func TestAFullQueueIsNotTakenForALongerRoute(t *testing.T) {
	const step, floodAt = 100 * ms, 20 * time.Second
	for name, tc := range map[string]struct {
		before, after int // one packet in so many is lost
		detour        bool
	}{
		"a queue that overflows":           {1e6, 8, false},
		"a link that has always lost some": {50, 50, true},
	} {
		g := path.NewGauge()
		for i, sent := 1, time.Duration(0); sent < floodAt+4*time.Second; i, sent = i+1, sent+5*ms {
			extra, every := time.Duration(0), tc.before
			if sent > floodAt {
				extra, every = step, tc.after
			}
			now := start.Add(sent + 2*oneWay + extra)
			g.Take(now, now, []path.Sample{{Sent: path.Sent{At: start.Add(sent), Size: size}, Arrived: sent + oneWay + extra, Lost: i%every == 0}})
		}
		if g.Queue < step/2 != tc.detour {
			t.Errorf("%s: %v more is read as a queue of %v", name, step, g.Queue)
		}
	}
}
