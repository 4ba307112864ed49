package relay

import (
	"math"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A lost zone's viewers need the survivors' CPU as much as their seats. So each relay keeps its part of what the
// busiest other zone is measured to use, and a busy relay has its own clients stand by evenly on the others.

// What a camera, and a viewer of each layer, cost a relay, in viewers of the base layer.
const cameraCost = 4.0

var viewerCost = [media.MaxLayers]float64{1, 1.5, 3}

// unevenBy is how far over its fair part of a relay's clients one standby may be. Moving them costs each a handshake.
const unevenBy = 1.1

// cpu returns how many cores the relay's video takes, and how many that may take after a zone's loss.
func (m *machine) cpu() (used, limit float64) {
	if m.first().strain.at == 0 {
		return 0, 0
	}
	for _, l := range m.loops {
		used += max(l.strain.means[0].Cores, l.strain.means[1].Cores)
	}
	return cluster.RoundCores(used), cluster.RoundCores(roomy.cores * float64(m.config.Cores))
}

// keepCPU works out the cores to keep for the loss of any one other zone of the region.
func (r *Relay) keepCPU(now units.Instant) {
	own := r.Load()
	used, limits, all := map[placement.Zone]float64{}, map[placement.Zone]float64{}, 0.0
	for _, load := range append(r.cluster.Loads(now), own) {
		if load.Ready && load.Zone != "" && load.Zone.Near(own.Zone) {
			used[load.Zone] += load.CPUUsed
			limits[load.Zone] += load.CPULimit
			all += load.CPULimit
		}
	}
	r.keptCores = 0
	for zone, cores := range used {
		if zone != own.Zone && own.Ready && own.CPULimit > 0 {
			r.keptCores = max(r.keptCores, cores*own.CPULimit/(all-limits[zone]))
		}
	}
}

// roomBesideKeptCPU returns how many more viewers leave the kept cores free. Like kept seats, those are used
// rather than refuse anybody. It is never under zero, which would send standbys away, and so change nothing.
// It goes by the measure alone: a viewer that a forecast sent to another relay would cost a pull, and have two relays to lose.
func (m *machine) roomBesideKeptCPU() int {
	if m.keptCores == 0 {
		return math.MaxInt
	}
	used, limit := m.cpu()
	return max(int((limit-used-m.keptCores)/viewerCores), 0)
}

// cost returns what the camera's clients on this relay would cost their standby.
func (c *camera) cost(now units.Instant) (cost float64) {
	if c.local(now) {
		cost = cameraCost
	}
	for _, w := range c.watchers {
		cost += viewerCost[max(w.feed.Layer(), media.Base)]
	}
	return cost
}

// evenOutStandbys moves one camera's standby from the relay that would get most of this one's load to the one that would get least.
func (m *machine) evenOutStandbys(now units.Instant, standbys placement.Fleet, cameras []*camera) {
	if !m.pressure.busy.on {
		return
	}
	shares := map[session.Address]float64{}
	for _, c := range cameras {
		shares[c.standby] += c.cost(now)
	}
	from, to, gap := standbys.Imbalance(shares, unevenBy)
	var best *camera
	most := 0.0
	for _, c := range cameras {
		fits := c.standby == from.Address && 2*c.seated <= to.Room && c.mayReseat(now) // other relays may choose the same
		if cost := c.cost(now); fits && c.steerable(now) && most < cost && cost <= gap {
			best, most = c, cost
		}
	}
	if best != nil {
		best.standby, best.reseatUntil = to.Address, now.Add(aimFor)
	}
}

// steerable reports whether the camera publishes here, and stands by where it is told to. Viewers of a copy stand by on its origin.
func (c *camera) steerable(now units.Instant) bool {
	s := c.publisher()
	return s != nil && s.steered && c.local(now)
}
