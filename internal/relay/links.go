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

// links returns those on which the relay sends, by address.
func (r *Relay) links(now units.Instant) []Link {
	links := map[session.Address]Link{}
	for _, c := range r.cameras {
		for _, d := range c.downstreams {
			if to := d.need.From; d.sender != nil && to != "" {
				l, pull := links[to], d.sender.State(now)
				if l.From, l.To, l.Far = r.config.Address, to, r.far(to); pull.Layers == 0 {
					l.Ready++
				} else {
					l.Cameras, l.Shedding, l.Rate = l.Cameras+1, l.Shedding+int(min(pull.Withheld, 1)), l.Rate+pull.Rate
					l.RTTMs, l.Loss, l.Parity = max(l.RTTMs, pull.RTT.Seconds()*1000), max(l.Loss, pull.Loss), max(l.Parity, pull.Parity)
				}
				links[to] = l
			}
		}
	}
	return slices.SortedFunc(maps.Values(links), func(a, b Link) int { return cmp.Compare(a.To, b.To) })
}

// rationLinks has the pulls to each relay climb in turn, for as long as any link shows a limit.
func (r *Relay) rationLinks(now units.Instant) units.Instant {
	pulls := map[session.Address][]*upload.Sender{}
	for _, c := range r.cameras {
		for _, d := range c.downstreams {
			if d.sender != nil {
				pulls[d.need.From] = append(pulls[d.need.From], d.sender)
			}
		}
	}
	r.rationing = false
	for _, senders := range pulls {
		r.rationing = upload.TakeTurns(now, senders) || r.rationing
	}
	if !r.rationing {
		return units.Never
	}
	return now.Add(upload.TurnEvery)
}
