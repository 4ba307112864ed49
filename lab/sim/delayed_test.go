package sim_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// dipping has pilots push 3.5 Mbps by TCP, on 8 Mbps that dip to 2 for the last 5 s of every 20.
var dipping = map[string]func(time.Duration) time.Duration{"pilot": func(at time.Duration) time.Duration {
	const video, usual, dip, lasts = 3.5, 8.0, 2.0, 5.0
	since, through := ((at + 5*time.Second) % (20 * time.Second)).Seconds(), lasts*dip/video
	arrives := min(since*video/dip, lasts+(since-through)*video/usual)
	if at < 15*time.Second {
		return 0
	}
	return time.Duration(max(arrives-since, 0) * float64(time.Second))
}}

// stops notes when each viewer's picture stood for over 200 ms. Each viewer's events come in order.
type stops struct {
	record.Sink
	last []time.Duration
	all  [][]check.Span
}

func (s *stops) Deliver(e record.Delivery) {
	s.Sink.Deliver(e)
	s.moves(e.Viewer, e.At)
}

func (s *stops) moves(viewer int, at time.Duration) {
	if last := s.last[viewer]; at-last > 200*time.Millisecond {
		s.all[viewer] = append(s.all[viewer], check.Span{From: last, To: at})
	}
	s.last[viewer] = at
}

// runDelayed runs a scenario, in which nobody may be handed or sent a frame past their own deadline.
func runDelayed(t *testing.T, file string, seed uint64, change func(*scenario.Viewer)) (*scenario.Scenario, *check.Result, *stops) {
	s, err := scenario.Load(file, scenario.Options{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	for i := range s.Viewers {
		change(&s.Viewers[i])
	}
	checker := check.New(s)
	seen := &stops{checker, make([]time.Duration, len(s.Viewers)), make([][]check.Span, len(s.Viewers))}
	if err := sim.Run(t.Context(), s, seen, sim.Options{Behind: dipping}); err != nil {
		t.Fatal(err)
	}
	for i := range s.Viewers {
		seen.moves(i, s.Duration)
	}
	r := checker.Finish()
	for _, p := range r.Broken() {
		if p == check.Fresh || p == check.Decodable || p == check.OneFeed || p == check.SafeRestart || p == check.KeyframeBudget && r.Delayed != nil {
			t.Errorf("%v: live %+v, delayed %+v", p, r.Promises[p.String()], r.Delayed)
		}
	}
	return s, r, seen
}

func asWritten(*scenario.Viewer) {}

func onDelayedSeeds(t *testing.T, seeds uint64, test func(*testing.T, uint64)) {
	if testing.Short() {
		t.Skip("whole scenarios take minutes")
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

func TestADelayedPictureMovesWhereALiveOneCannot(t *testing.T) {
	onDelayedSeeds(t, 2, func(t *testing.T, seed uint64) {
		for _, file := range []string{filepath.Join(root, "delayed.yaml"), "testdata/delayed-edge.yaml"} {
			if _, r, seen := runDelayed(t, file, seed, asWritten); r.Delayed.LeastMoving < 0.99 || !r.Held() {
				t.Errorf("%s: the worst moved %.4f of the time, and %v broke; stops: %v", file, r.Delayed.LeastMoving, r.Broken(), seen.all)
			}
		}
	})
}

func TestADelayedPictureKeepsMovingOnAFarAndLossyWebSocket(t *testing.T) {
	onDelayedSeeds(t, 2, func(t *testing.T, seed uint64) {
		s, _, seen := runDelayed(t, "testdata/delayed-by-tcp.yaml", seed, asWritten)
		const opened = 20 * time.Second // its further connections
		for i, v := range s.Viewers {
			var stopped time.Duration
			for _, stop := range seen.all[i] {
				stopped += max(0, stop.To-max(stop.From, opened))
			}
			if stopped > (s.Duration-opened)/100 {
				t.Errorf("%s stopped at %v", v.Name, seen.all[i])
			}
		}
	})
}

func TestADelayedPictureOutlivesItsRelays(t *testing.T) {
	onDelayedSeeds(t, 3, func(t *testing.T, seed uint64) {
		s, _, seen := runDelayed(t, "testdata/delayed-faults.yaml", seed, asWritten)
		for i, v := range s.Viewers {
			limit := 3 * time.Second
			if strings.Contains(v.Name, "ship") || v.Group == "aboard" {
				limit = 5 * time.Second // as docs/guides/delayed.md says, for a viewer who is 600 ms away
			}
			for _, stop := range seen.all[i] {
				if v.Deadline != 0 && stop.To > 15*time.Second && stop.Length() > limit {
					t.Errorf("%s had no picture from %v to %v", v.Name, stop.From, stop.To)
				}
			}
			if len(seen.all[i]) > 1+2*len(s.Faults) {
				t.Errorf("%s kept stopping: %v", v.Name, seen.all[i])
			}
			if v.Deadline == 0 && seen.all[i][0].To != s.Duration {
				t.Errorf("%s was given a frame of a camera that is never live", v.Name)
			}
		}
	})
}

func TestADelayedViewerCostsLiveOnesNothing(t *testing.T) {
	onDelayedSeeds(t, 3, func(t *testing.T, seed uint64) {
		const file = "testdata/delayed-beside-live.yaml"
		_, beside, _ := runDelayed(t, file, seed, asWritten)
		_, alone, _ := runDelayed(t, file, seed, func(v *scenario.Viewer) { v.Deadline = 0 })
		for _, group := range []string{"live-of-van", "live-of-pilot"} {
			// The two runs draw their losses differently.
			if got, want := beside.Groups[group].AllTime, alone.Groups[group].AllTime; want.Kbps == 0 || got.NoPicture > want.NoPicture+0.005 || got.Kbps < 0.98*want.Kbps {
				t.Errorf("%s saw %+v beside a delayed viewer, and %+v without", group, got, want)
			}
		}
	})
}
