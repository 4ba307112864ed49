package probe_test

import (
	"flag"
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
				var right uint64
				var wrongYes int
				var extra units.Bytes
				var took time.Duration
				runs := 2 * *seeds
				for run := range runs {
					room, lane := []units.Bitrate{band.forbidden, band.required}[run%2], link.lane
					lane.Capacity += room
					r := newRig(lane, band.sending, run)
					r.idle(5 * second)
					began := r.now
					yes := r.ask(probe.Question{Rate: band.asked, Deep: true}).Answer == probe.Yes
					extra, took = extra+r.extra, took+r.now.Sub(began)
					if yes == (room == band.required) {
						right++
					} else if yes {
						wrongYes++
					}
				}
				t.Logf("%d of %d right, %d wrongly yes, in %v with %d kB of padding", right, runs, wrongYes, (took / time.Duration(runs)).Round(100*ms), extra/units.Bytes(runs)/1000)
				if float64(right) < link.right*float64(runs) {
					t.Errorf("want %.0f%% right", 100*link.right)
				}
			})
		}
	}
}
