package relay

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/upload"
)

// Link is all the pulls that one relay serves to another.
type Link struct {
	From session.Address `json:"from"`
	To   session.Address `json:"to"`
	Far  bool            `json:"far"` // they are in different regions
	// Cameras is how many of them carry video, and Shedding how many of those have no room for some layer. Ready ones carry none.
	Cameras  int           `json:"cameras"`
	Shedding int           `json:"shedding"`
	Ready    int           `json:"ready"`
	Rate     units.Bitrate `json:"rate"`
	// These are the highest of any. Parity is in packets for each one of video.
	RTTMs  float64 `json:"rtt_ms"`
	Loss   float64 `json:"loss"`
	Parity float64 `json:"parity"`
}

// links returns those on which the relay sends, by address. It needs all loops held.
func (m *machine) links(now units.Instant) []Link {
	var pulls []Link
	for _, c := range m.cameras {
		pulls = c.appendPulls(pulls, now)
	}
	return sumLinks(pulls)
}

// appendPulls appends a Link for each pull of the camera.
func (c *camera) appendPulls(pulls []Link, now units.Instant) []Link {
	for _, d := range c.downstreams {
		if to := d.need.From; d.sender != nil && to != "" {
			l, pull := Link{From: c.r.config.Address, To: to, Far: c.r.far(to)}, d.sender.State(now)
			if pull.Layers == 0 {
				l.Ready = 1
			} else {
				l.Cameras, l.Shedding, l.Rate = 1, int(min(pull.Withheld, 1)), pull.Rate
				l.RTTMs, l.Loss, l.Parity = pull.RTT.Seconds()*1000, pull.Loss, pull.Parity
			}
			pulls = append(pulls, l)
		}
	}
	return pulls
}

// sumLinks joins those that are to the same relay.
func sumLinks(pulls []Link) []Link {
	links := map[session.Address]Link{}
	for _, l := range pulls {
		sum := links[l.To]
		l.Cameras, l.Shedding, l.Ready, l.Rate = l.Cameras+sum.Cameras, l.Shedding+sum.Shedding, l.Ready+sum.Ready, l.Rate+sum.Rate
		l.RTTMs, l.Loss, l.Parity = max(l.RTTMs, sum.RTTMs), max(l.Loss, sum.Loss), max(l.Parity, sum.Parity)
		links[l.To] = l
	}
	return slices.SortedFunc(maps.Values(links), func(a, b Link) int { return cmp.Compare(a.To, b.To) })
}

// rationLinks has the pulls to each relay climb in turn, for as long as any link shows a limit.
func (m *machine) rationLinks(now units.Instant) units.Instant {
	pulls := map[session.Address][]*upload.Sender{}
	for _, c := range m.cameras {
		for _, d := range c.downstreams {
			if d.sender != nil {
				pulls[d.need.From] = append(pulls[d.need.From], d.sender)
			}
		}
	}
	m.rationing = false
	for _, senders := range pulls {
		m.rationing = upload.TakeTurns(now, senders) || m.rationing
	}
	if !m.rationing {
		return units.Never
	}
	return now.Add(upload.TurnEvery)
}
