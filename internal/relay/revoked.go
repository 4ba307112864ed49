package relay

import (
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A viewer that is revoked on one side of a cut fails over to the other, which cannot have heard, and pleads for its camera.
// So a plea says whom it is for, and the camera's relay does not heed one that is only for tokens which it knows to be revoked.

// mostPleadedFor is how many tokens a plea can name.
const mostPleadedFor = 16

// pleadsFor returns control.Plea.For.
func (c *camera) pleadsFor(now units.Instant) (marks []string) {
	if now < c.calledUntil || c.pulled(now) {
		return nil
	}
	var tokens []*holder
	for _, w := range c.watchers {
		if !slices.Contains(tokens, w.holder) {
			tokens = append(tokens, w.holder)
		}
		if w.holder == nil || len(tokens) > mostPleadedFor {
			return nil
		}
	}
	for _, h := range tokens {
		marks = append(marks, h.Mark)
	}
	return marks
}

func (c *camera) isOnlyForRevoked(plea control.Plea) bool {
	revoked := c.r.config.Revoked
	return revoked != nil && len(plea.For) > 0 && !slices.ContainsFunc(plea.For, func(mark string) bool { return !revoked(mark) })
}
