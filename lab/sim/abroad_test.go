package sim_test

import (
	"testing"

	"github.com/steadycast/steadycast/lab/scenario"
)

func (p placed) viewersIn(region scenario.Place, second int) (n int) {
	for _, v := range p.at[second].Viewers {
		if p.zones[v.Relay].Region() == region {
			n++
		}
	}
	return n
}

// One camera's viewers fail over to its own region, and the other's to a third.
func TestViewersComeHomeOnceTheirRegionIsBackAndThenRest(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"kill", "isolate"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			place(t, `
duration: 70s
zones: [{name: eu/a}, {name: eu/b}, {name: us/a}, {name: us/b}, {name: ap/a}, {name: ap/b}]
distances: [{between: [eu, us], delay: 40ms}, {between: [us, ap], delay: 55ms}, {between: [eu, ap], delay: 60ms}]
cameras:
  - {name: eu, in: eu, path: [line], layers: [100kbps, 400kbps]}
  - {name: ap, in: ap, path: [line], layers: [100kbps, 400kbps]}
viewers:
  - {name: of-eu, in: us, count: 6, path: [line], watch: {cameras: eu}, join: {at: 2s}}
  - {name: of-ap, in: us, count: 6, path: [line], watch: {cameras: ap}, join: {at: 2s}}
faults: [{at: 12s, do: `+fault+`, zone: us, for: 6s}]`, func(p placed) {
				if away, back := p.viewersIn("us", 17), p.viewersIn("us", 45); away != 0 || back != 12 {
					p.Errorf("%d of 12 are at home while it is down, and %d when it has been up for 27 s", away, back)
				}
				p.allStandByInAnotherZone(50)
				if before, after := p.moves(45), p.moves(70); before != after {
					p.Errorf("%d more moves followed", after-before)
				}
			})
		})
	}
}
