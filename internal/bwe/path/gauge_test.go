package path_test

import (
	"math"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/lab/netem"
)

const (
	oneWay = 30 * ms
	rate   = 1600 * units.Kbps // a packet every 5 ms
)

// stream sends at rate over a link for ten seconds, and reports every 50 ms.
type stream struct {
	lane  netem.Lane
	edit  func(*path.Sample)
	delay time.Duration // before the relay handles the reports of the last second
	each  func(*path.Gauge)
}

func (s stream) gauge() *path.Gauge {
	g, pipe := path.NewGauge(), netem.New(netem.Spec{Lane: s.lane, Delay: oneWay}, start, 1).Forward
	var samples []path.Sample
	for at := start; at < start.Add(10*time.Second); at = at.Add(rate.TimeFor(size)) {
		fate := pipe.Enter(at, netem.Packet{Size: size})
		sample := path.Sample{Sent: path.Sent{At: at, Size: size}, Lost: fate.Verdict != netem.Delivered, Arrived: fate.Arrives.Sub(start)}
		if s.edit != nil {
			s.edit(&sample)
		}
		if samples = append(samples, sample); len(samples) >= 10 && !sample.Lost {
			now := fate.Arrives.Add(oneWay)
			if at > start.Add(9*time.Second) {
				now = now.Add(s.delay)
			}
			if g.Take(now, now, samples); s.each != nil {
				s.each(&g)
			}
			samples = samples[:0]
		}
	}
	return &g
}

func near[T ~int64 | ~float64](got, want T, share float64) bool {
	return math.Abs(float64(got)/float64(want)-1) <= share
}

func fall(to units.Bitrate, queue netem.Queue) netem.Lane {
	return netem.Lane{Capacity: 10 * units.Mbps, Queue: queue, Steps: []netem.Step{{At: 9 * time.Second, Capacity: to}}}
}

func TestAnIdleLinkShowsNoQueue(t *testing.T) {
	late := func(s *path.Sample) bool { return s.At > start.Add(9900*ms) }
	for rule, s := range map[string]stream{
		"whatever the viewer's clock reads":   {edit: func(s *path.Sample) { s.Arrived -= 100 * time.Hour }},
		"though that clock runs 300 ppm fast": {edit: func(s *path.Sample) { s.Arrived += s.Arrived * 3 / 10_000 }},
		"however late a report is handled":    {delay: 300 * ms},
		"though the relay wrote late": {edit: func(s *path.Sample) {
			if s.Doubtful = late(s); s.Doubtful {
				s.Arrived += 80 * ms
			}
		}},
	} {
		g := s.gauge()
		if g.Queue > ms || g.Usual() > ms || g.Busy.Rate() != 0 || !near(g.RTT, 2*oneWay, 0.1) || !near(g.Received(), rate, 0.02) {
			t.Errorf("%s: queue %v, usually %v, served at %v; round trip %v; receiving %v", rule, g.Queue, g.Usual(), g.Busy.Rate(), g.RTT, g.Received())
		}
	}
}

func TestAQueueShowsTheBottlenecksRateAndLeavesTheRoundTripAlone(t *testing.T) {
	const slow = rate * 4 / 5
	g := stream{lane: fall(slow, netem.Queue{})}.gauge()
	if !near(g.Busy.Rate(), slow, 0.02) || !near(g.Queue, 250*ms, 0.05) || !near(g.RTT, 2*oneWay, 0.1) {
		t.Errorf("served at %v with a queue of %v and a round trip of %v, want %v, 250ms and %v", g.Busy.Rate(), g.Queue, g.RTT, slow, 2*oneWay)
	}
	const more = 16_000
	if added := g.Ahead(g.Reported, 2*more) - g.Ahead(g.Reported, more); !near(added, slow.TimeFor(more), 0.02) {
		t.Errorf("%d bytes more in flight add %v to the wait, want %v", more, added, slow.TimeFor(more))
	}
}

func TestJitterIsMeasuredAndIsNoQueue(t *testing.T) {
	for _, jitter := range []time.Duration{5 * ms, 15 * ms} {
		var busiest time.Duration
		g := stream{lane: netem.Lane{Jitter: jitter}, each: func(g *path.Gauge) { busiest = max(busiest, g.Busy.For) }}.gauge()
		if !near(g.Noise, jitter, 0.6) || busiest > 100*ms {
			t.Errorf("jitter of %v was measured as %v, and the link seemed busy for %v", jitter, g.Noise, busiest)
		}
	}
}

func TestOverflowIsToldFromOtherLoss(t *testing.T) {
	policed := netem.Lane{Capacity: 2 * rate, Queue: netem.Queue{Kind: netem.Policer, Size: 20 * ms}, Steps: []netem.Step{{At: 9 * time.Second, Capacity: rate * 3 / 4}}}
	for _, tc := range []struct {
		rule string
		stream
		want bool
	}{
		{"2% by chance is not overflow", stream{lane: netem.Lane{Loss: netem.Loss{Rate: 0.02}}}, false},
		{"a fade is one event, however much it takes", stream{edit: func(s *path.Sample) { s.Lost = s.At > sentAt(5000) && s.At < sentAt(5400) }}, false},
		{"a policer that drops every fourth packet is", stream{lane: policed}, true},
		{"unless a probe was looking for it", stream{lane: policed, edit: func(s *path.Sample) { s.Train = 1 }}, false},
	} {
		got := false
		tc.each = func(g *path.Gauge) { got = got || g.Loss.Overflowing() }
		if tc.gauge(); got != tc.want {
			t.Errorf("%s: overflowing = %v", tc.rule, got)
		}
	}
}
