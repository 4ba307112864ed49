package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// Frames that come sooner than ever by suspicious may have been captured while our clock stood still.
	suspicious = 30 * time.Millisecond
	// It takes seasoning to learn how soon they can come.
	seasoning = 3 * time.Second
	// The soonest is forgotten by one part in forgetting, for a camera whose clock is slow.
	forgetting = 2000
)

// forewarning finds signs of a pause of our own clock in a steered sender's video. Only a Pong
// can prove one, but that may be half a second off, and a viewer that joins meanwhile would be told too early a time.
type forewarning struct {
	began, at units.Instant
	stamp     media.Timestamp
	slower    time.Duration // the last packet was, than the soonest
	gained    time.Duration // by the soonest, since the last Pong
}

// sees takes a packet's timestamp, and reports whether a pause has become likely.
func (f *forewarning) sees(now units.Instant, stamp media.Timestamp) bool {
	since := now.Sub(f.at)
	if f.began == 0 || since > time.Hour {
		*f = forewarning{began: now, at: now, stamp: stamp}
		return false
	}
	slower := f.slower + since - since/forgetting - stamp.Sub(f.stamp)
	f.at, f.stamp, f.slower = now, stamp, max(slower, 0)
	if slower < 0 && now.Sub(f.began) > seasoning {
		f.gained -= slower
	}
	return f.gained > suspicious
}

// watchForPause has the camera's clock told to nobody, on a sign of a pause, until the sender has been asked again.
func (s *Session) watchForPause(now units.Instant, stamp media.Timestamp) {
	s.camera.Watched = now
	if t := s.steered; t.forewarning.sees(now, stamp) && s.camera.Doubted == 0 {
		s.camera.Doubted, t.askAt, t.wait = now, now.Add(time.Millisecond), 0
	}
}
