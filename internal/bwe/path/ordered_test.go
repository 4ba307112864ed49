package path_test

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// overTCP sends at rate into a link that serves half as much. Every 20th packet
// is dropped and comes a round trip later, along with all that had overtaken it.
func overTCP(each func(s *path.Sample, g *path.Gauge)) {
	g := path.NewGauge()
	g.Ordered, g.Sheddable, g.Noise = true, true, ms
	var released time.Duration
	for n := range time.Duration(120) {
		sent, arrived := n*rate.TimeFor(size), oneWay+n*(rate/2).TimeFor(size)
		if n%20 == 19 {
			released = arrived + 3*oneWay
		}
		samples := []path.Sample{{Sent: path.Sent{At: start.Add(sent), Size: size, Train: 1}, Arrived: max(arrived, released)}}
		now := start.Add(samples[0].Arrived + oneWay)
		g.Take(now, now, samples)
		each(&samples[0], &g)
	}
}

func TestPacketsThatTCPHeldBackDoNotMakeALinkSeemFast(t *testing.T) {
	var fastest units.Bitrate
	overTCP(func(_ *path.Sample, g *path.Gauge) { fastest = max(fastest, g.Busy.Rate()) })
	if !near(fastest, rate/2, 0.2) {
		t.Errorf("a link of %v seemed to serve %v", rate/2, fastest)
	}
}

func TestPacketsThatTCPHeldBackDoNotMakeALinkSeemNoisy(t *testing.T) {
	dropped, noise := 0, time.Duration(0)
	overTCP(func(s *path.Sample, g *path.Gauge) {
		if noise = g.Noise; s.Dropped {
			dropped++
		}
	})
	if dropped != 6 || noise > ms {
		t.Errorf("it saw %d drops of 6, and %v of noise", dropped, noise)
	}
}

func TestARepairWithNoQueueBeforeItDoesNotMakeALinkSeemNoisy(t *testing.T) {
	g := path.NewGauge()
	g.Ordered, g.Cramped, g.Noise = true, true, ms
	var released time.Duration
	for n := range time.Duration(400) {
		sent := n * rate.TimeFor(size)
		if n%40 == 39 { // a queue of a few packets drops it
			released = sent + 3*oneWay
		}
		samples := []path.Sample{{Sent: path.Sent{At: start.Add(sent), Size: size}, Arrived: max(sent+oneWay, released)}}
		now := start.Add(samples[0].Arrived + oneWay)
		g.Take(now, now, samples)
	}
	if g.Noise > 5*ms {
		t.Errorf("it saw %v of noise", g.Noise)
	}
}
