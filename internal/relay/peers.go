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
func (m *machine) Cluster() *cluster.Node { return m.cluster }

func (m *machine) hearing() cluster.Hearing {
	h := cluster.Hearing{ContactAt: m.reach.heard, WokeAt: m.wokeAt()}
	if m.reach.cutOff {
		h.CutAt = m.reach.heard.Add(cutAfter)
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
func (m *machine) Relays(now units.Instant) []session.Address {
	aliases := m.cluster.Aliases()
	peers := slices.DeleteFunc(m.Peers(), func(peer session.Address) bool { return slices.Contains(aliases, peer) })
	return append(m.butStrangers(now, peers), m.config.Address)
}

func (m *machine) butStrangers(now units.Instant, relays []session.Address) []session.Address {
	return m.cluster.WithoutStrangers(now, m.butOutsiders(relays))
}

func (m *machine) stranger(now units.Instant, relay session.Address) bool {
	return m.cluster.State(now, relay) == cluster.Stranger
}

func (m *machine) outOfReach(now units.Instant, relay session.Address) bool {
	return m.cluster.State(now, relay) >= cluster.Unreachable
}

func (m *machine) lost(now units.Instant, relay session.Address) bool {
	return m.cluster.State(now, relay) >= cluster.Lost
}

func (m *machine) lastOneLeft(now units.Instant) bool { return m.cluster.AllLeft(now) }

// isolated reports whether it hears no peer, unless all have left for good, as far as can be told: the operator names none.
func (m *machine) isolated(now units.Instant) bool {
	return m.cluster.Isolated(now) && (slices.ContainsFunc(m.config.Peers, m.cluster.Knows) || !m.lastOneLeft(now))
}
