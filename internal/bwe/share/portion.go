package share

import (
	"math"

	"github.com/steadycast/steadycast/internal/base/units"
)

// portion is what this relay's members had when the Bus went. Leftovers lie unevenly on the relays, and none
// are handed out afterwards. So a relay that had more than its part overloads nothing, and one that had less has no room.
type portion struct {
	// lead is by what factor they still have more than a fair share each.
	lead float64
	// had is what they had between them, with their part of what was spare. The fair share was then share, and begun had begun here.
	had, share units.Bitrate
	begun      int
}

// takePortion works from the last tallies that the relays had in common.
func (g *Group) takePortion(begun int) portion {
	own, all := &g.tallies.of(g.self).Demand, &g.total.Demand
	if own.Size == 0 || g.share.Most == 0 {
		return portion{lead: 1}
	}
	spare := max(g.room().Most-all.Reserved, 0).Times(float64(own.Size) / float64(max(all.Size, 1)))
	return portion{lead: own.over(g.share.Most), had: own.Reserved + spare, share: g.share.Most, begun: begun}
}

// renew has the lead taken afresh at the end of a hold. Ramps then read low if other relays' holds have ended first.
func (p *portion) renew() {
	if p.lead > 1 {
		p.lead = math.MaxFloat64
	}
}

// excuses returns by what factor the members may be over their part, and still give way in turn.
func (p *portion) excuses(d *demand, share units.Bitrate) float64 {
	p.lead = min(p.lead, d.over(share))
	return p.lead
}

// fits lowers what the members may keep, if there are newcomers among them.
func (p *portion) fits(most, share units.Bitrate, begun int) units.Bitrate {
	if p.had == 0 || begun <= p.begun {
		return most
	}
	return min(most, p.had.Times(max(float64(share)/float64(p.share), 1)))
}
