package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Grace tells the sender how late a delayed viewer can use its video, and reports whether that is news. Call Advance if so.
func (s *Session) Grace(now units.Instant, grace time.Duration) bool {
	t, ms := s.steered, uint16(grace.Milliseconds())
	if ms == t.want.GraceMs {
		return false
	}
	t.want.Serial++
	t.want.GraceMs, t.askAt, t.wait = ms, now, 0
	s.fitPatience()
	return true
}

// fitPatience has holes waited for longer while the sender says that its video is too late for live viewers, who would else wait with it.
func (s *Session) fitPatience() {
	var grace time.Duration
	if t := s.steered; t.ladder.Late {
		grace = time.Duration(t.want.GraceMs) * time.Millisecond
	}
	for i := range s.streams {
		s.streams[i].buffer.Grace = grace
	}
}
