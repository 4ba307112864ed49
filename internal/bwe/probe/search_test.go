package probe

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/capacity"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

func TestASearchWhoseClustersStopGrowingEnds(t *testing.T) {
	var p Prober
	g := path.Gauge{Noise: time.Millisecond}
	e := capacity.Estimate{Low: 2 * units.Mbps, High: capacity.Unbounded}
	q := Question{Edge: capacity.Edge{From: 4 * units.Mbps, To: 4100 * units.Kbps}, Sending: 300 * units.Kbps, Spare: time.Second}
	for now := start; now < start.Add(2*longestSearch); now = now.Add(100 * time.Millisecond) {
		c := p.Advance(now, q, &e, &g)
		if !p.Searching() {
			return
		}
		// Each builds just too little queue to count as having filled the link.
		p.Observe([]path.Sample{{Sent: path.Sent{At: now, Train: c.ID, Size: uint16(c.Size)}, Queue: harmless + time.Millisecond}})
	}
	t.Error("it is still searching")
}
