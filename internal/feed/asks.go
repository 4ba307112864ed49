package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const askEvery, askBurst = time.Second, 3

// asks rations one viewer's requests for keyframes. Everyone on a layer pays
// for each in picture quality, so one bad link must not ask without end.
type asks struct {
	paidUntil units.Instant
	asking    bool
}

// allow reports whether a viewer that is waiting for a keyframe may ask.
func (a *asks) allow(now units.Instant, waiting bool) bool {
	if !waiting {
		a.asking = false
	} else if !a.asking && a.paidUntil.Sub(now) < askBurst*askEvery {
		a.asking, a.paidUntil = true, max(a.paidUntil, now).Add(askEvery)
	}
	return a.asking
}
