package server

import (
	"context"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
)

// stillBound says which frames of a camera's last minute a token may have stills of:
// those that its holder could have watched live, and those that it opens as recordings.
type stillBound struct {
	pass     token.Pass
	liveFrom time.Time
}

// boundStills takes the time since which the holder is known to have been let in, which may be now.
func (s *stills) boundStills(pass token.Pass, admitted time.Time) stillBound {
	if pass.Issued.Unix() > 0 && pass.Issued.Before(admitted) {
		admitted = pass.Issued
	}
	return stillBound{pass, admitted.Add(-max(media.Deadline, s.config.MaxDelay))} // so old a frame is still shown
}

// check passes on what a fetch returned, unless that is of a frame which is out of bounds.
func (b stillBound) check(body stillBody, no *problem) (stillBody, *problem) {
	if no != nil {
		return body, no
	}
	filmed := time.Now().Add(-time.Duration(body.AgeMs) * time.Millisecond)
	if body.AgeMs == 0 { // the camera's relay is yet to be upgraded, so there is only the camera's clock
		filmed = body.Time
	}
	if span, err := b.pass.Opens(); !filmed.Before(b.liveFrom) || err == nil && span.Has(filmed) {
		return body, nil
	}
	body.close()
	if b.pass.Edge != "" { // to an edge, a 403 means that its token is no good at all
		return stillBody{}, refuse(http.StatusGone, `that frame is from before the edge's own token was made, or that token has no "iat"`)
	}
	return stillBody{}, refuse(http.StatusForbidden, "that frame is from before this token was made, or the token does not say when that was; for such a frame, ask for one made with --recordings")
}

// date gives a still the age of its frame by this relay's clock, since a camera's may be wrong.
func (s *stills) date(ctx context.Context, camera string, d *still.Description) *problem {
	age, err := ask(ctx, s.Server, func(r *relay.Relay, now units.Instant) time.Duration { return r.FrameAge(now, camera, d.Frame) })
	if err != nil || age == 0 {
		return cameraUnreached
	}
	d.AgeMs = max(1, age.Milliseconds())
	return nil
}
