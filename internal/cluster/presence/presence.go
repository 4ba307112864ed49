// Package presence is what one relay believes about the rest of its cluster:
// who is there, how full they are, and which of them each camera publishes to.
//
// All of it is soft. Each relay repeats its own part on the Bus, nobody speaks
// for anyone else, and a wrong belief costs a redirect or a dial, never a frame.
package presence

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/placement"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Subject is the Bus subject that relays announce themselves on.
const Subject = "presence"

// inbox is the subject that one relay alone listens to. A URL cannot be one as it is.
func inbox(relay session.Address) string { return Subject + "." + hex.EncodeToString([]byte(relay)) }

// Load is a relay's state in a few numbers.
type Load struct {
	Address  session.Address `json:"address"`
	Ready    bool            `json:"ready"`
	Draining bool            `json:"draining"`
	Capacity int             `json:"capacity"`
	Viewers  int             `json:"viewers"`  // being sent video
	Standbys int             `json:"standbys"` // connected, in case their own relay fails
	Cameras  int             `json:"cameras"`  // publishing to this relay
	// Room is how many more viewers it welcomes, keeping space for those of any
	// one neighbour. It is zero while the relay is behind with its work.
	Room int `json:"room"`
	// CutOff says that it can reach no other relay, though the Bus may still hear it.
	CutOff bool `json:"cut_off,omitempty"`
	// Zone is where it is, if it has been told. Weight is then its share of the region's cameras: the seats of all its loops.
	Zone   placement.Zone `json:"zone,omitempty"`
	Weight int            `json:"weight,omitempty"`
}

// announcement is the one message on the Bus.
type announcement struct {
	Load
	// Claims are those that have changed or, if Roster is set, all of them.
	Claims []Claim `json:"claims,omitempty"`
	Roster bool    `json:"roster,omitempty"`
	// Call asks everyone to send their roster to the caller's inbox.
	Call bool `json:"call,omitempty"`
	// News says that this is no beat, and counts against the fleet's budget.
	News bool `json:"news,omitempty"`
}

const (
	// Every rosterEvery beats, the whole roster repairs what was lost.
	rosterEvery = 5
	// gather is how long news waits for more: a failover brings many claims at once.
	gather = 10 * time.Millisecond
	// A new claim is said again after repeatAfter, in case it was lost.
	repeatAfter = leastBeat / 2
	// A relay that starts calls the roll every recall. It has caught up when
	// all the peers that it was given have answered, or listen after the start
	// if any has or it was given none. After giveUp it takes the Bus to be down.
	recall = 100 * time.Millisecond
	listen = 300 * time.Millisecond
	giveUp = 600 * time.Millisecond
)

// Cluster is one relay's view of the others.
type Cluster struct {
	peers
	directory
	self session.Address
	bus  session.Bus
	load func() Load

	started  units.Instant
	caughtUp bool
	beats    int
	nextBeat units.Instant
	next     announcement // what is waiting to be said
	nextAt   units.Instant
	repeatAt units.Instant
	budget   newsBudget
}

// Join starts listening to the cluster. load gives this relay's own figures.
func Join(now units.Instant, self session.Address, seeds []session.Address, bus session.Bus, load func() Load) *Cluster {
	c := &Cluster{self: self, bus: bus, load: load, started: now, nextBeat: now, nextAt: units.Never, repeatAt: units.Never}
	c.peers, c.directory = newPeers(self, seeds), newDirectory()
	c.caughtUp = len(seeds) > 0 && len(c.byAddress) == 0
	bus.Subscribe(inbox(self))
	bus.Subscribe(Subject)
	return c
}

// CaughtUp reports whether the relay has listened for long enough to answer offers.
func (c *Cluster) CaughtUp() bool { return c.caughtUp }

// SilentSince returns when any peer was last heard, or else when this relay started.
func (c *Cluster) SilentSince() units.Instant { return max(c.lastHeard, c.started) }

// Heard takes a message from the Bus.
func (c *Cluster) Heard(now units.Instant, message []byte) error {
	var a announcement
	if err := json.Unmarshal(message, &a); err != nil {
		return err
	}
	if a.Address == "" || a.Address == c.self {
		return errors.New("presence: an announcement must come from another relay")
	}
	wasIsolated := c.Isolated(now)
	p := c.peers.heard(now, a.Load)
	if p == nil {
		return errors.New("presence: too many relays")
	}
	c.learn(now, p, a)
	// Cameras may have moved while the Bus was away, or before it was first reached.
	if c.caughtUp && wasIsolated {
		c.next.Call = true
		c.Announce(now)
	}
	if a.News {
		c.budget.spend(now)
	}
	if a.Call {
		c.Greet(a.Address)
	}
	return nil
}

// Greet sends this relay's roster to a peer that may have missed some of what it said.
func (c *Cluster) Greet(relay session.Address) { c.say(inbox(relay), announcement{Roster: true}) }

// Announce tells the others that this relay's Load has changed: at once, or with
// the next beat if the fleet has more news than its budget.
func (c *Cluster) Announce(now units.Instant) { c.nextAt = min(c.nextAt, now.Add(gather)) }

// Advance says what is due, and returns when to call it again.
func (c *Cluster) Advance(now units.Instant) units.Instant {
	if !c.caughtUp {
		c.catchUp(now)
	}
	if now >= c.repeatAt {
		c.next.Roster, c.nextAt, c.repeatAt = true, now, units.Never
	}
	switch {
	case now >= c.nextBeat:
		c.next.Roster = c.next.Roster || c.beats%rosterEvery == 0
		c.next.Call = c.next.Call || !c.caughtUp
		c.beats++
		c.nextBeat = now.Add(c.beat())
		if !c.caughtUp {
			c.nextBeat = now.Add(recall)
		}
		c.expire(now)
		c.speak()
	case now >= c.nextAt && c.budget.allows(now):
		c.budget.spend(now)
		c.next.News = true
		c.speak()
	case now >= c.nextAt:
		c.nextAt = units.Never
	}
	return min(c.nextAt, c.repeatAt, c.nextBeat)
}

func (c *Cluster) catchUp(now units.Instant) {
	waited := now.Sub(c.started)
	known := len(c.byAddress)
	all := known > 0 && !slices.ContainsFunc(c.list, func(p *peer) bool { return !p.rostered })
	if all && c.seeded || waited >= listen && (c.lastHeard != 0 || known == 0) || waited >= giveUp {
		c.caughtUp = true
		c.nextAt = now
	}
}

// speak tells everyone what has been waiting.
func (c *Cluster) speak() {
	c.say(Subject, c.next)
	c.next, c.nextAt = announcement{}, units.Never
}

func (c *Cluster) say(subject string, a announcement) {
	if a.Load = c.load(); a.Roster {
		a.Claims = c.roster()
	}
	message, _ := json.Marshal(a) // its types cannot fail
	c.bus.Publish(subject, message)
}
