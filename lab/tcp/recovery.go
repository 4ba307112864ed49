package tcp

import "time"

type phase uint8

const (
	open         phase = iota
	fastRecovery       // after a loss that later segments showed
	slowRecovery       // after a timeout
)

// recovery is how a Sender finds its losses, and gets over them.
type recovery struct {
	phase phase
	until int64 // it ends when all before this have arrived
	cause int64 // the segment that began it

	// RACK takes a segment for lost when one sent after it has arrived, and a little more time has passed.
	newest    Segment // the last sent of those that have arrived
	latestRTT time.Duration
	reorders  bool          // the path has been seen to
	suspect   time.Duration // when the next will have been missing for long enough
}

// arrive notes that an acknowledgement covers a segment.
func (s *Sender) arrive(q *queued, a Ack) {
	q.arrived, q.lost = true, false
	original := q.Again && a.Echo < q.Sent // it was not the retransmission that arrived
	s.reorders = s.reorders || (original || !q.Again) && q.Number < s.newest.Number && !s.newest.Again
	if !original && sentBefore(s.newest, q.Segment) {
		s.newest = q.Segment
	}
	if original && s.phase != open && q.Number == s.cause { // RFC 3522
		s.phase = open
		s.window.undo()
		for i := range s.queue {
			s.queue[i].lost = false
		}
	}
}

func sentBefore(a, b Segment) bool { return a.Sent < b.Sent || a.Sent == b.Sent && a.Number < b.Number }

// adjust looks for losses and moves the window, when so many more segments are known to have arrived.
func (s *Sender) adjust(now time.Duration, acked int) {
	if s.phase != open && s.first >= s.until {
		if s.phase == fastRecovery {
			s.window.size = s.window.threshold
		}
		s.phase = open
	}
	if s.markLosses(now) && s.phase == open {
		s.begin(fastRecovery)
	}
	if s.phase == fastRecovery {
		s.window.reduce(acked, s.inFlight())
	} else {
		s.window.grow(acked)
	}
}

// markLosses is RFC 8985 §6.2, and reports whether it found one.
func (s *Sender) markLosses(now time.Duration) (found bool) {
	const duplicateAcks = 3
	beyondGap := 0
	for _, q := range s.queue[:s.sent] {
		if q.arrived {
			beyondGap++
		}
	}
	patience := s.leastRTT / 4
	if !s.reorders && (s.phase != open || beyondGap >= duplicateAcks) {
		patience = 0
	}
	s.suspect = Never
	for i := range s.queue[:s.sent] {
		switch q := &s.queue[i]; {
		case q.arrived || q.lost || !sentBefore(q.Segment, s.newest):
		case now >= q.Sent+s.latestRTT+patience:
			q.lost, found = true, true
		default:
			s.suspect = min(s.suspect, q.Sent+s.latestRTT+patience)
		}
	}
	return found
}

func (s *Sender) begin(p phase) {
	if s.phase == open {
		s.window.halve()
		s.cause = s.first
	}
	s.phase, s.until = p, s.first+int64(s.sent)
}

// loseAll is a retransmission timeout.
func (s *Sender) loseAll() {
	s.begin(slowRecovery)
	s.window.size, s.suspect = 1, Never
	for i := range s.queue[:s.sent] {
		s.queue[i].lost = !s.queue[i].arrived
	}
	s.queue[0].lost = true
}
