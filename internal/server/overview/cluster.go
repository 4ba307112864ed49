package overview

import (
	"cmp"
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
)

// Relay is one relay's state.
type Relay struct {
	relay.Load
	Loops    int     `json:"loops"`
	Isolated bool    `json:"isolated"`
	LagMs    float64 `json:"lag_ms"`
	SkewMs   float64 `json:"skew_ms"` // how far its clock is ahead of the cluster's, if beyond doubt
	Busy     float64 `json:"busy"`    // the share of the last second that its busiest loop worked
	// Error is why it gave no report. Its Load then has only the Address and Zone.
	Error string `json:"error,omitempty"`
	// Retired says that it gave none since it has shut down, after saying so.
	Retired bool `json:"retired,omitempty"`
}

// Report is what one relay tells the one that an operator asked.
type Report struct {
	Relay   Relay               `json:"relay"`
	Hears   int                 `json:"hears,omitempty"` // how many relays, with itself and the one that asked
	Sources []relay.CameraState `json:"sources"`
	Edges   []Edge              `json:"edges,omitempty"`
	Links   []relay.Link        `json:"links,omitempty"`
	// Gateways are those that it has heard.
	Gateways []Gateway `json:"gateways,omitempty"`
	Uplinks  []Uplink  `json:"uplinks"`
	Worst    []Viewer  `json:"worst"`
	Total    int       `json:"total"` // of the viewers that Worst was cut from
	Moves
	Folder  Folder  `json:"folder,omitzero"`
	Earlier Earlier `json:"earlier,omitempty"`
	// Omitted is what has been cut from Sources, and MostOmitted the most viewers that any of that has.
	Omitted     Omitted `json:"omitted,omitzero"`
	MostOmitted int     `json:"most_omitted,omitempty"`
}

// Folder is what a relay knows of the shared folder in a directory store. One that says nothing has never seen it.
type Folder struct {
	Seen   bool `json:"seen,omitempty"`
	New    bool `json:"new,omitempty"`    // its cluster had seen none when it last asked, and it has looked each second since
	Unsure bool `json:"unsure,omitempty"` // it has yet to look
}

// Camera is one camera, on all the relays that carry it.
type Camera struct {
	Name    string               `json:"name"`
	Relay   session.Address      `json:"relay"` // where it publishes; empty if nowhere that reported
	Ladder  media.Ladder         `json:"ladder"`
	Viewers [media.MaxLayers]int `json:"viewers"` // on each layer
	Copies  []session.Address    `json:"copies"`  // the relays that pull it
	Run     uint32               `json:"run,omitempty"`
	media.Description
	// ContestedUnknown is as in a relay.Listing.
	ContestedUnknown bool `json:"contested_unknown,omitempty"`
	// AgeMs is how old its pictures are, from that Basis, when they reach its relay, or when its publisher drops them as late.
	AgeMs int64             `json:"age_ms"`
	Late  bool              `json:"late"` // too old to be sent
	Delay media.SourceDelay `json:"source_delay,omitzero"`
	// Cause and Remedy are given when the source takes much of the time that a picture has.
	Cause  string `json:"cause,omitempty"`
	Remedy string `json:"remedy,omitempty"`
}

// Cluster is the operator's view.
type Cluster struct {
	Coverage
	Relays  []Relay  `json:"relays"`          // by address
	Zones   []Zone   `json:"zones,omitempty"` // by name
	Cameras []Camera `json:"cameras"`         // by name
	Uplinks []Uplink `json:"uplinks"`         // named sites, and addresses with several viewers, the most first
	Worst   []Viewer `json:"worst"`
	Total   int      `json:"total"`           // of the viewers that Worst was cut from
	Edges   []Edge   `json:"edges,omitempty"` // by name
	// Gateways are by zone and name.
	Gateways []Gateway `json:"gateways,omitempty"`
	// Retired are the members that have shut down and are not among the Relays. Only the first page has them.
	Retired []session.Address `json:"retired,omitempty"`
	// Links are the busiest between relays.
	Links []relay.Link `json:"links,omitempty"`
	// Omitted is what has been cut from Cameras.
	Omitted Omitted `json:"omitted,omitzero"`
	// Fleet is set if all the above, but for Zones, is of only some relays. Next is the last of them, if more follow.
	Fleet *Fleet          `json:"fleet,omitempty"`
	Next  session.Address `json:"next,omitempty"`
}

// Merge makes one view of the reports, with at most limit viewers in it.
func Merge(reports []Report, limit int) Cluster {
	slices.SortFunc(reports, func(a, b Report) int {
		return cmp.Or(cmp.Compare(a.Relay.Address, b.Relay.Address), cmp.Compare(a.Relay.Error, b.Relay.Error))
	})
	// A relay that was renamed may still answer at its old address.
	reports = slices.CompactFunc(reports, func(a, b Report) bool { return a.Relay.Address == b.Relay.Address })
	dropMoved(reports)
	all := Cluster{Relays: []Relay{}, Edges: latestEdges(reports), Gateways: latestGateways(reports)}
	var loads []relay.Load
	cameras := map[string]Camera{}
	for _, r := range reports {
		r.Relay.Room = max(r.Relay.Room, 0) // between relays, less says by how much one is overbooked
		all.Total, all.Omitted = all.Total+r.Total, all.Omitted.plus(r.Omitted)
		all.Relays, loads = append(all.Relays, r.Relay), append(loads, r.Relay.Load)
		all.Uplinks = append(all.Uplinks, r.Uplinks...)
		all.Links = append(all.Links, r.Links...)
		all.Worst = append(all.Worst, r.Worst...)
		for _, source := range r.Sources {
			cameras[source.Name] = cameras[source.Name].with(r.Relay.Address, source)
		}
	}
	all.Zones, all.Links = Zones(loads), BusiestLinks(all.Links)
	all.Cameras = slices.AppendSeq([]Camera{}, maps.Values(cameras))
	slices.SortFunc(all.Cameras, func(a, b Camera) int { return cmp.Compare(a.Name, b.Name) })
	all.Uplinks = slices.DeleteFunc(append([]Uplink{}, addUp(all.Uplinks)...), func(u Uplink) bool { return total(u.Viewers) < 2 && u.Site == "" })
	slices.SortStableFunc(all.Uplinks, func(a, b Uplink) int { return total(b.Viewers) - total(a.Viewers) })
	all.allowForMoves(reports)
	all.countEarlier(reports)
	all.Worst = worstOf(all.Worst, limit)
	return all
}

func (c Camera) with(on session.Address, source relay.CameraState) Camera {
	c.Name, c.Viewers, c.Copies = source.Name, add(c.Viewers, source.Viewers), append([]session.Address{}, c.Copies...)
	c.ContestedUnknown = c.ContestedUnknown || source.ContestedUnknown
	switch {
	case source.Upstream != "":
		c.Copies = append(c.Copies, on)
		if c.Relay == "" && source.Contested { // as on an edge, whose own camera the cluster's outranks
			c.Publisher, c.Contested, c.Rival = source.Publisher, true, source.Rival
		}
	case source.Live() || source.Delay.Late(): // a relay where only standbys wait has none of these
		c.Relay, c.Ladder, c.Delay = on, source.Ladder, source.Delay
		c.Run, c.Description = source.Run, source.Description
		c.AgeMs, c.Late = max(source.Age, source.Delay.Total()).Milliseconds(), source.Delay.Late() || source.Age > media.Deadline
		if source.Delay.WorthMending() {
			c.Cause, c.Remedy = source.Delay.Explain()
		} else if c.Late {
			c.Cause, c.Remedy = "the cause is not known", "check the publisher's encoder and its uplink"
		}
	}
	return c
}

func total(onLayer [media.MaxLayers]int) (n int) {
	for _, viewers := range onLayer {
		n += viewers
	}
	return n
}
