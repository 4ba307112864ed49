package cluster

import (
	"maps"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// dispute is the reason to think that a camera's name may have two publishers, whatever its best claim says.
// A relay that a publisher has just come to has yet to hear of the other. See journal/a-rival-after-a-failover.md.
type dispute struct {
	witness session.Address // the last relay to claim that it has two, if any has
	until   units.Instant
}

// disputes has the names that are in doubt.
type disputes map[string]dispute

// noteDispute takes a relay's claim. first says that it had none on that camera.
func (d *Directory) noteDispute(now units.Instant, relay session.Address, claim Claim, first bool) {
	held, open := d.disputes[claim.Camera]
	retracted := open && held.witness == relay
	switch {
	case !open && len(d.disputes) >= maxCameras:
	case claim.Video.Contested:
		d.disputes[claim.Camera] = dispute{relay, now.Add(ExpectedFor)}
	case claim.Dry: // its publisher may be on its way to another relay
	case first && d.doubles(relay, claim), retracted && d.sentElsewhere(relay, claim.Camera):
		d.disputes[claim.Camera] = dispute{until: now.Add(ExpectedFor)}
	case retracted:
		delete(d.disputes, claim.Camera)
	}
}

// sentElsewhere reports whether any other relay claims that a camera is sending to it.
func (d *Directory) sentElsewhere(relay session.Address, camera string) bool {
	sentTo := func(other session.Address) bool {
		claim, claimed := d.claimOf(other, camera)
		return other != relay && claimed && !claim.Dry
	}
	return sentTo(d.self) || slices.ContainsFunc(d.list, func(p *peer) bool { return sentTo(p.Address) })
}

// doubles reports whether a relay's first claim on a camera stands beside another's. A publisher that moves has a higher epoch.
func (d *Directory) doubles(relay session.Address, first Claim) bool {
	beside := func(other Claim) bool { return !other.Dry && other.Epoch >= first.Epoch }
	own, claimed := d.own[first.Camera]
	held, located := d.locations[first.Camera]
	return claimed && beside(own) || located && held.Relay != relay && beside(held.Claim)
}

// expireDisputes keeps each for as long as its witness's claim stands, and ExpectedFor more.
func (d *Directory) expireDisputes(now units.Instant) {
	for camera, held := range d.disputes {
		if claim, _ := d.claimOf(held.witness, camera); claim.Video.Contested {
			d.disputes[camera] = dispute{held.witness, now.Add(max(ExpectedFor, d.patience()))}
		}
	}
	maps.DeleteFunc(d.disputes, func(_ string, held dispute) bool { return now >= held.until })
}

func (d *Directory) claimOf(relay session.Address, camera string) (claim Claim, claimed bool) {
	if relay == d.self {
		claim, claimed = d.own[camera]
		return claim, claimed
	}
	if p := d.byAddress[relay]; p != nil {
		if at, ok := p.claims.search(camera); ok {
			return p.claims[at], true
		}
	}
	return Claim{}, false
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
