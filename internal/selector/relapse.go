package selector

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// relapseEvery is how long a relapse is held against a layer.
const relapseEvery = 10 * time.Second

// relapses counts the times that the feed restarted lower, because the picture broke
// on a layer that it had only just reached. It then goes back up by itself. If that
// keeps happening the picture flickers, whether the link is to blame or the relay.
type relapses struct {
	sent media.Layer // before any break
	at   units.Instant
}

// again reports whether chosen has just relapsed, and not for the first time.
func (r *relapses) again(now units.Instant, sending, chosen media.Layer) bool {
	if sending == media.NoLayer {
		return false
	}
	before, last := r.sent, r.at
	if r.sent = sending; sending >= min(before, chosen) {
		return false
	}
	r.at = now
	return last != 0 && now.Sub(last) < relapseEvery
}
