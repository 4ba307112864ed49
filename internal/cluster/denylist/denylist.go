// Package denylist decides how a relay keeps its copy of the cluster's revocations: which peers it
// compares that with, and when it knows enough to admit clients. journal/decisions/access/revocation.md has the design.
package denylist

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/revocation"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

const (
	// A peer that is not known to agree is asked this often, and sooner while clients wait for its answer.
	retryEvery, retryAtStart = time.Second, 200 * time.Millisecond
	// Of those that do agree, one is asked this often. It may have lost its memory, or be unable to call.
	spotCheckEvery = 500 * time.Millisecond
	// Listen is how long a relay that knows of no other member waits to be found by one, and an edge for its link.
	Listen = 5 * time.Second
	// A relay that asks for itself is sent about so many entries at a time, since all its peers may be sending them.
	pushedAtOnce = 128
	// mostAtOnce bounds the exchanges under way.
	mostAtOnce = 64
)

// Message is what two relays say to each other, either way.
type Message struct {
	Relay  session.Address  `json:"relay"`
	Digest string           `json:"digest"`
	List   *revocation.List `json:"list,omitempty"` // all or part of it
	// Brief asks for an answer without a List.
	Brief bool `json:"brief,omitempty"`
	// Sketch is of the sender's whole list, so that it is sent only what differs.
	Sketch revocation.Sketch `json:"sketch,omitempty"`
	// Starting says that the sender is fetching its peers' lists one at a time, and so wants none sent.
	Starting bool `json:"starting,omitempty"`
	// CaughtUp says that the sender keeps state, and has asked its peers since it started.
	CaughtUp bool `json:"caught_up,omitempty"`
	// Followed is as in State.
	Followed bool `json:"followed,omitempty"`
	// Unsaved, in an answer, is why the List that it answers is not on disk.
	Unsaved string `json:"unsaved,omitempty"`
	// About is the operator's revocation, which List holds. It asks for a View.
	About *revocation.Entry `json:"about,omitempty"`
	View  *View             `json:"view,omitempty"`
	// Sightings are for the receiver to keep.
	Sightings []Sighting `json:"sightings,omitempty"`
	// Leaving, in an answer, says that the relay is stopping, and may have handed on its own Sightings already.
	Leaving bool `json:"leaving,omitempty"`
}

// Sighting is of a token that was shown before its own iat. Its times are in seconds since 1970.
type Sighting struct {
	Seen    int64  `json:"seen"`
	ID      string `json:"id"`
	Name    string `json:"name"`
	Issued  int64  `json:"issued"`
	Expires int64  `json:"expires"`
}

// State is what a relay keeps on disk.
type State struct {
	List *revocation.List `json:"list"`
	// Founded says that the relay has caught up at least once. Until then it counts as empty, whatever it has been told.
	Founded bool `json:"founded"`
	// Sorted says, on an edge, that List marks all that was revoked at the edge as to be kept by the cluster.
	Sorted bool `json:"sorted,omitempty"`
	// Followed says, on an edge, that List has had all of the cluster's at some time.
	Followed bool `json:"followed,omitempty"`
	// Members are kept so that one which is down when all the others restart is still asked, and still named as unreached.
	Members []session.Address `json:"members,omitempty"`
	// Edges are the tokens of those that have reported, kept so that a silent one's cameras are not denied after such a restart.
	Edges []token.Pass `json:"edges,omitempty"`
}

// Equal reports whether two states are the same.
func (s State) Equal(other State) bool {
	return s.List.Digest() == other.List.Digest() && s.Founded == other.Founded && s.Followed == other.Followed &&
		s.Sorted == other.Sorted && slices.Equal(s.Members, other.Members) &&
		slices.EqualFunc(s.Edges, other.Edges, func(a, b token.Pass) bool { return a.Edge == b.Edge && a.ID == b.ID })
}

// Replica is one relay's copy. Its shell carries the exchanges, and saves its State.
type Replica struct {
	self      session.Address
	state     State
	began     units.Instant
	caughtUp  bool
	asks      bool // Advance has been called, as it never is on a relay that keeps no state
	knowsAll  bool // of the members
	expected  bool // as in Members
	peers     map[session.Address]*peer
	spotCheck units.Instant
}

type peer struct {
	next     units.Instant // when it may be asked again
	asking   bool
	tried    bool            // an exchange has ended, well or not
	merged   bool            // all that it had at some time since the start is in the list
	caughtUp bool            // and it had caught up by then
	retired  bool            // it said goodbye
	name     session.Address // by which it answers, since --peers may have another
	digest   string          // as it last answered
}

// New returns the Replica of a relay that has just started.
func New(now units.Instant, self session.Address, saved State) *Replica {
	return &Replica{self: self, state: saved, began: now, spotCheck: now, peers: map[session.Address]*peer{}}
}

// State returns what should be on disk.
func (r *Replica) State() State { return r.state }

// CaughtUp reports whether the relay may admit clients. It never turns false again, so no failover waits for it.
func (r *Replica) CaughtUp() bool { return r.caughtUp }

// Start has the relay admit clients without waiting for its peers.
func (r *Replica) Start() { r.caughtUp, r.state.Founded = true, true }

// Follow takes the list of the cluster, on one of its edges.
func (r *Replica) Follow(list *revocation.List) {
	r.state.List, r.state.Followed = r.state.List.Merge(list), true
}

// Sort takes the entries that make an edge's list Sorted.
func (r *Replica) Sort(marks *revocation.List) {
	r.state.List, r.state.Sorted = r.state.List.Merge(marks), true
}

// Members are the other relays of a cluster, in order.
type Members struct {
	All      []session.Address
	Heard    []session.Address // those that are known by more than a setting
	Retired  []session.Address // those that said goodbye
	Removed  []session.Address // those that the settings still name, and that are not in All
	Complete bool              // no more are expected to be found
	Expected bool              // the settings lead to some, though none may be known
	Edges    []token.Pass
}

// SetMembers takes them whenever they may have changed.
func (r *Replica) SetMembers(m Members) {
	known := r.peers
	r.state.Edges, r.expected = m.Edges, m.Expected
	r.knowsAll, r.state.Members, r.peers = m.Complete, m.Heard, make(map[session.Address]*peer, len(m.All))
	for _, address := range m.All {
		r.peers[address] = cmp.Or(known[address], &peer{next: r.began})
		r.peers[address].retired = slices.Contains(m.Retired, address)
	}
	for _, address := range m.Removed { // word of that may be as old as the list, so at a start these are awaited too
		if !r.caughtUp {
			r.peers[address] = cmp.Or(known[address], &peer{next: r.began})
			r.peers[address].retired = true
		}
	}
}

// Merge takes revocations that this relay has made.
func (r *Replica) Merge(list *revocation.List) { r.state.List = r.state.List.Merge(list) }

// Advance returns the peers to send a Summary to now. Answered or Failed must follow for each.
func (r *Replica) Advance(now units.Instant) (due []session.Address) {
	if r.asks = true; !r.caughtUp && r.heardEnough(now) {
		r.Start()
	}
	room := mostAtOnce
	for _, p := range r.peers {
		if p.asking {
			room--
		}
	}
	longestAgo := func(a, b session.Address) int {
		return cmp.Or(cmp.Compare(r.peers[a].next, r.peers[b].next), cmp.Compare(a, b))
	}
	for _, address := range slices.SortedFunc(maps.Keys(r.peers), longestAgo) {
		p := r.peers[address]
		agrees := r.caughtUp && p.digest == r.state.List.Digest()
		if len(due) >= room || p.asking || now < p.next || agrees && now < r.spotCheck {
			continue
		}
		if agrees {
			r.spotCheck = now.Add(spotCheckEvery)
		}
		if p.asking, p.next = true, now.Add(retryEvery); !r.caughtUp && now.Sub(r.began) < Listen {
			p.next = now.Add(retryAtStart)
		}
		due = append(due, address)
	}
	return due
}

// heardEnough is the rule for admitting clients after a start: a peer that has caught up has answered, or all members have.
// A relay cannot tell an old disk from a current one, so its own list counts only as one member's. Nor does a goodbye
// excuse a member, since that may be as old as the list. An edge's copy of its cluster's list lacks what was revoked with no link.
func (r *Replica) heardEnough(now units.Instant) bool {
	answered, silent, someCaughtUp := map[session.Address]bool{r.self: true}, 0, false
	for address, p := range r.peers {
		switch {
		case !p.tried:
			return false
		case p.name == r.self:
			continue
		case p.merged:
			answered[cmp.Or(p.name, address)] = true
		default:
			silent++
		}
		someCaughtUp = someCaughtUp || p.caughtUp
	}
	if alone := len(answered)+silent == 1; alone {
		noneToFind := r.knowsAll || !r.expected
		return r.state.Founded && noneToFind && now.Sub(r.began) >= Listen
	}
	return someCaughtUp || r.knowsAll && silent == 0
}

// Others returns the other members, by their own names where those are known.
func (r *Replica) Others() (others []session.Address) {
	for address, p := range r.peers {
		if p.name != r.self {
			others = append(others, cmp.Or(p.name, address))
		}
	}
	slices.Sort(others)
	return slices.Compact(others)
}

// InTouch reports whether every peer answered when it was last asked, but for those that said goodbye.
func (r *Replica) InTouch() bool {
	for _, p := range r.peers {
		if r.asks && p.digest == "" && !p.retired {
			return false
		}
	}
	return true
}

// Silent returns the peers that did not answer when they were last asked.
func (r *Replica) Silent() []session.Address {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.peers)), func(a session.Address) bool { return !r.peers[a].tried || r.peers[a].digest != "" })
}

// Awaited returns the peers that have not answered since the start.
func (r *Replica) Awaited() []session.Address {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.peers)), func(a session.Address) bool { return r.peers[a].merged })
}

// Summary returns the Message that begins an exchange.
func (r *Replica) Summary() Message {
	return Message{Relay: r.self, Digest: r.state.List.Digest(), Brief: true, Starting: r.asks && !r.caughtUp, CaughtUp: r.caughtUp, Followed: r.state.Followed}
}

// Fetch returns the Message that follows a Summary, if that was answered with another digest.
func (r *Replica) Fetch() Message {
	m := r.Summary()
	m.Brief, m.Sketch = false, r.state.List.Sketch()
	return m
}

// Asked takes a peer's Message, and returns the answer.
func (r *Replica) Asked(m Message) Message {
	r.state.List = r.state.List.Merge(m.List)
	answer := r.Summary()
	if m.Digest != answer.Digest && !m.Brief {
		answer.List, answer.Sketch = r.state.List.Beyond(m.Sketch, math.MaxInt), r.state.List.Sketch()
	}
	return answer
}

// Answered takes the answer to a Fetch, or to a Summary that needed none.
// If the peer lacks something, it returns a Message to send it, whose answer is not needed.
func (r *Replica) Answered(from session.Address, m Message) (rest Message, lacks bool) {
	r.state.List, r.state.Followed = r.state.List.Merge(m.List), r.state.Followed || m.Followed
	if p := r.peers[from]; p != nil {
		p.asking, p.tried, p.merged, p.digest = false, true, true, m.Digest
		p.caughtUp, p.name = p.caughtUp || m.CaughtUp, m.Relay
	}
	if rest = r.Summary(); m.Digest == rest.Digest || m.List == nil || m.Starting {
		return rest, false
	}
	enough := math.MaxInt
	if m.CaughtUp {
		enough = pushedAtOnce
	}
	rest.List = r.state.List.Beyond(m.Sketch, enough)
	return rest, true
}

// Failed takes the lack of an answer.
func (r *Replica) Failed(from session.Address) {
	if p := r.peers[from]; p != nil {
		p.asking, p.tried, p.digest = false, true, ""
	}
}
