package relay

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/cluster"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A stock encoder's backlog outlives its session, and the Bus may not have told of it. So a relay asks its peers
// when such an encoder calls. Those that it does not hear it also asks at every beat, since they may be dead by then.
// So it does those that have an encoder behind, since only an answer shows how long word of that takes.
// And as it starts it asks them all, since they may be restarted next while such an encoder is away.

const (
	// For catchingUp after its start, a relay asks each peer as soon as it knows of it.
	catchingUp = 5 * time.Second
	// auditAwaited is the most that an encoder's answer waits for a peer. Word that comes later still counts.
	auditAwaited = 500 * time.Millisecond
)

type audit struct {
	nextAt units.Instant
	asked  map[session.Address]bool // while catching up
}

// AuditCamera asks every peer about a stock encoder that has called, since the Bus may only just have failed.
// Its answer is to wait for the round, which is of those that are known not to be heard. It leaves out those
// that have been waited for as long already: a wait puts an encoder that paces itself behind, and so darkens it.
func (m *machine) AuditCamera(now units.Instant, camera string) *cluster.Round {
	awaited := func(peer session.Address) bool {
		return !m.hears(now, peer) && m.cluster.Unanswered(now, peer, cluster.AboutDelays) < auditAwaited
	}
	m.cluster.AskAboutDelays(now, camera, 0, func(peer session.Address) bool { return !awaited(peer) })
	return m.cluster.AskAboutDelays(now, camera, auditAwaited, awaited)
}

func (m *machine) hears(now units.Instant, peer session.Address) bool {
	return !m.cluster.Isolated(now) && m.cluster.Current(now, peer)
}

func (m *machine) keepAuditing(now units.Instant) {
	a := &m.audit
	if a.asked == nil {
		a.nextAt, a.asked = now.Add(m.cluster.Beat()), map[session.Address]bool{}
	}
	if now.Sub(m.reach.began) < catchingUp {
		m.cluster.AuditDelays(now, func(peer session.Address) (isNew bool) {
			isNew, a.asked[peer] = !a.asked[peer], true
			return isNew
		})
	}
	if now >= a.nextAt {
		a.nextAt = now.Add(m.cluster.Beat())
		creditors := m.Creditors(now)
		m.cluster.AskAboutDelays(now, "", 0, func(peer session.Address) bool { return slices.Contains(creditors, peer) })
		m.cluster.AuditDelays(now, func(peer session.Address) bool { return !m.hears(now, peer) && !slices.Contains(creditors, peer) })
	}
}
