package server

import (
	"cmp"
	"net/url"
	"slices"

	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/server/memberfile"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// The answer to each report names some spare relays. The edge keeps the latest on its disk, and tries them while all of --upstream fail.

const mostSpares = 8

// sparesOf returns members that are unlikely to fail together: one of each region, then one of each zone, and so on.
// It includes the silent, or a relay that is cut off before it dies would have the edge forget the rest.
func sparesOf(state relay.Snapshot, silent []session.Address) (spares []session.Address) {
	members := append([]cluster.Load{state.Load}, state.Peers...)
	for _, address := range silent {
		member := cluster.Load{Address: address}
		if i := slices.IndexFunc(state.Unheard, func(l cluster.Load) bool { return l.Address == address }); i >= 0 {
			member = state.Unheard[i]
		}
		members = append(members, member)
	}
	type place struct{ inZone, inRegion int }
	places, zones, regions := map[session.Address]place{}, map[placement.Zone]int{}, map[string]int{}
	for _, m := range members {
		places[m.Address] = place{zones[m.Zone], regions[m.Zone.Region()]}
		zones[m.Zone]++
		regions[m.Zone.Region()]++
		spares = append(spares, m.Address)
	}
	slices.SortStableFunc(spares, func(a, b session.Address) int {
		return cmp.Or(cmp.Compare(places[a].inZone, places[b].inZone), cmp.Compare(places[a].inRegion, places[b].inRegion))
	})
	return spares[:min(len(spares), mostSpares)]
}

// wellFormed returns at most mostSpares of some addresses.
func wellFormed(addresses ...session.Address) (good []session.Address) {
	for _, a := range addresses {
		if parsed, err := whip.ParseAddress(string(a)); err == nil && parsed == a && len(good) < mostSpares {
			good = append(good, a)
		}
	}
	return good
}

// noteSpares takes the answer to a report.
func (u *upstream) noteSpares(asked session.Address, side clusterSide) {
	if u.gates.names(asked) {
		u.trust.Recall(nil) // the cluster's secret may have been changed since
	}
	if spares := wellFormed(side.Spares...); len(spares) > 0 {
		u.spares.Store(&memberfile.Upstream{Spares: spares, Keys: u.trust.Keys(), Named: u.gates.named})
	}
}

// recallSpares takes what the disk has, unless the cluster has spoken since, or the edge has been given another.
func (u *upstream) recallSpares(saved *memberfile.Upstream) {
	if u != nil && saved != nil && slices.ContainsFunc(saved.Named, u.gates.names) && u.spares.CompareAndSwap(nil, saved) {
		u.trust.Recall(saved.Keys)
	}
}

// knownSpares returns what is to be saved, if anything.
func (u *upstream) knownSpares() *memberfile.Upstream {
	if u == nil {
		return nil
	}
	return u.spares.Load()
}

// sparesForVideo is relay.Edge.Spares. It has none just after an outage of the link, or video would settle far from the named relays.
func (u *upstream) sparesForVideo() []session.Address {
	known := u.spares.Load()
	if known == nil || !u.gates.steady() {
		return nil
	}
	return slices.DeleteFunc(wellFormed(known.Spares...), u.gates.names)
}

// seekSpares follows a report that failed.
func (u *upstream) seekSpares(report url.Values) {
	if known := u.spares.Load(); known != nil && u.gates.namedAllFail() {
		u.seek(func() { u.probe(report, wellFormed(known.Spares...)...) })
	}
}
