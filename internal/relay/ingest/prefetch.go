package ingest

import "github.com/steadycast/steadycast/internal/base/prefetch"

// PrefetchStreams fetches what the session points to, once it is in the cache itself.
func (s *Session) PrefetchStreams() {
	prefetch.Slice(s.streams)
	if s.arrivals.Prefetch(); s.steered != nil {
		prefetch.Of(s.steered)
	}
}

// PrefetchBuffers fetches what those point to in turn.
func (s *Session) PrefetchBuffers() {
	for i := range s.streams {
		s.streams[i].buffer.Prefetch()
	}
}
