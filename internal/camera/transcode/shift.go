package transcode

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/pass"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// mostAwaited is more pictures than go by while an encoder holds one.
const mostAwaited = 256

// shift is one transcoder's time with a crew. It implements Reports, and is under the crew's lock.
type shift struct {
	crew   *Crew
	helper Transcoder // nil at home
	job    *Job
	stop   context.CancelFunc
	began  time.Time

	standby   bool
	overdraws atomic.Bool // it may take cores at home that are beyond the plan
	why       Reason      // it is to take over
	warmAt    time.Time   // from when its frames may

	before [media.MaxLayers]uint32        // viewers' requests for keyframes, when it began
	asked  [media.MaxLayers]atomic.Uint32 // the crew's own

	status   Status
	pace     pace
	behind   time.Duration
	damaged  bool                       // its last picture may be
	awaited  []awaitedPicture           // the last that were whole and dated
	last     source.Unit                // of the very last
	reached  [media.MaxLayers]time.Time // the date of its last frame on each layer
	askedAt  [media.MaxLayers]time.Time
	returned bool // its transcoder has, with that failure
	failure  error
	ended    bool
}

// awaitedPicture is what the frames that are made of one are given.
type awaitedPicture struct {
	numbered
	telemetry client.Telemetry
}

func (s *shift) keyframes(layer int) uint32 {
	return s.crew.Keyframes(layer) - s.before[layer] + s.asked[layer].Load()
}

// askForKeyframe gives the last request time to be answered.
func (s *shift) askForKeyframe(now time.Time, layer int) {
	const answeredWithin = 250 * time.Millisecond
	if now.Sub(s.askedAt[layer]) > answeredWithin {
		s.askedAt[layer] = now
		s.asked[layer].Add(1)
	}
}

// Status implements Reports.
func (s *shift) Status(status Status) {
	c := s.crew
	c.mu.Lock()
	defer c.mu.Unlock()
	s.status = status
	if status.Granted != 0 && !s.ended {
		c.denied = false
	}
}

// Picture implements Reports.
func (s *shift) Picture(p Picture) {
	c, u := s.crew, p.Unit
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.ended {
		return
	}
	s.pace.picture(time.Now(), u.Nth, p.Live && s.status.Granted != 0)
	s.behind, s.damaged, s.last, c.size = p.Behind, p.Damaged, u, p.Size
	if s.helper == nil {
		c.strained.Store(p.Strained)
	}
	if s == c.lead {
		c.stats.Skipped += p.Unmade
	}
	shown := p.Picture
	shown.ID.Connection, shown.Captured = c.Observers.Connection, time.Time{}
	if p.Dated && !u.Dated.IsZero() {
		u.Telemetry.Date(u.PTS, u.Dated)
		shown.Captured, shown.Telemetry = u.Dated, u.Telemetry.At(u.PTS, u.Arrived)
	}
	if !shown.Captured.IsZero() && !p.Damaged && !u.Late {
		s.awaited = append(s.awaited[max(0, len(s.awaited)-mostAwaited):], awaitedPicture{numbered{u.Dated, u.Nth}, shown.Telemetry})
	}
	seen := &c.observed[u.Nth%mostAwaited]
	onlyJoining := s != c.lead && p.Damaged && !p.Malformed
	if onlyJoining || u.Nth > 0 && *seen == u.Nth {
		return
	}
	*seen = u.Nth
	for _, each := range c.Observers.All {
		each.Picture(shown)
	}
}

// Frame implements Reports.
func (s *shift) Frame(f Frame) {
	c, now := s.crew, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.ended {
		return
	}
	s.pace.frame(now)
	if frame, known := s.dated(f); known {
		c.splice(now, s, frame)
	} else if l := &c.layers[f.Layer]; l.maker == s { // its next frames are built on this one
		l.maker = nil
	}
}

// dated returns a frame as it is sent, if its picture was whole and its unit was in time.
func (s *shift) dated(f Frame) (_ client.Frame, known bool) {
	for _, p := range slices.Backward(s.awaited) {
		if p.nth != f.Nth {
			continue
		}
		if len(f.Data) == 0 && s.last.Nth == f.Nth && s.last.Passable {
			f.Data = pass.Frame(s.last.Unit)
		}
		return client.Frame{Layer: f.Layer, Codec: f.Codec, Keyframe: f.Keyframe, Data: f.Data, Captured: p.dated, Telemetry: p.telemetry}, len(f.Data) > 0
	}
	return client.Frame{}, false
}
