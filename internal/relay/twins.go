package relay

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Only the Bus tells that a remembered encoder still sends. Without it, a twin is taken for
// that one. So its relay is asked over a pull, and if the two are sending at once, that is undone.

// verifyFor lets a pull that fails be dialled again.
const verifyFor = 5 * time.Second

// namesake is the session that a stock source was taken to follow on from, while that is not known to be over.
type namesake struct {
	run            control.Run
	relay          session.Address
	since, askedAt units.Instant
}

// verify asks after the namesakes of the camera's sources.
func (c *camera) verify(now units.Instant) {
	for _, s := range c.sources {
		if n := &s.namesake; n.run != 0 && now.Sub(n.since) < verifyFor && now.Sub(n.askedAt) >= oftenestInquiry && c.r.cluster.Knows(n.relay) {
			n.askedAt, c.inquiredAt, c.unsettledAt = now, now, now
			c.connect(now, n.relay)
		}
	}
}

// hearByPull is hearOf for word that cannot have waited long.
func (c *camera) hearByPull(now, arrived units.Instant, relay session.Address, word control.Contender) {
	for _, s := range c.sources {
		if n := s.namesake; n.run != 0 && n.run == word.Run {
			if before(arrived, word.SilentMs).Sub(n.since) <= overlap {
				return // or it could yield to its own old session
			}
			s.provesNew(now)
		}
	}
	c.hearOf(now, arrived, relay, word)
}

// provesNew takes back the place of the encoder that a source was taken for.
func (s *source) provesNew(now units.Instant) {
	s.began, s.yieldsTo, s.displaced = s.offeredAt, 0, false
	s.renumber(now)
	s.first, s.twin, s.namesake, s.toldAt, s.guessedFrom = s.run, s.first, namesake{}, 0, 0
}

// secondGuess takes late word of an encoder. If that had left by itself, a source that only looks like it has been started since.
func (c *camera) secondGuess(now units.Instant, e observation) {
	for _, s := range c.sources {
		if e.encoder.Left && e.encoder.First == s.first && s.guessedFrom != 0 && e.at > s.guessedFrom && e.at < s.offeredAt {
			s.provesNew(now)
		}
	}
}
