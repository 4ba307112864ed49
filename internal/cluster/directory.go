package cluster

import (
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
)

// Claim is a relay's word that a camera publishes to it.
type Claim struct {
	Camera string `json:"camera"`
	// Epoch is the publisher's. It rises at each move, so a relay that wakes
	// from a pause cannot take back a camera that has left it.
	Epoch control.Epoch `json:"epoch,omitempty"`
	// Door is where new viewers should go, if not to the claiming relay.
	Door session.Address `json:"door,omitempty"`
	// Doors is among how many relays they should be shared, from that one on, while they come too fast for one.
	Doors int `json:"doors,omitempty"`
	// Copies is how many relays the viewers of the busiest other region need, if over one.
	Copies int `json:"copies,omitempty"`
	// Home is the region that the camera first reached, if it has had to leave that.
	Home string `json:"home,omitempty"`
	// Dry says that the camera has stopped sending. Any other claim beats it.
	Dry bool `json:"dry,omitempty"`
	// Stock says that its publisher cannot be called to another relay.
	Stock bool              `json:"stock,omitempty"`
	Video media.Description `json:"video,omitzero"`
}

// Location is the best claim on a camera, and who made it.
type Location struct {
	Claim
	Relay session.Address
	// Overtaken says that this relay has had the camera itself since then.
	Overtaken bool `json:"-"`
}

// Directory is where each camera is, and whether that can be known.
type Directory struct {
	Peers
	awaiting
	own       map[string]Claim
	locations map[string]Location // claimed by peers
	claimants map[string]int      // how many peers claim each camera
	touched   map[string]bool     // since the last CameraNews; nil if the next is to be whole
	sightings map[string]sighting
	// vanished has the cameras whose claims were withdrawn while they were sending.
	// Each may be failing over, or giving way to a spare, and word of the next claim comes later.
	vanished   map[string]vanishing
	faded      map[string]units.Instant // when a peer last said of each camera that it had stopped sending
	orphanedAt units.Instant            // when a relay that is starting or leaving last withdrew a camera's only claim
	missedAt   units.Instant            // when a claim was last withdrawn after a long silence
	disputes   disputes
	draining   bool
	// Moved, if set, is called when a peer claims a camera that was elsewhere.
	Moved func(now units.Instant, camera string)
}

// vanishing is the relay whose claim on a camera has been withdrawn, and until when lists expect that camera.
type vanishing struct {
	from  session.Address
	until units.Instant
}

// maxCameras bounds the directory, at a hundred times the fleet that we plan for.
const maxCameras = 300_000

// ExpectedFor spans a failover, and the wait for a keyframe after it.
const ExpectedFor = 5 * time.Second

// Claim says that a camera publishes to this relay. Only changes are announced.
func (n *Node) Claim(now units.Instant, claim Claim) {
	was, had := n.own[claim.Camera]
	if was == claim {
		return
	}
	n.noteDispute(now, n.self, claim, !had)
	if location, ok := n.locations[claim.Camera]; ok {
		location.Overtaken = true
		n.locations[claim.Camera] = location
	}
	n.own[claim.Camera] = claim
	n.next.Claims = append(n.next.Claims, claim)
	n.Announce(now)
	n.repeatAt, n.changed = min(n.repeatAt, now.Add(repeatAfter)), append(n.changed, claim.Camera)
}

// repeatNews says again the claims that have changed. Where beats are slow, some claim changes between any two,
// and whole rosters would be most of what relays send each other. Only a roster can withdraw a claim, though.
func (n *Node) repeatNews(now units.Instant) {
	if withdrawing := n.beats == 0; withdrawing || n.Beat() == leastBeat {
		n.next.Roster = true
	} else {
		for _, camera := range n.changed {
			n.Repeat(camera)
		}
	}
	n.nextAt, n.repeatAt, n.changed = now, units.Never, nil
}

// Repeat has the next beat say a claim again. Peers go by the best claim on a
// camera, so they may have passed this one over for another that has since run dry.
func (n *Node) Repeat(camera string) {
	if claim, ok := n.own[camera]; ok && !slices.Contains(n.next.Claims, claim) {
		n.next.Claims = append(n.next.Claims, claim)
	}
}

// Disclaim says that a camera no longer publishes to this relay.
func (n *Node) Disclaim(camera string) {
	if claim, ok := n.own[camera]; ok {
		n.vanish(n.nextBeat.Add(-n.Beat()), n.self, claim, !n.woke)
		delete(n.own, camera)
		n.beats = 0
	}
}

// Locate returns the peer that a camera was last known to publish to.
func (d *Directory) Locate(camera string) (Location, bool) {
	location, ok := d.locations[camera]
	return location, ok
}

// Faded reports whether a publisher of a camera has lately fallen silent on a peer, with no goodbye. It may be back with its frames.
func (d *Directory) Faded(now units.Instant, camera string) bool {
	at, ok := d.faded[camera]
	return ok && now.Sub(at) < still.Kept
}

func (d *Directory) roster() []Claim {
	return slices.SortedFunc(maps.Values(d.own), byCamera)
}

func (d *Directory) learn(now units.Instant, p *peer, a announcement) {
	before := p.claims
	if a.Roster {
		p.claims, p.rostered, p.lapsed = nil, true, false
	}
	taken := a.Claims[:0]
	for _, claim := range a.Claims {
		if _, ok := d.locations[claim.Camera]; ok || len(d.locations) < maxCameras {
			taken = append(taken, claim)
			d.noteDispute(now, p.Address, claim, !before.has(claim.Camera))
			d.weigh(now, p, claim)
		}
		if claim.Dry && len(d.faded) < maxCameras {
			d.faded[claim.Camera] = now
		}
	}
	p.claims = p.claims.with(taken)
	for camera := range p.claims.without(before) {
		d.claimants[camera]++
	}
	if a.Roster {
		for camera := range before.without(p.claims) {
			d.unlocate(now, camera, p)
			if _, located := d.locations[camera]; !located && (!a.Ready || a.Draining) {
				d.orphanedAt = now
			}
		}
		// What comes first after a cut may have waited in a socket since it began.
		p.outdated = p.outdated && now.Sub(p.backAt) < d.Beat()
	}
	if (a.Roster || a.Cameras == 0) && now >= p.backlogUntil {
		p.listedAt, p.longSilent = now, false
	}
}

// vanish notes that a claim has been withdrawn. Unless word of it was recent, its camera may have died long ago, so lists ask for it instead.
func (d *Directory) vanish(at units.Instant, from session.Address, claim Claim, recent bool) {
	switch {
	case claim.Dry && !claim.Video.Contested: // or its rival is about to take over
	case !recent:
		d.missedAt = at
	case len(d.vanished) < maxCameras:
		d.vanished[claim.Camera] = vanishing{from, at.Add(max(ExpectedFor, d.patience()))}
	}
}

// vanishIfSilent is for a peer that is about to be heard. If it has restarted, its cameras went at about its next beat.
func (d *Directory) vanishIfSilent(now units.Instant, p *peer) {
	if went := p.heardAt.Add(d.Beat()); !d.current(now, p) && !p.longSilent && now.Sub(went) < ExpectedFor {
		for _, claim := range p.claims {
			d.vanish(went, p.Address, claim, true)
		}
	}
}

// recent reports whether a peer's claims are of the last few beats.
func (d *Directory) recent(now units.Instant, p *peer) bool {
	return d.current(now, p) && !p.longSilent && !p.outdated
}

// Unsettled reports whether a camera may be between two claims, since some relay has just started or is leaving.
func (d *Directory) Unsettled(now units.Instant) bool {
	return d.draining || d.JustStarted(now) || d.orphanedAt != 0 && now.Sub(d.orphanedAt) < ExpectedFor
}

// weigh makes a peer's claim the camera's location, unless another's is better.
func (d *Directory) weigh(now units.Instant, p *peer, claim Claim) {
	held, ok := d.locations[claim.Camera]
	if ok && held.Relay != p.Address && !d.beaten(held, claim) {
		return
	}
	if !ok {
		d.touch(claim.Camera)
	}
	d.locations[claim.Camera] = Location{Claim: claim, Relay: p.Address}
	if d.Moved != nil && !claim.Dry && (held.Relay != p.Address || held.Dry) {
		d.Moved(now, claim.Camera)
	}
}

func (d *Directory) beaten(held Location, by Claim) bool {
	return d.byAddress[held.Relay].gone || !by.Dry && (held.Dry || by.Epoch >= held.Epoch)
}

// withdraw drops a peer's claims, but for those on some cameras.
func (d *Directory) withdraw(now units.Instant, p *peer, but claims) {
	before := p.claims
	p.claims = slices.DeleteFunc(slices.Clone(before), func(claim Claim) bool { return !but.has(claim.Camera) })
	for camera := range before.without(but) {
		d.unlocate(now, camera, p)
	}
}

// unlocate withdraws a peer's claim. The best of those that it had beaten takes its
// place: a camera that is restarted begins again at the lowest epoch.
func (d *Directory) unlocate(now units.Instant, camera string, from *peer) {
	if d.claimants[camera]--; d.claimants[camera] == 0 {
		delete(d.claimants, camera)
	}
	if d.locations[camera].Relay != from.Address {
		return
	}
	d.vanish(now, from.Address, d.locations[camera].Claim, d.recent(now, from))
	delete(d.locations, camera)
	d.touch(camera)
	d.weighOthers(now, camera, from)
}

// weighOthers gives another chance to the claims that a peer's has beaten.
func (d *Directory) weighOthers(now units.Instant, camera string, from *peer) {
	if held, ok := d.locations[camera]; ok && held.Relay != from.Address {
		return
	}
	if others := d.claimants[camera]; others == 0 || others == 1 && from.claims.has(camera) {
		return // as for nearly every camera that ends, anywhere in the fleet
	}
	for _, p := range d.list {
		if at, ok := p.claims.search(camera); ok && p != from && !p.claims[at].Dry && d.current(now, p) {
			d.weigh(now, p, p.claims[at])
		}
	}
}
