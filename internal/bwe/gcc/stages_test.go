package gcc

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	ms    = time.Millisecond
	start = units.Instant(time.Hour)
)

func TestPacketsThatSayTheSameAreOneGroup(t *testing.T) {
	type packet struct{ sent, arrived time.Duration } // in ms
	for _, tc := range []struct {
		rule    string
		packets []packet
		want    []time.Duration // the delay gained, in ms
	}{
		{"packets far apart are compared one by one", []packet{{0, 0}, {20, 23}, {40, 41}}, []time.Duration{3, -2}},
		{"a burst is timed by its last packet", []packet{{0, 0}, {20, 20}, {22, 30}, {24, 40}}, []time.Duration{16}},
		{"what an outage held back comes as one", []packet{{0, 0}, {20, 60}, {40, 61}, {60, 62}}, []time.Duration{2}},
		{"a packet that was overtaken is left out", []packet{{0, 0}, {20, 20}, {30, 19}, {40, 40}}, []time.Duration{0, 0}},
	} {
		var g groups
		var got []time.Duration
		for _, p := range append(tc.packets, packet{1000, 1000}) {
			if gradient, ok := g.add(start.Add(p.sent*ms), p.arrived*ms); ok {
				got = append(got, gradient.Delay/ms)
			}
		}
		if !slices.Equal(got, tc.want) {
			t.Errorf("%s: got %d, want %d", tc.rule, got, tc.want)
		}
	}
}

func TestATrendlineReadsTheSameSlopeAtAnyRateOfGroups(t *testing.T) {
	for _, elapsed := range []time.Duration{5 * ms, 33 * ms, 100 * ms} {
		var line Trendline
		var got Trend
		for range 3 * time.Second / elapsed {
			got = line.Update(Gradient{Delay: elapsed / 10, Elapsed: elapsed})
		}
		if want := TrendSpan / 10; (time.Duration(got) - want).Abs() > want/100 {
			t.Errorf("a group every %v: got %v, want %v", elapsed, time.Duration(got), want)
		}
	}
}

func TestOveruseNeedsASustainedRise(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		every5ms []time.Duration // the trend, in ms
		want     Usage
	}{
		{"one spike is jitter", []time.Duration{0, 0, 40}, Normal},
		{"10 ms over the threshold is overuse", []time.Duration{40, 40, 40}, Overuse},
		{"a dip restarts the wait", []time.Duration{40, 40, 0, 40, 40}, Normal},
		{"a trend that is already falling starts none", []time.Duration{50, 45, 40}, Normal},
		{"but does not end one", []time.Duration{50, 50, 50, 40}, Overuse},
		{"a queue that drains is underuse at once", []time.Duration{-40}, Underuse},
	} {
		d := detector{threshold: firstThreshold}
		for _, trend := range tc.every5ms {
			d.update(Trend(trend*ms), 5*ms)
		}
		if d.usage != tc.want {
			t.Errorf("%s: usage = %d, want %d", tc.rule, d.usage, tc.want)
		}
	}
}

func TestTheThresholdFollowsNoiseUpQuicklyAndDownSlowly(t *testing.T) {
	for _, tc := range []struct {
		rule                      string
		trend, every, lasts, want time.Duration
	}{
		{"noise just over it lifts it", -20 * ms, 5 * ms, time.Second, 20 * ms},
		{"a collapse does not", 100 * ms, 5 * ms, time.Second, 12500 * time.Microsecond},
		{"a long gap does not carry it past the noise", 20 * ms, time.Second, time.Second, 20 * ms},
		{"a calm second lowers it a little", 0, 5 * ms, time.Second, 10440 * time.Microsecond},
		{"it has a floor", 0, 5 * ms, time.Minute, 6 * ms},
	} {
		d := detector{threshold: firstThreshold}
		for range tc.lasts / tc.every {
			d.update(Trend(tc.trend), tc.every)
		}
		if got := time.Duration(d.threshold); (got - tc.want).Abs() > ms/10 {
			t.Errorf("%s: got %v, want %v", tc.rule, got, tc.want)
		}
	}
}

func TestTheDelayBasedRate(t *testing.T) {
	for _, tc := range []struct {
		rule           string
		everySecond    []Usage
		received, want units.Bitrate // in kbps, from a rate of 1000
	}{
		{"grows by 8% a second", []Usage{Normal}, 1000, 1080},
		{"but not past 1.5 times what arrives", []Usage{Normal}, 700, 1050},
		{"is not cut because little is being sent", []Usage{Normal}, 300, 1000},
		{"falls to 85% of what arrives on overuse", []Usage{Overuse}, 800, 680},
		{"never rises on overuse", []Usage{Overuse}, 2000, 1000},
		{"holds while the queue drains", []Usage{Overuse, Underuse, Underuse}, 800, 680},
		{"holds once after a decrease", []Usage{Overuse, Normal}, 800, 680},
		{"creeps by half a packet near the last limit", []Usage{Overuse, Normal, Normal}, 800, 684},
		{"keeps something to grow from", []Usage{Overuse}, 0, 30},
	} {
		c := rateController{rate: units.Mbps, updated: start}
		for _, usage := range tc.everySecond {
			c.update(c.updated.Add(time.Second), usage, tc.received*units.Kbps, 100*ms)
		}
		if math.Abs(float64(c.rate-tc.want*units.Kbps)) > 500 {
			t.Errorf("%s: got %v, want %v", tc.rule, c.rate, tc.want*units.Kbps)
		}
	}
}

func TestTheLossBasedRate(t *testing.T) {
	for _, tc := range []struct {
		rule          string
		lost, packets int
		want          units.Bitrate // in kbps, from 1000
	}{
		{"grows under 2%", 1, 100, 1050},
		{"holds from there", 2, 100, 1000},
		{"to 10%", 10, 100, 1000},
		{"and then falls by half the loss", 20, 100, 900},
		{"one loss in a small report is no rate at all", 1, 3, 1000},
	} {
		c := lossController{rate: units.Mbps}
		for i := range tc.packets {
			c.count(i < tc.lost)
		}
		if c.update(start, 2*units.Mbps); math.Abs(float64(c.rate-tc.want*units.Kbps)) > 500 {
			t.Errorf("%s: got %v, want %v", tc.rule, c.rate, tc.want*units.Kbps)
		}
	}
}
