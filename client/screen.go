package client

import (
	"sync"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// screen makes one stream of the frames of an edge's Viewer and the cluster's. It never goes back in time, and changes only at a keyframe.
type screen struct {
	mu       sync.Mutex // held while a frame is judged and shown
	invited  bool       // the cluster may show frames; the edge's next ends that, unless it is aside
	returned bool       // it has just been ended so
	aside    bool       // the edge's Viewer has no relay, so its frames are delayed ones that it still held

	shownBy   *claim
	shownAt   units.Instant
	run       uint32
	timestamp media.Timestamp
}

// claim is one Viewer's way to a screen.
type claim struct {
	*screen
	ofCluster bool
}

func (s *screen) inviteCluster() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.invited, s.returned = true, false
}

func (s *screen) setEdgeAside(aside bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.aside = aside
}

// edgeHasReturned reports, once, that the edge has had a frame since the cluster was invited.
func (s *screen) edgeHasReturned() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	returned := s.returned
	s.returned = false
	return returned
}

// offer calls show if the frame may come next, and reports whether it was shown.
func (c *claim) offer(clock func() units.Instant, frame media.Frame, show func() bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.admits(clock(), frame) || !show() {
		return false
	}
	c.shownBy, c.shownAt, c.run, c.timestamp = c, clock(), frame.Origin.Run, frame.Timestamp
	return true
}

func (c *claim) admits(now units.Instant, frame media.Frame) bool {
	if c.invited && !c.ofCluster && !c.aside {
		c.invited, c.returned = false, true // the cluster's frames come sooner, so the edge's would never be later
	}
	if c.ofCluster && !c.invited {
		return false
	}
	if c.shownBy == c || c.shownBy == nil {
		return true
	}
	later := frame.Origin.Run == c.run && frame.Timestamp.Sub(c.timestamp) > 0
	capturedSince := now.Sub(c.shownAt) > media.Deadline+frame.Grace // or it would not be fresh
	return frame.Keyframe && (later || capturedSince)
}
