package hls

import "time"

const (
	// While it is not known when segments are listed, a playlist is asked for so many times in a segment's length, but never more often than shortestPoll.
	pollsPerSegment, shortestPoll = 20, 100 * time.Millisecond
	// firstCreep is how much sooner it is asked for after a segment was there at the first try. That doubles while they are.
	firstCreep = time.Millisecond
)

// schedule says when to ask for a playlist. A client that asks once in each segment's length, as §6.3.4 has it, lets
// each segment wait for up to that long. This one learns when segments are listed, and asks just after. It does no I/O.
type schedule struct {
	due      time.Time
	lacked   time.Time     // when it last asked, and the next segment was not there
	missed   time.Time     // when it first asked too soon for that one, if it has
	doubting bool          // it asked too soon for the last one, which may only have been late
	seeking  time.Time     // since when it has not known when they are listed, or zero
	pause    time.Duration // after a miss
	creep    time.Duration
}

func step(target time.Duration) time.Duration { return max(shortestPoll, target/pollsPerSegment) }

// seek takes a playlist whose newest segment may have been there for any time.
func (s *schedule) seek(asked time.Time, target time.Duration) {
	*s = schedule{seeking: asked, lacked: asked, due: asked.Add(step(target)), pause: step(target)}
}

// unchanged takes a request that brought no new segment, or that failed if not answered.
func (s *schedule) unchanged(asked time.Time, target time.Duration, answered bool) {
	if answered {
		s.lacked = asked
	}
	if s.missed.IsZero() {
		s.missed = asked
	}
	s.due = asked.Add(s.pause)
	if s.seeking.IsZero() || asked.Sub(s.seeking) > target*3/2 {
		s.pause = min(2*s.pause, max(step(target), target/2))
	}
}

// grown takes a request that brought a new segment of some length. It returns a time before which that was not listed.
func (s *schedule) grown(asked time.Time, length, target time.Duration) (unlisted time.Time) {
	length, unlisted = max(length, step(target)), s.lacked
	next := schedule{lacked: asked, due: asked.Add(length), pause: shortestPoll}
	switch {
	case s.missed.IsZero():
		next.creep = min(max(2*s.creep, firstCreep), length/2)
		next.due = next.due.Add(-next.creep)
	case asked.Sub(s.missed) > 2*target: // after a stall
		next.seek(asked, target)
	case s.seeking.IsZero() && !s.doubting:
		next.due, next.doubting = s.missed.Add(length), true
	}
	*s = next
	return unlisted
}
