package probe_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/probe"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/lab/netem"
)

var seeds = flag.Uint64("seeds", 10, "how many seeds to try each link with")

// The 85% rule leaves a band between a link that must not have a layer and one
// that must. The question asked lies inside it.
var bands = []struct {
	name                                string
	sending, forbidden, asked, required units.Bitrate
}{
	{"base to middle", 325 * kbps, 1411 * kbps, 1473 * kbps, 1495 * kbps},
	{"middle to top", 1270 * kbps, 4117 * kbps, 4281 * kbps, 4336 * kbps},
}

// Each lane's Capacity is what its cross traffic takes.
var links = []struct {
	name string
	lane netem.Lane
	// right is the least share of verdicts that must be. A noisy link is asked
	// again, and its band is wider than the one used here.
	right float64
}{
	{"clean", netem.Lane{}, 1},
	{"jitter 5 ms", netem.Lane{Jitter: 5 * ms}, 0.9},
	{"jitter 15 ms", netem.Lane{Jitter: 15 * ms}, 0.9},
	{"batches of 8 ms", netem.Lane{Batch: 8 * ms}, 0.9},
	{"2% loss", netem.Lane{Loss: netem.Loss{Rate: 0.02}}, 0.9},
	{"2 Mbps of others", netem.Lane{Capacity: 2000 * kbps, Cross: []netem.Cross{{Kind: netem.CBR, Rate: 2000 * kbps}}}, 0.9},
	{"policer", netem.Lane{Queue: netem.Queue{Kind: netem.Policer, Size: 300 * ms}}, 0.9},
}

func TestATrialTellsTheEdgesOfTheBandApart(t *testing.T) {
	for _, band := range bands {
		for _, link := range links {
			t.Run(band.name+"/"+link.name, func(t *testing.T) {
				t.Parallel()
				var trains, pooled, median float64
				var wrongYes int
				var extra units.Bytes
				var took time.Duration
				var pooledOff, medianOff []float64
				runs := 2 * *seeds
				for run := range runs {
					room, lane := []units.Bitrate{band.forbidden, band.required}[run%2], link.lane
					lane.Capacity += room
					right := func(yes bool) float64 {
						if yes == (room == band.required) {
							return 1 / float64(runs)
						}
						return 0
					}
					r := newRig(lane, band.sending, run)
					var bursts probe.Bursts
					bursts.Take(r.idle(5 * second))
					line := (band.forbidden + band.required) / 2
					pooled, median = pooled+right(bursts.Pooled() > line), median+right(bursts.Median() > line)
					pooledOff = append(pooledOff, float64(bursts.Pooled())/float64(room)-1)
					medianOff = append(medianOff, float64(bursts.Median())/float64(room)-1)

					began := r.now
					yes := r.ask(probe.Question{Rate: band.asked, Deep: true}).Answer == probe.Yes
					trains, extra, took = trains+right(yes), extra+r.extra, took+r.now.Sub(began)
					if yes && room == band.forbidden {
						wrongYes++
					}
				}
				slices.Sort(pooledOff)
				slices.Sort(medianOff)
				t.Logf("pooled bursts: %.0f%% right, %+.0f%% off; median: %.0f%% right, %+.0f%% off", 100*pooled, 100*pooledOff[runs/2], 100*median, 100*medianOff[runs/2])
				t.Logf("trains: %.0f%% right, %d wrongly yes, in %v with %d kB of padding", 100*trains, wrongYes, (took / time.Duration(runs)).Round(100*ms), extra/units.Bytes(runs)/1000)
				if trains < link.right-1e-9 {
					t.Errorf("want %.0f%% right", 100*link.right)
				}
			})
		}
	}
}
