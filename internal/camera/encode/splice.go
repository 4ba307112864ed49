package encode

import (
	"sync"
	"time"

	"github.com/steadycast/steadycast/client"
)

// splicer keeps one layer decodable while its frames come from one maker after another: an encoder, its successor, or the source itself.
type splicer struct {
	mu    sync.Mutex
	maker any
	last  time.Time // when its last frame was captured
}

// Splice writes a frame, and reports whether it has. Another maker takes over only with a keyframe that is later than the last frame.
func (c *Encoders) Splice(maker any, f client.Frame, write func(client.Frame)) bool {
	s := &c.splicers[f.Layer]
	s.mu.Lock()
	defer s.mu.Unlock()
	if later := f.Captured.After(s.last); maker != s.maker && !(later && f.Keyframe) {
		if later {
			c.keyframeWanted[f.Layer].Store(true)
		}
		return false
	}
	s.maker, s.last = maker, f.Captured
	c.made(f)
	write(f)
	return true
}

// forget follows a maker's end. The next may have another source, whose dates need not follow.
func (s *splicer) forget(maker any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.maker == maker {
		s.maker, s.last = nil, time.Time{}
	}
}
