package server

import (
	"context"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/cluster/denylist"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	// So many other relays are told of a postdated token, in case this one loses its disk or leaves.
	sightingCopies = 2
	// A sighting is worth keeping for so long after its token's date, since a revocation from before that may still be on its way.
	sightingLasts = time.Hour
)

// sightingsOf returns those that are worth keeping.
func sightingsOf(seen []sighted) (kept []denylist.Sighting) {
	for _, s := range seen {
		if time.Since(s.pass.Issued) < sightingLasts && time.Now().Before(s.pass.Expires) {
			kept = append(kept, denylist.Sighting{Seen: s.at.Unix(), ID: s.pass.ID, Name: s.pass.Subject, Issued: s.pass.Issued.Unix(), Expires: s.pass.Expires.Unix()})
		}
	}
	return kept
}

// takeSightings takes those of a file or of a peer.
func (d *denials) takeSightings(sightings []denylist.Sighting) {
	for _, s := range sightings {
		d.door.postdated.add(time.Unix(s.Seen, 0), token.Pass{ID: s.ID, Subject: s.Name, Issued: time.Unix(s.Issued, 0), Expires: time.Unix(s.Expires, 0)})
	}
	if len(sightings) > 0 {
		d.with(func(r *denylist.Replica) { r.Merge(d.withDeposits(d.door.postdated.missedBy(r.State().List))) })
	}
}

// keepSightingsCopied tells peers of each as soon as it is made. One that no peer takes is still on this relay's disk.
func (d *denials) keepSightingsCopied() {
	for {
		select {
		case first := <-d.door.postdated.fresh:
			seen := []sighted{first}
			for range len(d.door.postdated.fresh) {
				seen = append(seen, <-d.door.postdated.fresh)
			}
			d.copySightings(d.life, seen)
		case <-d.life.Done():
			return
		}
	}
}

// copySightings tries the peers that follow this relay by name, but for those that are known to be silent. One that is leaving too does not count.
func (d *denials) copySightings(ctx context.Context, seen []sighted) {
	var m denylist.Message
	var peers, silent []session.Address
	d.with(func(r *denylist.Replica) { m, peers, silent = r.Summary(), r.Others(), r.Silent() })
	next, _ := slices.BinarySearch(peers, d.addrs.URL)
	peers = slices.DeleteFunc(slices.Concat(peers[next:], peers[:next]), func(p session.Address) bool { return slices.Contains(silent, p) })
	m.Sightings = sightingsOf(seen)
	for copies := 0; len(m.Sightings) > 0 && len(peers) > 0 && copies < sightingCopies; peers = peers[1:] {
		if answer, err := d.tell(ctx, peers[0], m); err == nil && !answer.Leaving {
			copies++
		}
	}
}
