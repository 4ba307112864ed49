package server

import (
	"context"
	"net/http"
	"strconv"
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
	door     *door
	pass     token.Pass
	camera   string
	liveFrom time.Time
}

// boundStills takes the time since which the holder is known to have been let in, which may be now.
func (s *stills) boundStills(pass token.Pass, camera string, admitted time.Time) stillBound {
	made := pass.Issued
	if pass.Person != nil { // who may have signed in long before they were given this camera
		made = pass.Person.Renewed
	} else if pass.Link != nil {
		made = pass.Link.LiveFrom
	}
	if made.Unix() > 0 && made.Before(admitted) {
		admitted = made
	}
	return stillBound{s.door, pass, camera, admitted.Add(-media.Deadline)} // so old a frame is still shown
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
		if err := b.door.lapsed(b.pass, time.Now()); err != nil { // the answer may have taken long, and even a refusal tells of the camera
			if no == nil {
				body.close()
			}
			return stillBody{}, refuse(statusOf(err), "%v", err)
		}
		if no != nil {
			return body, no
		}
		if t := body.Telemetry; t != nil && !b.allows(body.filmed.Add(-time.Duration(t.AgeMs)*time.Millisecond)) {
			body.Telemetry = nil // it may be of an earlier flight
		}
		if b.allows(body.filmed) {
			return body, nil
		}
		body.close()
		if q.Run != 0 || ctx.Err() != nil || time.Now().After(end) {
			return stillBody{}, b.refusal()
		}
	}
}

func (b stillBound) allows(t time.Time) bool {
	span, err := b.pass.OpensOf(b.camera)
	return !t.Before(b.liveFrom) || err == nil && span.Has(t)
}

func (b stillBound) refusal() *problem {
	if b.pass.Edge != "" { // to an edge, a 403 means that its token is no good at all
		return refuse(http.StatusGone, `that frame is from before the edge's own token was made, or that token has no "iat"`)
	}
	return refuse(http.StatusForbidden, "that frame is from before this token was made, or the token does not say when that was; for such a frame, ask for one made with --recordings")
}

// date gives a still the age of its frame by this relay's clock, since a camera's may be wrong.
func (s *stills) date(ctx context.Context, camera string, body stillBody) (stillBody, *problem) {
	asked := time.Now()
	age, err := ask(ctx, s.Server, func(r *relay.Relay, now units.Instant) time.Duration { return r.FrameAge(now, camera, body.Frame) })
	if err != nil || age == 0 {
		return stillBody{}, cameraUnreached
	}
	body.AgeMs, body.filmed = max(1, age.Milliseconds()), asked.Add(-age)
	return body, nil
}

// askedAgeHeader tells another relay how old a still's frame was when its question came, in milliseconds.
// That relay counts it back from when it asked, so no delay of either way makes the frame younger.
const askedAgeHeader = "Steadycast-Age-When-Asked"

// filmedAt returns the earliest that the frame of another relay's answer can be of.
func filmedAt(asked time.Time, header http.Header, d still.Description) time.Time {
	ms, err := strconv.ParseInt(header.Get(askedAgeHeader), 10, 64)
	if err != nil { // its age at the answer is greater
		ms = d.AgeMs
	}
	return asked.Add(-time.Duration(ms) * time.Millisecond)
}
