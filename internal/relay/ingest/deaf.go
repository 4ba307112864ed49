package ingest

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
)

// A publisher that hears no reports holds its video back, and sends padding in its place. So does one whose
// camera rests or is waking. Only the first leaves Pings unanswered.

const (
	// deafAfter is when a publisher that has only sent padding is taken to hear nothing.
	deafAfter = 1500 * time.Millisecond
	// From doubtAfter it is pinged so often that no chance loss can pass for that.
	doubtAfter = pingEvery + 200*time.Millisecond
)

// Deaf reports whether a steered sender has long neither sent video nor answered a Ping.
func (s *Session) Deaf(now units.Instant) bool { return s.unresponsive(now) >= deafAfter }

func (s *Session) unresponsive(now units.Instant) time.Duration {
	if s.steered == nil || s.steered.paddingSince == 0 {
		return 0
	}
	return now.Sub(s.steered.paddingSince) - s.trips.Value()
}

// notePadding takes any RTP packet, before it is known to be video.
func (s *Session) notePadding(now units.Instant) {
	t := s.steered
	if t == nil || t.epoch == control.Standby {
		return
	}
	if t.paddingSince == 0 || now.Sub(t.paddedAt) > doubtAfter { // an outage of both ways is no deafness
		t.paddingSince = now
	} else if d := s.unresponsive(now); d >= doubtAfter-s.trips.Value() && d < deafAfter {
		t.askAt = min(t.askAt, now.Add(soonest))
	}
	t.paddedAt = now
}
