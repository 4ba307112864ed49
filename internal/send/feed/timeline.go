package feed

import (
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// timeline keeps a plain player's timestamps running on when the camera's encoder
// restarts with a new clock. Until that happens the offset is zero.
type timeline struct {
	id     uint32
	clock  media.Clock
	offset media.Timestamp
	// asIs is for a steered viewer, which must learn the new clock afresh: its bound
	// on the old one has drifted apart from ours, and its next relay has no offset.
	asIs bool
}

// follow keeps up with the camera, and reports whether its clock was replaced.
func (t *timeline) follow(now units.Instant, camera *media.Camera) (replaced bool) {
	if !camera.Clock.Known() {
		return false
	}
	if replaced = t.clock.Known() && t.id != camera.Timeline; replaced && !t.asIs {
		t.offset += t.clock.Latest(now) - camera.Clock.Latest(now)
	}
	t.id, t.clock = camera.Timeline, camera.Clock
	return replaced
}
