package server

import (
	"net/url"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/transport/whip"
)

// follow has an edge's relay keep up with the cluster's revocations, and say which of them it has saved.
func (d *denials) follow(u *upstream) {
	d.with(func(*denylist.Replica) { d.upstreamUnheard = true })
	follower := whip.Follower{
		Dialer: u.dialer, Relays: u.Upstream, More: u.gates.substitutes, Token: func() string { return u.token.current().Text },
		Known: d.door.revoked.Load(), Parameters: d.progress,
		Fetching: func(yes bool) { d.with(func(*denylist.Replica) { d.upstreamDiffers = yes }) },
		Take: func(list *revocation.List, said revocation.Listing) {
			d.with(func(r *denylist.Replica) {
				r.Follow(list.Merge(list.KeptFor(u.Name)))
				if d.upstreamUnheard, d.followed = false, said.Digest; !said.Partial {
					d.upstreamWholeAt = time.Now()
				}
			})
		},
		Answered: u.gates.answered,
		Failed:   func(relay session.Address, _ error) { u.gates.failed(relay) }, // upstream.keep logs that
	}
	d.goroutines.Go(func() { follower.Run(d.life) })
	d.goroutines.Go(func() { d.sortSaved(follower) })
	d.goroutines.Go(d.keepDeposited)
}

// progress is what edgeLists.hear reads.
func (d *denials) progress() url.Values {
	said := url.Values{"relay": {string(d.addrs.URL)}}
	members, err := d.members(d.life)
	if err != nil {
		return said
	}
	d.with(func(r *denylist.Replica) {
		if d.dir == nil { // it admits nobody after a restart until it has asked again, which is as good as saving
			r.SetMembers(members)
			d.followedOnDisk = d.followed
		}
		said.Set("saved", d.followedOnDisk)
		for _, other := range r.Others() {
			said.Add("peer", string(other))
		}
	})
	return said
}
