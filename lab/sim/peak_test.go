package sim_test

import (
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/lab/scenario"
)

// It asks of charged relays what make test-peak asks of real ones, and that every promise holds.
func TestNobodyElseNoticesAZoneLostAtPeak(t *testing.T) {
	t.Parallel()
	const lostAt, standbyBy = 24, 15 // seconds
	for _, fault := range []scenario.Action{scenario.Kill, scenario.Pause, scenario.Isolate} {
		t.Run(string(fault), func(t *testing.T) {
			if t.Parallel(); testing.Short() {
				t.Skip("it takes some seconds")
			}
			s := load(filepath.Join(root, "zones/zone-lost-at-peak.yaml"), scenario.Options{})
			s.Faults[0].Do, s.RelayCPU = fault, 0.26 // on which each is over half busy
			if fault == scenario.Isolate {
				s.Faults[0].From, s.Faults[0].Direction = scenario.All, scenario.Both
			}
			p := runPlaced(t, s)
			if b := p.Bystanders; b.Count < len(s.Viewers)/2 || 100*b.Frozen > b.Count {
				t.Errorf("%d of %d bystanders froze", b.Frozen, b.Count)
			}
			if p.Failover.Count < int64(len(s.Viewers)/6) || p.GoodPicture.Worst < 0.95 {
				t.Errorf("%d viewers failed over, and the worst 1%% had a good picture for %.3f of the time", p.Failover.Count, p.GoodPicture.Worst)
			}
			for _, broken := range p.Broken() {
				t.Errorf("%s broke: %v", broken, p.Promises[broken.String()].Examples)
			}
			for _, r := range p.at[lostAt-1].Relays {
				if r.CPUUsed < 0.5 {
					t.Errorf("%s used only %v of its CPU before the fault", r.Address, r.CPUUsed)
				}
			}
			p.allStandByInAnotherZone(lostAt + standbyBy)
		})
	}
}
