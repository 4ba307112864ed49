package wall

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const leastRestraint, mostRestraint = 15 * time.Second, time.Minute

// restraint keeps the large picture from climbing into room that only a pause has made. Its relay cannot tell
// that from spare room, and the small pictures would stay paused on a link that has room for every base layer.
type restraint struct {
	highest media.Layer
	until   units.Instant
	lasts   time.Duration
}

// crowdedAt takes the large picture's layer as the link became crowded. If that was a climb's doing, it goes back a layer.
func (r *restraint) crowdedAt(now units.Instant, layer media.Layer, climbed bool) {
	r.highest = max(layer, media.Base)
	if climbed {
		r.lasts = min(max(2*r.lasts, leastRestraint), mostRestraint)
		r.highest, r.until = max(layer-1, media.Base), now.Add(r.lasts)
	}
}

// prolong keeps it up while small pictures are on their way back.
func (r *restraint) prolong(now units.Instant) { r.until = max(r.until, now.Add(2*resumeEvery)) }
