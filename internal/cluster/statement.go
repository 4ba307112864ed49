package cluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Silence is not "no". Word of a claim may be slow or lost, and a camera that moves is claimed by nobody for an instant.
// But its publisher is connected to some relay all along. So a camera is denied only on the Statement of every member.

const (
	// askEvery bounds what lists can cost the other relays.
	askEvery = 2 * time.Second
	// A Statement counts for saidFor, which outlasts one Question that fails.
	saidFor = 2 * askEvery
	// rollCallPatience is how long an offer for a missing camera waits for a peer that is silent.
	rollCallPatience = 500 * time.Millisecond
	// A roll call is shared for rollCallEvery. That bounds what a flood of such offers can cost the peers.
	// In a large cluster the calls are further apart, by rollCallEach for each peer, up to rollCallPatience.
	rollCallEvery, rollCallEach = 100 * time.Millisecond, 10 * time.Millisecond
	// A camera that a roll call finds is not missing for foundFor, so that the offer can be made again.
	// It is pulled from there for sightedFor, by when that relay has been dialled, and found to be Unheard.
	foundFor, sightedFor = time.Second, 3500 * time.Millisecond
)

// Statement is a relay's own word for its cameras.
type Statement struct {
	Address  session.Address `json:"address"`  // what it calls itself
	Here     []string        `json:"here"`     // those that publish to it
	Expected []string        `json:"expected"` // those that have just moved to it, or stand by on it
	Idle     []string        `json:"idle"`     // those that have started on it and send no video, which their standbys cannot know
	// Awaited are those that its last process knew of, and that may be dialling again.
	Awaited []string `json:"awaited,omitempty"`
	// JustStarted says that it may have had others, which only its peers remember.
	JustStarted bool `json:"just_started,omitempty"`
	// Outranked are those with a publisher on an edge, which is shown once another has stopped.
	Outranked []string `json:"outranked,omitempty"`

	Videos map[string]media.Description `json:"videos,omitempty"` // of those that are Here, unless zero
}

// said is a Statement as it is kept.
type said struct {
	at                   units.Instant // when it was asked for
	here, expected, idle claims
	awaited, outranked   claims
	down                 bool // it stands for a refused connection
}

func (s Statement) kept(at units.Instant) said {
	sorted := func(names []string) claims {
		all := make([]Claim, len(names))
		for i, name := range names {
			all[i] = Claim{Camera: name, Video: s.Videos[name]}
		}
		return claims(nil).with(all)
	}
	return said{at: at, here: sorted(s.Here), expected: sorted(s.Expected), idle: sorted(s.Idle), awaited: sorted(s.Awaited), outranked: sorted(s.Outranked)}
}

func (d *Directory) takeStatement(now units.Instant, p *peer, asked units.Instant, s Statement) {
	if asked < p.said.at {
		return
	}
	if d.calledItself(asked, p, s.Address) {
		p.contact.alias, s = p.contact.Answers(now), Statement{}
	}
	if s.JustStarted {
		s.Awaited = slices.Concat(s.Awaited, d.LastSeenOn(p.Address))
	}
	if p.said = s.kept(asked); p.gone { // or what it has denied would count again whenever it could not be asked
		d.withdraw(now, p, p.said.here)
	}
}

// RollCall asks every relay for its cameras, unless that has only just been done. Deny is to be called once it is over.
func (n *Node) RollCall(now units.Instant) *Round {
	if n.lastCall != nil && now.Sub(n.lastCall.began) <= rollCallEvery {
		return n.lastCall
	}
	if n.nextCall == nil {
		n.nextCall = newRound()
	}
	round := n.nextCall
	n.callRoll(now)
	return round
}

// callRoll begins the next roll call, if one is wanted and it is time. A peer that is taken for dead may have just woken, so it is asked too.
func (n *Node) callRoll(now units.Instant) {
	apart := min(time.Duration(len(n.list))*rollCallEach, rollCallPatience)
	if last := n.lastCall; n.nextCall == nil || last != nil && (!last.over || now.Sub(last.began) < apart) {
		return
	}
	for _, p := range n.all {
		if p.standing != Removed {
			n.ask(now, p, AboutCameras, "", n.nextCall)
			n.askWhoHasJoined(now, p, n.nextCall)
		}
	}
	n.lastCall, n.nextCall = n.begin(now, n.nextCall, rollCallPatience), nil
}

// Canvass is for one of many cameras that are sought where no beat would tell of them. It asks the peers that are not heard
// every so often, which serves all those cameras, and returns one that has lately stated this one, or "".
func (n *Node) Canvass(now units.Instant, camera string, every time.Duration) session.Address {
	every = max(every, time.Duration(len(n.list))*rollCallEach) // all the others are asking them too
	peers := n.unheard
	if n.Isolated(now) {
		peers = n.list
		if n.lastCall == nil || now.Sub(n.lastCall.began) >= every {
			n.RollCall(now)
		}
	} else {
		for _, p := range peers {
			if p.asking[AboutCameras].due(now, every) {
				n.ask(now, p, AboutCameras, "", nil)
			}
		}
	}
	for _, p := range peers {
		if now.Sub(p.said.at) < every+Patience && p.said.here.has(camera) {
			return p.Address
		}
	}
	return ""
}

// sighting is where a roll call found a camera that was missing here.
type sighting struct {
	relay session.Address // empty if it was only expected
	at    units.Instant
}

// Deny returns what to tell a viewer of a missing camera after a roll call, given this relay's own Statement.
// It is nil if some relay has the camera or expects it.
func (d *Directory) Deny(now units.Instant, camera string, call *Round, own Statement) *session.Refusal {
	found := sighting{at: now}
	here, expected, idle := slices.Contains(own.Here, camera), slices.Contains(own.Expected, camera), slices.Contains(own.Idle, camera)
	spare := slices.Contains(own.Outranked, camera)
	answered := func(p *peer) bool { return p.said.at >= call.began }
	for _, p := range d.all {
		if !answered(p) {
			continue
		}
		if p.said.here.has(camera) {
			here, found.relay = true, p.Address
		}
		expected, idle = expected || p.said.expected.has(camera), idle || p.said.idle.has(camera)
		spare = spare || p.said.outranked.has(camera)
	}
	if !here && !spare && (!expected || idle) {
		refusal := d.denial(now, camera, answered)
		if idle && refusal.Reason == session.NoCamera {
			refusal.Detail = fmt.Sprintf("nobody is publishing a picture as %q, though a publisher is connected%s; check its source", camera, d.proviso())
		}
		return refusal
	}
	maps.DeleteFunc(d.sightings, func(_ string, s sighting) bool { return now.Sub(s.at) >= sightedFor })
	d.sightings[camera] = found
	return nil
}

// DenyByBeats is Deny before any roll call.
func (d *Directory) DenyByBeats(now units.Instant, camera string) *session.Refusal {
	return d.denial(now, camera, func(p *peer) bool { return d.inSync(now, p) })
}

func (d *Directory) denial(now units.Instant, camera string, denies func(*peer) bool) *session.Refusal {
	var why string
	switch silent := addresses(d.all, func(p *peer) bool { return d.counts(now, p) && !denies(p) }); {
	case len(silent) == 1:
		why = fmt.Sprintf("%s does not answer", silent[0])
	case len(silent) > 1:
		why = fmt.Sprintf("%d relays do not answer", len(silent))
	case !d.KnowsAllMembers():
		why = "this relay may not know all the others"
	case d.awaits(camera) || slices.ContainsFunc(d.all, func(p *peer) bool { return now.Sub(p.said.at) < saidFor && p.said.awaited.has(camera) }):
		why = "a relay has just restarted, and it may be dialling again"
	default:
		return &session.Refusal{Reason: session.NoCamera, Detail: fmt.Sprintf("nobody is publishing %q%s; check the name, or start the camera", camera, d.proviso())}
	}
	return &session.Refusal{Reason: session.NotKnown, Detail: fmt.Sprintf("it is not known whether %q is live, since %s; check the name, or try again", camera, why)}
}

// HearsAll reports whether every member's beats are telling of its cameras, unless it is Down.
func (d *Directory) HearsAll(now units.Instant) bool {
	return d.KnowsAllMembers() && !slices.ContainsFunc(d.all, func(p *peer) bool { return d.counts(now, p) && !d.inSync(now, p) && !p.said.down })
}

// counts reports whether a peer may have cameras of its own.
func (d *Directory) counts(now units.Instant, p *peer) bool {
	return p.standing != Removed && d.state(now, p) != Alias && !d.onlyAName(p)
}

// proviso qualifies a denial that is not the relays' own: it rests on an operator's removal, or on a refused connection.
func (d *Directory) proviso() string {
	removed, down := d.Removed(), d.Down()
	switch n := len(removed) + len(down); {
	case n > 1:
		return fmt.Sprintf(", unless on one of the %d relays that have shut down or that an operator has removed", n)
	case len(down) == 1:
		return fmt.Sprintf(", unless on %s, which has shut down and refuses connections", down[0])
	case len(removed) == 1:
		return fmt.Sprintf(", unless on %s, which an operator has removed", removed[0])
	}
	return ""
}

// Down returns the relays that said goodbye, and whose addresses refused a connection when last tried.
func (d *Directory) Down() []session.Address {
	return addresses(d.all, func(p *peer) bool { return p.said.down })
}

// Sighted returns the peer on which a roll call has lately found a camera, or "".
func (d *Directory) Sighted(now units.Instant, camera string) session.Address {
	if s := d.sightings[camera]; now.Sub(s.at) < sightedFor {
		return s.relay
	}
	return ""
}

// MayTurnUp reports whether a camera that nobody claims may yet be had: a roll call has just found it,
// or some peer within reach may have cameras that its beats have not told of.
func (d *Directory) MayTurnUp(now units.Instant, camera string) bool {
	s, found := d.sightings[camera]
	return found && now.Sub(s.at) < foundFor || slices.ContainsFunc(d.list, func(p *peer) bool {
		state := d.state(now, p)
		return (state == Suspect || state == Unheard) && !p.said.down
	})
}
