// Package denylist decides how a relay keeps its copy of the cluster's revocations: which peers it
// compares that with, and when it knows enough to admit clients. journal/revocation.md has the design.
package denylist

import (
	"cmp"
	"maps"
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
	// Grace is how long a relay with a saved list waits for silent peers, which may be starting too.
	Grace = 5 * time.Second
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
	// CaughtUp says that the sender keeps state, and has asked its peers since it started.
	CaughtUp bool `json:"caught_up,omitempty"`
	// Followed is as in State.
	Followed bool `json:"followed,omitempty"`
	// Unsaved, in an answer, is why the List that it answers is not on disk.
	Unsaved string `json:"unsaved,omitempty"`
	// Outdated stands in for the answer of a release that keeps no revocations, and cannot say who the members are.
	Outdated bool `json:"-"`
}

// State is what a relay keeps on disk.
type State struct {
	List *revocation.List `json:"list"`
	// Founded says that the relay has caught up at least once. Until then it counts as empty, whatever it has been told.
	Founded bool `json:"founded"`
	// Followed says, on an edge, that List has had all of the cluster's at some time.
	Followed bool `json:"followed,omitempty"`
	// Members are kept so that one which is down when all the others restart is still asked, and still named as unreached.
	Members []session.Address `json:"members,omitempty"`
	// Edges are the tokens of those that have reported, kept so that a silent one's cameras are not denied after such a restart.
	Edges []token.Pass `json:"edges,omitempty"`
}

// Equal reports whether two states are the same.
func (s State) Equal(other State) bool {
	return s.List.Digest() == other.List.Digest() && s.Founded == other.Founded && s.Followed == other.Followed && slices.Equal(s.Members, other.Members) &&
		slices.EqualFunc(s.Edges, other.Edges, func(a, b token.Pass) bool { return a.Edge == b.Edge && a.ID == b.ID })
}

// Replica is one relay's copy. Its shell carries the exchanges, and saves its State.
type Replica struct {
	self      session.Address
	state     State
	began     units.Instant
	caughtUp  bool
	knowsAll  bool // of the members
	peers     map[session.Address]*peer
	spotCheck units.Instant
}

type peer struct {
	next     units.Instant // when it may be asked again
	asking   bool
	tried    bool // an exchange has ended, well or not
	merged   bool // all that it had at some time since the start is in the list
	caughtUp bool // and it had caught up by then
	outdated bool
	digest   string // as it last answered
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

// Members are the other relays of a cluster, in order.
type Members struct {
	All      []session.Address
	Heard    []session.Address // those that are known by more than a setting
	Complete bool              // no more are expected to be found
	Edges    []token.Pass
}

// SetMembers takes them whenever they may have changed.
func (r *Replica) SetMembers(m Members) {
	known := r.peers
	r.state.Edges = m.Edges
	r.knowsAll, r.state.Members, r.peers = m.Complete, m.Heard, make(map[session.Address]*peer, len(m.All))
	for _, address := range m.All {
		r.peers[address] = cmp.Or(known[address], &peer{next: r.began})
	}
}

// Add takes an operator's revocation.
func (r *Replica) Add(wall time.Time, e revocation.Entry) error {
	list, err := r.state.List.Add(wall, e)
	if err == nil {
		r.state.List = list
	}
	return err
}

// Advance returns the peers to send a Summary to now. Answered or Failed must follow for each.
func (r *Replica) Advance(now units.Instant) (due []session.Address) {
	if !r.caughtUp && r.heardEnough(now) {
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
		if p.asking, p.next = true, now.Add(retryEvery); !r.caughtUp && now.Sub(r.began) < Grace {
			p.next = now.Add(retryAtStart)
		}
		due = append(due, address)
	}
	return due
}

// heardEnough is the rule for admitting clients after a start.
func (r *Replica) heardEnough(now units.Instant) bool {
	allMerged, someCaughtUp, allOutdated := true, false, len(r.peers) > 0
	for _, p := range r.peers {
		if !p.tried {
			return false
		}
		allMerged, someCaughtUp, allOutdated = allMerged && p.merged, someCaughtUp || p.caughtUp, allOutdated && p.outdated
	}
	return someCaughtUp || allMerged && r.knowsAll || allOutdated || r.state.Founded && now.Sub(r.began) >= Grace
}

// Awaited returns the peers that have not answered since the start.
func (r *Replica) Awaited() []session.Address {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.peers)), func(a session.Address) bool { return r.peers[a].merged })
}

// Summary returns the Message that begins an exchange.
func (r *Replica) Summary() Message {
	return Message{Relay: r.self, Digest: r.state.List.Digest(), CaughtUp: r.caughtUp, Followed: r.state.Followed}
}

// Asked takes a peer's Message, and returns the answer.
func (r *Replica) Asked(m Message) Message {
	r.state.List = r.state.List.Merge(m.List)
	answer := r.Summary()
	if m.Digest != answer.Digest && !m.Brief {
		answer.List = r.state.List
	}
	return answer
}

// Answered takes the answer to a Summary. If the peer lacks something, it returns a Message to send it, whose answer is not needed.
func (r *Replica) Answered(from session.Address, m Message) (rest Message, lacks bool) {
	r.state.List, r.state.Followed = r.state.List.Merge(m.List), r.state.Followed || m.Followed
	if p := r.peers[from]; p != nil {
		p.asking, p.tried, p.merged, p.digest = false, true, true, m.Digest
		p.caughtUp, p.outdated = p.caughtUp || m.CaughtUp, m.Outdated
	}
	rest = r.Summary()
	rest.List, rest.Brief = r.state.List, true
	return rest, m.Digest != rest.Digest
}

// Failed takes the lack of an answer.
func (r *Replica) Failed(from session.Address) {
	if p := r.peers[from]; p != nil {
		p.asking, p.tried, p.digest = false, true, ""
	}
}
