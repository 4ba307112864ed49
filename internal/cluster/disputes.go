package cluster

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// dispute is the reason to think that a camera's name may have two publishers, whatever its best claim says.
// A relay that a publisher has just come to has yet to hear of the other. See journal/bugs/shared-links/a-rival-after-a-failover.md.
type dispute struct {
	witnesses []session.Address // the relays that claim that it has two
	until     units.Instant
}

// disputes has the names that are in doubt.
type disputes map[string]dispute

// noteDispute takes a relay's claim. first says that it had none on that camera.
// A witness that no longer has two publishers settles nothing, since one may be on its way to another relay.
func (d *Directory) noteDispute(now units.Instant, relay session.Address, claim Claim, first bool) {
	held, open := d.disputes[claim.Camera]
	doubled := first && !claim.Dry && d.doubles(relay, claim)
	full := !open && len(d.disputes) >= maxCameras
	if full || !claim.Video.Contested && !doubled {
		return
	}
	if claim.Video.Contested && !slices.Contains(held.witnesses, relay) {
		held.witnesses = append(held.witnesses, relay)
	}
	held.until = now.Add(ExpectedFor)
	d.disputes[claim.Camera] = held
}

// doubles reports whether a relay's first claim on a camera stands beside another's. A publisher that moves has a higher epoch.
func (d *Directory) doubles(relay session.Address, first Claim) bool {
	beside := func(other Claim) bool { return !other.Dry && other.Epoch >= first.Epoch }
	own, claimed := d.own[first.Camera]
	held, located := d.locations[first.Camera]
	return claimed && beside(own) || located && held.Relay != relay && beside(held.Claim)
}

// expireDisputes keeps each for as long as any witness's claim stands, and ExpectedFor more.
func (d *Directory) expireDisputes(now units.Instant) {
	for camera, held := range d.disputes {
		held.witnesses = slices.DeleteFunc(held.witnesses, func(relay session.Address) bool { return !d.claimOf(relay, camera).Video.Contested })
		if len(held.witnesses) > 0 {
			held.until = now.Add(max(ExpectedFor, d.patience()))
		}
		d.disputes[camera] = held
	}
	maps.DeleteFunc(d.disputes, func(_ string, held dispute) bool { return now >= held.until })
}

// claimOf returns a relay's claim on a camera, or the zero Claim.
func (d *Directory) claimOf(relay session.Address, camera string) Claim {
	if relay == d.self {
		return d.own[camera]
	}
	if p := d.byAddress[relay]; p != nil {
		if at, ok := p.claims.search(camera); ok {
			return p.claims[at]
		}
	}
	return Claim{}
}

// Disputed reports whether a camera's name has lately had two publishers, or may have.
func (d *Directory) Disputed(camera string) bool {
	_, open := d.disputes[camera]
	return open
}

// Disputed is Directory.Disputed, as of the Catalogue's instant.
func (c Catalogue) Disputed(camera string) bool {
	_, open := c.disputes[camera]
	return open
}
