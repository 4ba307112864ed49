package relay

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A viewer that is revoked on one side of a cut fails over to the other, which cannot have heard, and pleads for its camera.
// So a plea says whom it is for, and the camera's relay does not heed one that is only for those whom it has put out.

// A plea names at most mostPleadedFor tokens, and a camera remembers the last mostRevoked.
const mostPleadedFor, mostRevoked = 16, 256

// tokenMark stands for a token in a camera's pleas, which its publisher can read.
func (c *camera) tokenMark(h *holder) string {
	return fmt.Sprintf("%.6x", sha256.Sum256([]byte(c.name+" "+h.ID)))
}

// Revoked says that a session is about to be closed, since its token has been revoked.
func (r *Relay) Revoked(id session.ID) {
	if w, ok := r.parties[id].(*watcher); ok && w.holder != nil {
		c, mark := w.camera, w.camera.tokenMark(w.holder)
		if !slices.Contains(c.revoked, mark) {
			c.revoked = append(c.revoked[max(0, len(c.revoked)-mostRevoked+1):], mark)
		}
	}
}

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
		marks = append(marks, c.tokenMark(h))
	}
	return marks
}

func (c *camera) isOnlyForRevoked(plea control.Plea) bool {
	return len(plea.For) > 0 && !slices.ContainsFunc(plea.For, func(mark string) bool { return !slices.Contains(c.revoked, mark) })
}
