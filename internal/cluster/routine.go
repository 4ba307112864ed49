package cluster

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A relay keeps asking each peer that it does not hear. When a large cluster starts, or its sessions have been lost, that is
// every peer. The answers then come too late, each try costs a new connection, and no time is left for the sessions that would
// end the silence. So among many peers, the Questions that no client waits for take turns.
const (
	manyPeers = 32
	// routinesAtOnce is how many may be unanswered.
	routinesAtOnce = 4
	// joinRetries is how many peers are asked for the members again, after a round in which none answered.
	joinRetries = 8
	// firstProbeEvery spaces the dials of Probe to peers that have never been heard. The mesh is dialling those too.
	firstProbeEvery = 500 * time.Millisecond
)

// routines is the Questions that wait for their turn, and how many have had it and are unanswered.
type routines struct {
	waiting []Question
	pending int
}

func (ps *Peers) many() bool { return len(ps.list) > manyPeers }

// askInTurn is ask for a routine Question.
func (n *Node) askInTurn(now units.Instant, p *peer, topic Topic) {
	if a := &p.asking[topic]; !n.many() {
		n.ask(now, p, topic, "", nil)
	} else if !a.waits && n.config.Ask != nil {
		a.waits = true
		n.routines.waiting = append(n.routines.waiting, Question{Topic: topic, to: p, routine: true})
	}
}

// askRoutines asks those whose turn has come.
func (n *Node) askRoutines(now units.Instant) {
	r := &n.routines
	for len(r.waiting) > 0 && r.pending < routinesAtOnce {
		q := r.waiting[0]
		r.waiting, q.to.asking[q.Topic].waits = r.waiting[1:], false
		needless := q.to.standing == Removed || q.Topic == AboutAddress && n.lookEvery(now, q.to) == 0
		if !needless && n.put(now, q) {
			r.pending++
		}
	}
}

// AuditDelays is AskAboutDelays of all cameras, for when nobody waits for the answers.
func (n *Node) AuditDelays(now units.Instant, whom func(session.Address) bool) {
	for _, p := range n.list {
		if whom(p.Address) && !p.said.down {
			n.askInTurn(now, p, AboutDelays)
		}
	}
}

// joinSample returns the peers to ask for the members: all at first, and then those that have waited the longest.
func (n *Node) joinSample(peers []*peer) []*peer {
	if n.joinRounds++; n.joinRounds == 1 || !n.many() {
		return peers
	}
	slices.SortStableFunc(peers, func(a, b *peer) int {
		return cmp.Compare(a.asking[AboutMembers].settledAt, b.asking[AboutMembers].settledAt)
	})
	return peers[:min(len(peers), joinRetries)]
}

// hasTurnToProbe reports whether a peer that is gone may be dialled now. A session that is open or opening is always kept.
func (ps *Peers) hasTurnToProbe(now units.Instant, p *peer) bool {
	if c := p.contact; !ps.many() || p.heardAt != 0 || c.DialledAt != 0 && !c.failed {
		return true
	} else if now.Sub(ps.firstProbeAt) < firstProbeEvery {
		return false
	}
	waitedLonger := func(other *peer) bool {
		c := other.contact
		return other.gone && other.heardAt == 0 && (c.failed || c.DialledAt == 0) && c.DialledAt < p.contact.DialledAt
	}
	if slices.ContainsFunc(ps.list, waitedLonger) {
		return false
	}
	ps.firstProbeAt = now
	return true
}
