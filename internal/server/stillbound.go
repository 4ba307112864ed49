package server

import (
	"context"
	"net/http"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/still"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/internal/relay"
)

// A newer frame is awaited for so long, and asked for so often, since each try may have the camera make a still.
const newerPatience, newerEvery = stillPatience / 2, time.Second

// stillBound says which frames of a camera's last minute a token may have stills of:
// those that its holder could have watched live, and those that it opens as recordings.
type stillBound struct {
	pass     token.Pass
	camera   string
	liveFrom time.Time
}

// boundStills takes the time since which the holder is known to have been let in, which may be now.
func boundStills(pass token.Pass, camera string, admitted time.Time) stillBound {
	if pass.Issued.Unix() > 0 && pass.Issued.Before(admitted) {
		admitted = pass.Issued
	}
	return stillBound{pass, camera, admitted.Add(-media.Deadline)} // so old a frame is still shown
}

// shownTo widens a bound to the first frame that a session has been sent, which in a delayed picture may be from before its token.
func (s *stills) shownTo(ctx context.Context, id session.ID, b stillBound) stillBound {
	const clocksWander = 50 * time.Millisecond
	age, _ := ask(ctx, s.Server, func(r *relay.Relay, now units.Instant) time.Duration { return r.FirstFrameAge(now, id, b.camera) })
	if first := time.Now().Add(-age - clocksWander); first.Before(b.liveFrom) {
		b.liveFrom = first
	}
	return b
}

// fetch passes on a still that is within bounds. A camera's newest may be older than a new token, as a keyframe or
// a slow camera's frame often is. Whoever may watch will soon be shown a later one, so that is awaited.
func (b stillBound) fetch(ctx context.Context, q stillQuery, fetch func() (stillBody, *problem)) (stillBody, *problem) {
	for end := time.Now().Add(newerPatience); ; time.Sleep(newerEvery) {
		body, no := fetch()
		if no != nil || b.allows(body.Description) {
			return body, no
		}
		body.close()
		if q.Run != 0 || ctx.Err() != nil || time.Now().After(end) {
			return stillBody{}, b.refusal()
		}
	}
}

func (b stillBound) allows(d still.Description) bool {
	filmed := time.Now().Add(-time.Duration(d.AgeMs) * time.Millisecond)
	if d.AgeMs == 0 { // the camera's relay is yet to be upgraded, so there is only the camera's clock
		filmed = d.Time
	}
	span, err := b.pass.OpensOf(b.camera)
	return !filmed.Before(b.liveFrom) || err == nil && span.Has(filmed)
}

func (b stillBound) refusal() *problem {
	if b.pass.Edge != "" { // to an edge, a 403 means that its token is no good at all
		return refuse(http.StatusGone, `that frame is from before the edge's own token was made, or that token has no "iat"`)
	}
	return refuse(http.StatusForbidden, "that frame is from before this token was made, or the token does not say when that was; for such a frame, ask for one made with --recordings")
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
