package cluster

import (
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay that has died sends the others just what one beyond a cut does: nothing. So no timer ends a membership.
// Nor does a goodbye, since the relay may start again beyond a cut. A relay is a member from when it is named or heard, until an operator removes it.
// A silent member cannot speak for itself, so relays ask each other for what they know of who belongs.

// Standing is whether a relay belongs to the cluster.
type Standing string

// The standings. That of an unknown relay is empty.
const (
	Member  Standing = "member"
	Retired Standing = "retired" // a member that said that it was shutting down
	Removed Standing = "removed" // by an operator
)

// Record is the last that a relay knows of another's standing. Of two records, the later holds.
type Record struct {
	Address  session.Address `json:"address"`
	Standing Standing        `json:"standing"`
	AgeMs    int64           `json:"age_ms"` // an age, so that no two clocks need agree
	// Forgetful, in a relay's record of itself, says that there may be silent members which it does not know of.
	Forgetful bool `json:"forgetful,omitempty"`
	// JustStarted, likewise, says that cameras may have yet to reach it.
	JustStarted bool `json:"just_started,omitempty"`
}

const (
	// onlyNamed dates a member that has never been heard, so that any record of it is later.
	onlyNamed = units.Instant(math.MinInt64)
	// lastBeats is how long after its removal the beats of a relay that is shutting down may still arrive.
	lastBeats = 5 * time.Second
	// oldestRecord keeps arithmetic on a peer's figures from overflowing.
	oldestRecord = 20 * 365 * 24 * time.Hour
	// A relay fetches one peer's Records this often.
	gossipEvery = 2 * time.Second
)

func standingOf(load Load) Standing {
	if load.Draining {
		return Retired
	}
	return Member
}

// note records a relay's standing, and returns nil if there is no space for it.
func (ps *Peers) note(relay session.Address, standing Standing, at units.Instant) *peer {
	p := ps.byAddress[relay]
	if p == nil {
		if len(ps.all) == maxPeers && !ps.dropOldestRemoved() {
			ps.overflowed = ps.overflowed || standing != Removed
			return nil
		}
		p = &peer{beats: beats{Load: Load{Address: relay}}}
		ps.byAddress[relay], ps.all = p, insert(ps.all, p)
	}
	if p.standing, p.standingAt = standing, at; standing != Retired && p.said.down {
		p.said = said{}
	}
	if at > p.aliasAt { // a relay has been heard by that name since
		p.aliasOf = ""
	}
	return p
}

// dropOldestRemoved forgets the relay that was removed the longest ago, and reports whether any was.
func (ps *Peers) dropOldestRemoved() bool {
	oldest := -1
	for i, p := range ps.all {
		if p.standing == Removed && (oldest < 0 || p.standingAt < ps.all[oldest].standingAt) {
			oldest = i
		}
	}
	if oldest >= 0 {
		delete(ps.byAddress, ps.all[oldest].Address)
		ps.all = slices.Delete(ps.all, oldest, oldest+1)
	}
	return oldest >= 0
}

// Standing returns a relay's.
func (ps *Peers) Standing(relay session.Address) Standing { return ps.find(relay).standing }

// Standings returns that of every other relay that has one.
func (ps *Peers) Standings() map[session.Address]Standing {
	all := make(map[session.Address]Standing, len(ps.all))
	for _, p := range ps.all {
		if !ps.onlyAName(p) {
			all[p.Address] = p.standing
		}
	}
	return all
}

// Removed returns the relays that an operator has removed.
func (ps *Peers) Removed() []session.Address {
	return addresses(ps.all, func(p *peer) bool { return p.standing == Removed })
}

// KnowsAllMembers reports whether Standings leaves none out.
func (ps *Peers) KnowsAllMembers() bool { return !ps.joining && !ps.overflowed && !ps.forgetful }

// SetForgetful says whether this relay may have lost what its last process knew of the members. It is so until a peer that is not has named them.
func (ps *Peers) SetForgetful(forgetful bool) { ps.forgetful = forgetful }

// Records returns what to tell a peer, with this relay's own standing first. A relay
// that was only named is left out, since the name may mean something else there.
func (n *Node) Records(now units.Instant) []Record {
	records := []Record{{Address: n.self, Standing: standingOf(n.config.Load()), Forgetful: n.forgetful, JustStarted: n.JustStarted(now)}}
	for _, p := range n.all {
		if p.standingAt != onlyNamed {
			records = append(records, Record{Address: p.Address, Standing: p.standing, AgeMs: now.Sub(p.standingAt).Milliseconds() + 1})
		}
	}
	return records
}

// Merge takes a peer's Records, or an operator's. Their ages are rounded up, and count back from when
// they were asked for, so that a record grows no younger by being passed around.
func (n *Node) Merge(now, asked units.Instant, records []Record) {
	for _, r := range records {
		at := asked.Add(-time.Duration(min(max(r.AgeMs, 0), oldestRecord.Milliseconds())) * time.Millisecond)
		if r.Address == "" || r.Address == n.self || r.Standing != Member && r.Standing != Retired && r.Standing != Removed {
			continue
		}
		// One that is heard speaks for itself, but may be removed as it shuts down.
		if p := n.byAddress[r.Address]; p != nil && (p.standingAt >= at || n.current(now, p) && (r.Standing != Removed || p.standing != Retired)) {
			continue
		}
		switch p := n.note(r.Address, r.Standing, at); {
		case p == nil:
		case r.Standing == Removed:
			n.withdraw(now, p, nil)
			n.forget(p)
		case r.Standing == Member && !p.known && now.Sub(at) < forgetAfter: // it is worth dialling
			n.redial(p)
		}
	}
}

// AskedBy takes the request of a relay that is ready, which has been on its way for up to so long unless this one was paused.
// One that had left is back, which without the Bus nothing else would tell.
func (n *Node) AskedBy(now units.Instant, relay session.Address, patience time.Duration) {
	if n.Standing(relay) != "" {
		n.Merge(now, n.sentSince(now), []Record{{Address: relay, Standing: Member, AgeMs: patience.Milliseconds()}})
	}
}

// askWhoHasJoined asks a peer for the members, as part of a round, if some may have come while it was not heard.
func (n *Node) askWhoHasJoined(now units.Instant, p *peer, round *Round) {
	missed := p.namedAt < p.backlogUntil.Add(-n.Beat()) && now.Sub(p.backlogUntil) < ExpectedFor
	if (missed || !n.current(now, p) && now.Sub(p.namedAt) > askEvery) && p.standing == Member {
		n.ask(now, p, AboutMembers, "", round)
	}
}

// takeRecords takes a peer's answer about the members.
func (n *Node) takeRecords(now units.Instant, a Answer) {
	n.Merge(now, a.asked, a.Records)
	n.forgetful = n.forgetful && slices.ContainsFunc(a.Records, func(r Record) bool { return r.Forgetful })
	if len(a.Records) == 0 {
		return
	}
	own := a.Records[0]
	a.to.namedAt = max(a.to.namedAt, a.asked)
	if n.calledItself(a.asked, a.to, own.Address); !own.JustStarted && own.Standing == Member {
		n.heardSettledPeer()
	}
}

// Discovery is what the shell knows of the relays that it may not have found.
type Discovery struct {
	// Blind says that any number of them may have a route to this one, or be on a NATS that cannot be reached.
	Blind bool
	// Foreign says that NATS carries word which is not signed. It may be that of relays which have yet to be given a new secret.
	Foreign bool
}

// membership is a relay's progress in learning who belongs.
type membership struct {
	// Until these, Discovery has not been clear for long enough to have found everybody.
	blindUntil, foreignUntil units.Instant
	joinRound                *Round
	joinRounds               int
	gossipAt                 units.Instant
	gossips                  uint32
}

// SetDiscovery takes the shell's word, whenever that changes.
func (n *Node) SetDiscovery(now units.Instant, d Discovery) {
	n.blindUntil, n.foreignUntil = min(n.blindUntil, now.Add(gossipEvery)), min(n.foreignUntil, now.Add(gossipEvery))
	if d.Blind {
		n.blindUntil = units.Never
	}
	if d.Foreign {
		n.foreignUntil, n.joining = units.Never, true
	}
}

// gossip learns the members from every peer that answers, and then keeps up with one at a time.
func (n *Node) gossip(now units.Instant) {
	if n.finishJoining(now); now < n.gossipAt || now < n.foreignUntil || !n.caughtUp {
		return
	}
	if len(n.list) == 0 {
		n.joining = n.joining && now < n.blindUntil && !slices.ContainsFunc(n.all, func(p *peer) bool {
			return p.standing == Member || p.standingAt >= n.started // that the rest had left by its last start does not show that none has come
		})
		return
	}
	n.gossipAt = now.Add(gossipEvery)
	peers := slices.DeleteFunc(slices.Clone(n.list), func(p *peer) bool { return !n.current(now, p) && n.state(now, p) >= Unreachable })
	switch {
	case n.joining:
		n.joinRound = newRound()
		for _, p := range n.joinSample(peers) {
			n.ask(now, p, AboutMembers, "", n.joinRound)
		}
		n.begin(now, n.joinRound, Patience)
	case len(peers) > 0:
		n.gossips++
		h := fnv.New32a() // each relay has its own order, so that word spreads as it would by chance
		h.Write([]byte(n.self))
		n.ask(now, peers[uint64(h.Sum32()^n.gossips)*0x9e3779b97f4a7c15>>32%uint64(len(peers))], AboutMembers, "", nil)
	}
}

func (n *Node) finishJoining(now units.Instant) {
	if round := n.joinRound; round != nil && round.over {
		n.joining, n.joinRound = n.joining && (!round.answered || now < n.foreignUntil), nil
	}
}
