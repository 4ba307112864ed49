package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Package cluster decides what is believed of other relays. This file gives it the facts, and carries its questions.

// Cluster returns the relay's part in its cluster. Like the relay, it is for one goroutine.
func (r *Relay) Cluster() *cluster.Node { return r.cluster }

func (r *Relay) hearing() cluster.Hearing {
	h := cluster.Hearing{ContactAt: r.reach.heard, WokeAt: r.wokeAt()}
	if r.reach.cutOff {
		h.CutAt = r.reach.heard.Add(cutAfter)
	}
	return h
}

// Answer is what came of a question that Config.Ask was given.
type Answer struct {
	cluster.Answer
	// Accounts answer cluster.AboutDelays, and came a RoundTrip after that was asked.
	Accounts  Accounts
	RoundTrip time.Duration
}

// Answered takes the shell's Answer.
func (r *Relay) Answered(now units.Instant, a Answer) {
	r.config.Guard.Try(0, func() {
		if a.Topic == cluster.AboutDelays && a.OK {
			a.Accounts.Travelled(r.cluster.OneWay(a.Peer, a.RoundTrip))
			r.TakeAccounts(now, a.Accounts)
		}
		r.cluster.Answered(now, a.Answer)
	})
}

// Peers returns all the other relays that this one knows of, even those believed to be gone.
func (m *machine) Peers() []session.Address {
	usable, rest := m.cluster.Peers()
	return append(usable, rest...)
}

// Relays returns all that clients may be sent to, this one too.
func (r *Relay) Relays(now units.Instant) []session.Address {
	aliases := r.cluster.Aliases()
	peers := slices.DeleteFunc(r.Peers(), func(peer session.Address) bool { return slices.Contains(aliases, peer) })
	return append(r.butStrangers(now, peers), r.config.Address)
}

func (r *Relay) butStrangers(now units.Instant, relays []session.Address) []session.Address {
	return r.cluster.WithoutStrangers(now, r.butOutsiders(relays))
}

func (r *Relay) stranger(now units.Instant, relay session.Address) bool {
	return r.cluster.State(now, relay) == cluster.Stranger
}

func (r *Relay) outOfReach(now units.Instant, relay session.Address) bool {
	return r.cluster.State(now, relay) >= cluster.Unreachable
}

func (r *Relay) lost(now units.Instant, relay session.Address) bool {
	return r.cluster.State(now, relay) >= cluster.Lost
}

func (r *Relay) lastOneLeft(now units.Instant) bool { return r.cluster.AllLeft(now) }

// isolated reports whether it hears no peer, unless all have left for good, as far as can be told: the operator names none.
func (r *Relay) isolated(now units.Instant) bool {
	return r.cluster.Isolated(now) && (slices.ContainsFunc(r.config.Peers, r.cluster.Knows) || !r.lastOneLeft(now))
}
