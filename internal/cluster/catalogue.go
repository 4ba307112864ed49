package cluster

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// Catalogue is the cameras of the whole cluster as of one instant, and what it may lack. It is made of each relay's
// list as that is kept, which never changes. So taking one costs nothing for each camera, and any goroutine may read it.
type Catalogue struct {
	rosters  []roster
	disputes disputes
	// Relays are those that clients may fall back on.
	Relays []session.Address
	// Unreached are the relays that may have cameras which only a client can find. Those that last had most come first.
	Unreached []session.Address
	// Partial says that there may be others, which Unreached cannot name.
	Partial     bool
	unaccounted bool
	// Age is how long ago every other member had told of all its cameras.
	Age time.Duration
	// Removed is how many relays it leaves out on an operator's word.
	Removed int
	// SilentEdges may have other cameras, which Complete does not allow for.
	SilentEdges []token.Pass
	// Silence is who may have a second publisher of a camera that is listed.
	Silence Silence
	// Edges are the last word of all, which Age does not allow for.
	Edges []EdgeWord
}

// roster is some cameras of one relay.
type roster struct {
	relay    session.Address
	evidence evidence
	claims   claims
}

// evidence is why a camera is believed to be on a relay. Of two, the greater holds.
type evidence uint8

const (
	byExpectation evidence = iota
	byIdleness             // it is not listed, whoever expects it
	byVanishing            // it was sending a moment ago, and may be idle only since it has just dialled again
	byOldClaim             // or a dry one
	byStatement
	byClaim
	byOwnVideo
)

// Complete reports whether the Catalogue lacks no camera that has been live for Age.
func (c Catalogue) Complete() bool { return !c.unaccounted && !c.Partial }

// upToDate reports whether a list can rest on a peer's beats alone.
func (d *Directory) upToDate(now units.Instant, p *peer) bool {
	return d.inSync(now, p) && !p.longSilent
}

// inDoubt reports whether a peer's claims may leave out a camera: they are not up to date, or one may be between two claims.
func (d *Directory) inDoubt(now units.Instant, p *peer) bool {
	return !d.upToDate(now, p) || d.betweenClaims(now)
}

func (d *Directory) betweenClaims(now units.Instant) bool {
	return d.Unsettled(now) || d.missedAt != 0 && now.Sub(d.missedAt) < ExpectedFor
}

// Refresh asks the peers whose word a Catalogue would need, unless they have lately been asked.
func (n *Node) Refresh(now units.Instant) *Round {
	// One that is Unheard expects every camera that stands by on it, and only that camera's relay can say that it is idle.
	round, deaf, widely := newRound(), n.Deaf(now), len(n.Unheard(now)) > 0
	patience := listCallPatience
	for _, p := range n.list {
		state := n.state(now, p)
		answers := state < Alias || state > Alias && (deaf || !p.gone) && !p.said.down // or each list would wait for one that is taken for dead
		due := answers && (widely || n.inDoubt(now, p)) && p.asking[AboutCameras].older(now, askEvery)
		if due {
			patience = Patience + Patience/4
		}
		if due || answers && n.everyListAsks(now, p) {
			n.ask(now, p, AboutCameras, "", round)
		}
		if due || n.current(now, p) && p.asking[AboutMembers].older(now, askEvery) {
			n.askWhoHasJoined(now, p, round)
		}
		if p.heardAt == 0 && p.asking[AboutAddress].settledAt == 0 { // it may be named, and be a Stranger
			n.ask(now, p, AboutAddress, "", round)
		}
	}
	return n.begin(now, round, patience)
}

// A peer may have lost the Bus since its last beat, and begun a camera. So each list asks them all, where there are
// no more than fewPeers. It waits only listCallPatience for that, and leaves out for listCallRest one that has not answered.
const fewPeers, listCallPatience, listCallRest = 64, 300 * time.Millisecond, 5 * time.Second

func (d *Directory) everyListAsks(now units.Instant, p *peer) bool {
	every := rollCallEvery
	if p.asking[AboutCameras].owedSince != 0 {
		every = listCallRest
	}
	justHeard := !d.inDoubt(now, p) && now.Sub(p.listedAt) < rollCallEvery
	return len(d.list) <= fewPeers && !justHeard && p.asking[AboutCameras].due(now, every)
}

// Catalogue returns the cameras that are known. own is this relay's Statement.
func (n *Node) Catalogue(now units.Instant, own Statement) Catalogue {
	c := Catalogue{Relays: []session.Address{n.self}, Partial: !n.KnowsAllMembers() || !n.caughtUp, SilentEdges: n.SilentEdges(now), Edges: n.KnownEdges(now)}
	c.Silence, c.disputes = n.Silence(now), maps.Clone(n.disputes)
	c.rosters = append(make([]roster, 0, len(n.list)+4), roster{n.self, byOldClaim, n.roster()})
	mine := own.kept(now)
	for i, claim := range mine.here {
		held, claimed := n.own[claim.Camera]
		held.Camera, held.Video, held.Dry = claim.Camera, claim.Video, held.Dry || !claimed
		mine.here[i] = held
	}
	c.rosters = append(c.rosters, roster{n.self, byOwnVideo, mine.here})

	c.unaccounted = len(n.Awaited()) > 0

	var unreached []*peer
	doubt := n.Deaf(now) || n.betweenClaims(now)
	for _, p := range n.all {
		if p.standing == Removed {
			c.Removed++
		} else if state := n.state(now, p); state != Alias && !n.onlyAName(p) {
			doubt = doubt || state == Suspect || state == Unheard
			if !n.enter(now, &c, p, state) {
				unreached = append(unreached, p)
			}
		}
	}
	if len(n.vanished) > 0 {
		c.rosters = append(c.rosters, roster{n.self, byVanishing, Statement{Here: slices.Collect(maps.Keys(n.vanished))}.kept(now).here})
	}
	if doubt {
		c.rosters = append(c.rosters, roster{n.self, byExpectation, mine.expected}, roster{n.self, byIdleness, mine.idle})
	}
	slices.SortStableFunc(unreached, func(a, b *peer) int { return cmp.Compare(b.Cameras, a.Cameras) })
	c.Unreached = addresses(unreached, func(p *peer) bool { return n.state(now, p) != Stranger })
	c.Partial = c.Partial || len(c.Unreached) < len(unreached)
	return c
}

// enter adds a member's cameras to a Catalogue, and reports whether clients need not ask it themselves.
func (d *Directory) enter(now units.Instant, c *Catalogue, p *peer, state State) (reached bool) {
	add := func(by evidence, cameras claims) {
		if len(cameras) > 0 {
			c.rosters = append(c.rosters, roster{p.Address, by, cameras})
		}
	}
	upToDate, inDoubt := d.upToDate(now, p), d.inDoubt(now, p)
	stated := p.said.at != 0 && now.Sub(p.said.at) < saidFor
	mute := inDoubt && p.failedAt > p.said.at && now.Sub(p.failedAt) < saidFor && !p.said.down
	if stated {
		add(byIdleness, p.said.idle)
	}
	if stated && inDoubt { // even if it has since fallen silent: a camera may be fleeing it, with no standby yet
		add(byStatement, p.said.here)
		add(byExpectation, p.said.expected)
	} else if stated && p.said.at > p.listedAt {
		add(byStatement, slices.DeleteFunc(slices.Clone(p.said.here), func(claim Claim) bool { return p.claims.has(claim.Camera) }))
	}
	// This relay's disk may lack a camera that the peer's has.
	if stated && inDoubt && slices.ContainsFunc(p.said.awaited, func(c Claim) bool { return !d.claimed(c.Camera) }) || mute && d.JustStarted(now) {
		c.unaccounted = true
	}
	switch deaf := d.Deaf(now); {
	case state >= Lost, stated && (deaf || state == Unheard || p.said.down):
	case deaf && !p.contact.Answers(now) && now.Sub(p.heardAt) > LostAfter: // most peers have no session, so are never found to be Lost
	case upToDate && p.outdated && p.Cameras == 0: // it is back, with none of them
	case stated && p.longSilent && d.current(now, p): // what has been heard since may have waited in a socket
		add(byClaim, slices.DeleteFunc(slices.Clone(p.claims), func(claim Claim) bool { return !p.said.here.has(claim.Camera) }))
	case d.current(now, p) && !deaf:
		add(byClaim, p.claims)
	default:
		add(byOldClaim, p.claims)
	}
	if (p.usable() || state == Unheard && !p.Draining) && !mute && state != Stranger {
		c.Relays = append(c.Relays, p.Address)
	}
	switch {
	case upToDate:
		c.Age = max(c.Age, now.Sub(p.listedAt))
	case stated && !mute:
		c.Age = max(c.Age, now.Sub(p.said.at))
	default:
		c.unaccounted = true
		return false
	}
	// The cameras of one that is just back may be dialling it again, which its Statement would not show.
	justBack := p.gone && p.contact.Answers(now) && now.Sub(p.contact.RegainedAt) < sightedFor
	return !mute && !justBack
}

// entry is one roster's word for a camera.
type entry struct {
	*Claim
	*roster
}

func (e entry) weight() evidence {
	if e.Dry {
		return byOldClaim
	}
	return e.evidence
}

// settle sorts entries by camera, and keeps the best for each.
func settle(entries []entry) []entry {
	slices.SortFunc(entries, func(a, b entry) int {
		if order := cmp.Compare(a.Camera, b.Camera); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(b.weight(), a.weight()), cmp.Compare(b.evidence, a.evidence), cmp.Compare(b.Epoch, a.Epoch), cmp.Compare(a.relay, b.relay))
	})
	return slices.CompactFunc(entries, func(a, b entry) bool { return a.Camera == b.Camera })
}

// Page returns at most limit of the cameras that are wanted, by name, from after a name. more says that there are others.
func (c Catalogue) Page(after string, limit int, wanted func(name string) bool) (page []Location, more bool) {
	var listed, unsure []entry // what is only expected may turn out to be idle
	var last string            // once set, no later name can be on the page
	for i := range c.rosters {
		r := &c.rosters[i]
		for at, _ := r.claims.search(after); at < len(r.claims) && (last == "" || r.claims[at].Camera <= last); at++ {
			switch e := (entry{&r.claims[at], r}); {
			case e.Camera == after || !wanted(e.Camera):
			case r.evidence <= byIdleness:
				unsure = append(unsure, e)
			default:
				listed = append(listed, e)
			}
		}
		if len(listed)/2 > limit {
			if listed = settle(listed); len(listed) > limit {
				listed, last = listed[:limit+1], listed[limit].Camera
			}
		}
	}
	listed = slices.DeleteFunc(settle(append(listed, unsure...)), func(e entry) bool { return e.evidence == byIdleness })
	page = make([]Location, min(limit, len(listed)))
	for i, e := range listed[:len(page)] {
		if page[i] = (Location{Claim: *e.Claim, Relay: e.relay}); e.evidence == byOldClaim { // the rest of it may no longer hold
			page[i].Claim = Claim{Camera: e.Camera}
		}
	}
	return page, len(listed) > limit
}
