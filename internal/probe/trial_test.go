package probe_test

import (
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/netem"
)

const base, middle, top = 325 * kbps, 1473 * kbps, 4281 * kbps

func settled(lane netem.Lane, video units.Bitrate) *rig {
	r := newRig(lane, video, 1)
	r.idle(3 * second)
	return r
}

func TestANoSaysWhatTheLinkCarries(t *testing.T) {
	for _, tc := range []struct {
		rule    string
		lane    netem.Lane
		policed bool
	}{
		{"a queue shows its rate by its slope", netem.Lane{Capacity: 1000 * kbps}, false},
		{"a policer, once its bucket is empty", netem.Lane{Capacity: 1000 * kbps, Queue: netem.Queue{Kind: netem.Policer, Size: 500 * ms}}, true},
	} {
		got := settled(tc.lane, base).ask(probe.Question{Rate: middle, Deep: true})
		if off := float64(got.Capacity)/float64(tc.lane.Capacity) - 1; got.Answer != probe.No || !got.Saturated || got.Policed != tc.policed || math.Abs(off) > 0.05 {
			t.Errorf("%s: got %+v", tc.rule, got)
		}
	}
}

func TestAHopelessQuestionBuildsNoQueueThatWouldFreeze(t *testing.T) {
	for _, capacity := range []units.Bitrate{345 * kbps, 400 * kbps, 700 * kbps, 2000 * kbps} {
		r := settled(netem.Lane{Capacity: capacity, Queue: netem.Queue{Size: second}}, base)
		got := r.ask(probe.Question{Rate: top, Deep: true})
		if r.idle(second); got.Answer != probe.No || r.queue > 150*ms {
			t.Errorf("%v: got %+v, after a queue of %v", capacity, got, r.queue)
		}
	}
}

func TestAnAuditKeepsALayerThatFitsAndFindsOneThatDoesNot(t *testing.T) {
	for capacity, want := range map[units.Bitrate]probe.Answer{3900 * kbps: probe.No, 4400 * kbps: probe.Yes, 50_000 * kbps: probe.Yes} {
		if got := settled(netem.Lane{Capacity: capacity}, 3685*kbps).ask(probe.Question{Rate: 4215 * kbps, Audit: true}); got.Answer != want {
			t.Errorf("%v: got %+v, want answer %d", capacity, got, want)
		}
	}
}

func TestATrialThatHearsNothingProvesNothingAndEnds(t *testing.T) {
	r := settled(netem.Lane{}, base)
	r.pipe = netem.New(netem.Spec{Lane: netem.Lane{Loss: netem.Loss{Rate: 1}}}, start, 1).Forward
	if got := r.ask(probe.Question{Rate: middle}); got.Answer != probe.Unclear {
		t.Errorf("got %+v", got)
	}
}

func TestATrialWaitsForTheRelaysQuota(t *testing.T) {
	r := settled(netem.Lane{}, base)
	r.quota = new(probe.Quota)
	r.quota.Refill(0, true)
	if got := r.ask(probe.Question{Rate: middle}); got.Answer != probe.Pending || r.extra != 0 {
		t.Errorf("with none: got %+v after %d bytes of padding", got, r.extra)
	}
	r.quota.Refill(100, false)
	if got := r.ask(probe.Question{Rate: middle}); got.Answer != probe.Yes {
		t.Errorf("with plenty: got %+v", got)
	}
}

func TestATrainsSlopeLeavesOutWhatTheRelayHeldUp(t *testing.T) {
	g := path.NewGauge()
	train := probe.NewTrain(start, 1, middle, 200*ms, 50*ms)
	for at := 0 * ms; at < 200*ms; at += 5 * ms {
		s := path.Sample{Sent: path.Sent{At: start.Add(at), Size: 1000, Train: 1}, Queue: at / 50}
		if s.Doubtful = at > 150*ms; s.Doubtful {
			s.Queue += 40 * ms
		}
		train.Take(start.Add(at+2*oneWay), []path.Sample{s}, &g)
	}
	if got := train.Reading(&g); math.Abs(got.Slope-0.02) > 1e-6 || got.Sent != 1600*kbps {
		t.Errorf("got %+v, want a slope of 0.02 at 1.6Mbps", got)
	}
}

func TestAPolicersRateCountsWhatWasReportedWhileTheRelaySlept(t *testing.T) {
	g := path.NewGauge()
	train := probe.NewTrain(start, 1, 3200*kbps, second, 50*ms)
	train.Guard = base
	for n := range 160 { // every second packet is dropped
		at := start.Add(time.Duration(n) * 2500 * time.Microsecond)
		s := path.Sample{Sent: path.Sent{At: at, Size: 1000, Train: 1, Doubtful: n > 40 && n < 120}, Lost: n%2 == 1}
		train.Take(at.Add(2*oneWay), []path.Sample{s}, &g)
	}
	if got := train.Reading(&g).Overflow; got != 1600*kbps {
		t.Errorf("got %v, want 1.6Mbps", got)
	}
}

func TestTrainsThatStallsCutShortAddUpToFindAPolicerOrToRuleOneOut(t *testing.T) {
	deep := netem.Queue{Kind: netem.Policer, Size: 600 * ms}
	for _, tc := range []struct {
		lane netem.Lane
		want probe.Answer
	}{{netem.Lane{Capacity: 20_000 * kbps}, probe.Yes}, {netem.Lane{Capacity: 1300 * kbps, Queue: deep}, probe.No}} {
		r := settled(tc.lane, base)
		r.stallEvery = 600 * ms
		if got := r.ask(probe.Question{Rate: middle, Deep: true}); got.Answer != tc.want {
			t.Errorf("%v: got %+v, want answer %d", tc.lane.Capacity, got, tc.want)
		}
	}
}

func TestNoTrainIsNumberedZero(t *testing.T) {
	var ids probe.IDs
	var last path.TrainID
	for range 1000 {
		id := ids.Next()
		if id == 0 || id == last {
			t.Fatalf("%d follows %d", id, last)
		}
		last = id
	}
}
