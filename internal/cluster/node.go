// Package cluster is what one relay believes about the rest of its cluster. It does no I/O.
//
//	Peers      who belongs, and the one State of each    peers, members, state, aliases
//	Directory  where each camera is, and if that's known  directory, statement, catalogue, awaited
//	Node       what this relay says and asks              node, budget, ask
//
// Each relay repeats its own part on the Bus, and a wrong belief costs a redirect or a dial, never a frame.
// But a camera is denied, and a list is called complete, only on the word of every member.
package cluster

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster/health"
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
	// ShortOfCPU says that it refuses every viewer's offer, whatever seats it has.
	ShortOfCPU bool `json:"short_of_cpu,omitempty"`
	// CPUUsed is how many cores its video takes, and CPULimit how many that may take. Both are zero if it does not measure them.
	CPUUsed  float64 `json:"cpu_used,omitempty"`
	CPULimit float64 `json:"cpu_limit,omitempty"`
	// CutOff says that it can reach no other relay, though the Bus may still hear it.
	CutOff bool `json:"cut_off,omitempty"`
	// Health is nil unless some relay of its region has trouble. It never changes once it is set here.
	Health *health.Report `json:"health,omitempty"`
	// Zone is where it is, if it has been told. Weight is then its share of the region's cameras: the seats of all its loops.
	Zone   placement.Zone `json:"zone,omitempty"`
	Weight int            `json:"weight,omitempty"`
}

// RoundCores rounds a number of cores to hundredths, which keeps beats and reports short.
func RoundCores(cores float64) float64 { return math.Round(cores*100) / 100 }

// announcement is the one message on the Bus.
type announcement struct {
	Load
	// Claims are those that have changed or, if Roster is set, all of them.
	Claims []Claim `json:"claims,omitempty"`
	Roster bool    `json:"roster,omitempty"`
	// Edges are those that have reported since the last beat or, to one peer, all.
	Edges []EdgeWord `json:"edges,omitempty"`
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

// Config is what a Node is made from.
type Config struct {
	Self  session.Address
	Seeds []session.Address // the peers known at the start, which may include Self
	Bus   session.Bus
	// Load and Hearing give this relay's own state.
	Load    func() Load
	Hearing func() Hearing
	// Ask has the shell put a Question to a peer, and later call Answered. It is nil for a relay that is in no cluster.
	Ask func(Question)
}

// Node is one relay's part in its cluster.
type Node struct {
	Directory
	membership
	config Config
	edges  map[string]*edge

	rounds             []*Round // that are not over
	lastCall, nextCall *Round
	routines           routines

	caughtUp bool
	beats    int
	nextBeat units.Instant
	pause    pause
	woke     bool         // its last beat ended a long pause
	next     announcement // what is waiting to be said
	nextAt   units.Instant
	repeatAt units.Instant
	changed  []string // the cameras whose claims are then to be repeated
	budget   newsBudget
}

// Join starts listening to the cluster.
func Join(now units.Instant, c Config) *Node {
	n := &Node{config: c, edges: map[string]*edge{}, nextBeat: now, nextAt: units.Never, repeatAt: units.Never}
	n.Directory = Directory{Peers: newPeers(now, c), own: map[string]Claim{}, locations: map[string]Location{}, claimants: map[string]int{}, sightings: map[string]sighting{}, vanished: map[string]vanishing{}, faded: map[string]units.Instant{}, disputes: disputes{}}
	n.caughtUp = len(c.Seeds) > 0 && len(n.list) == 0
	c.Bus.Subscribe(inbox(c.Self))
	c.Bus.Subscribe(Subject)
	return n
}

// CaughtUp reports whether the relay has listened for long enough to answer offers.
func (n *Node) CaughtUp() bool { return n.caughtUp }

// Heard takes a message from the Bus.
func (n *Node) Heard(now units.Instant, message []byte) error {
	var a announcement
	if err := json.Unmarshal(message, &a); err != nil {
		return err
	}
	if a.Address == "" || a.Address == n.self {
		return errors.New("cluster: an announcement must come from another relay")
	}
	if p := n.find(a.Address); a.Draining && p.standing == Removed && now.Sub(p.standingAt) < lastBeats {
		return nil
	}
	n.vanishIfSilent(now, n.find(a.Address))
	wasIsolated := n.Isolated(now)
	p := n.heard(now, n.dateBeat(now, n.find(a.Address)), a.Load)
	if p == nil {
		return errors.New("cluster: too many relays")
	}
	n.learn(now, p, a)
	for _, word := range a.Edges {
		n.learnOfEdge(now, word)
	}
	// Cameras may have moved while the Bus was away, or before it was first reached.
	if n.caughtUp && wasIsolated {
		n.next.Call = true
		n.Announce(now)
	}
	if a.News {
		n.budget.spend(now)
	}
	if a.Call {
		n.Greet(now, a.Address)
	}
	return nil
}

// Greet sends this relay's roster to a peer that may have missed some of what it said.
func (n *Node) Greet(now units.Instant, relay session.Address) {
	n.say(inbox(relay), announcement{Roster: true, Edges: n.edgeWords(now, true)})
}

// Announce tells the others that this relay's Load has changed: at once, or with
// the next beat if the fleet has more news than its budget.
func (n *Node) Announce(now units.Instant) { n.nextAt = min(n.nextAt, now.Add(gather)) }

// Leave tells the others that this relay has begun to drain.
func (n *Node) Leave(now units.Instant) {
	n.draining = true
	n.Announce(now)
}

// Advance says what is due, and returns when to call it again.
func (n *Node) Advance(now units.Instant) units.Instant {
	if !n.caughtUp {
		n.catchUp(now)
	}
	if now >= n.repeatAt {
		n.repeatNews(now)
	}
	switch {
	case now >= n.nextBeat:
		n.sentSince(now) // which notes a pause
		n.next.Roster = n.next.Roster || n.beats%rosterEvery == 0
		n.next.Call = n.next.Call || !n.caughtUp
		n.beats++
		n.woke = now.Sub(n.nextBeat) > n.patience()
		n.nextBeat = now.Add(n.Beat())
		if !n.caughtUp {
			n.nextBeat = now.Add(recall)
		}
		n.expire(now)
		n.reviewAwaited(now)
		n.next.Edges = n.edgeWords(now, false)
		n.speak()
	case now >= n.nextAt && n.budget.allows(now):
		n.budget.spend(now)
		n.next.News = true
		n.speak()
	case now >= n.nextAt:
		n.nextAt = units.Never
	}
	return min(n.nextAt, n.repeatAt, n.nextBeat)
}

func (n *Node) catchUp(now units.Instant) {
	waited := now.Sub(n.started)
	known := len(n.list)
	all := known > 0 && !slices.ContainsFunc(n.list, func(p *peer) bool { return !p.rostered })
	if all && len(n.config.Seeds) > 0 || waited >= listen && (n.lastHeard != 0 || known == 0) || waited >= giveUp {
		n.caughtUp = true
		n.nextAt = now
	}
}

// speak tells everyone what has been waiting.
func (n *Node) speak() {
	n.say(Subject, n.next)
	n.next, n.nextAt = announcement{}, units.Never
}

func (n *Node) say(subject string, a announcement) {
	a.Load = n.config.Load()
	if a.Roster {
		a.Claims = n.roster()
	}
	message, err := json.Marshal(a)
	if err != nil { // only the dates in an edge's token can fail
		a.Edges = nil
		message, _ = json.Marshal(a)
	}
	n.config.Bus.Publish(subject, message)
}
