package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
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
	// confusedAt is when a steered viewer's camera got a clock that reads much like the last.
	confusedAt units.Instant
}

// follow keeps up with the camera, and reports whether its clock was replaced.
func (t *timeline) follow(now units.Instant, camera *media.Camera, grace time.Duration) (replaced bool) {
	if !camera.Clock.Known() {
		return false
	}
	if replaced = t.clock.Known() && t.id != camera.Timeline; replaced && !t.asIs {
		t.offset += t.clock.Latest(now) - camera.Clock.Latest(now)
	}
	if replaced && t.asIs && t.clock.Latest(now).Sub(camera.Clock.Latest(now)).Abs() < control.Alike+grace {
		t.confusedAt = now
	}
	t.id, t.clock = camera.Timeline, camera.Clock
	return replaced
}

// mistakable reports whether the viewer could take this timeline's frames for the last one's,
// since it has echoed no Pong that told of the change. Clocks start at random, so that is rare.
func (tr *track) mistakable() bool {
	return tr.timeline.confusedAt != 0 && tr.link.lease.echoed <= tr.timeline.confusedAt
}

// followTimeline starts the stream again if the camera has a new timeline.
func (tr *track) followTimeline(now units.Instant) {
	if tr.timeline.follow(now, tr.link.Camera, tr.link.Grace) {
		tr.stream, tr.repairs.Offset = tr.stream.anew(), tr.timeline.offset
	}
}
