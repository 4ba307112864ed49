package tcp

import (
	"slices"
	"time"
)

const (
	leastTimeout   = 200 * time.Millisecond
	longestTimeout = 2 * time.Minute
)

// Sender is the end that is written to.
type Sender struct {
	// UserTimeout, if set, breaks the connection when that long has passed since
	// the first of a run of retransmission timeouts, as TCP_USER_TIMEOUT does.
	UserTimeout time.Duration
	// Withheld says that what has yet to leave is with a process that is not running, and not with the kernel.
	Withheld bool

	queue  []queued // all that is not acknowledged in order, by number
	first  int64    // the number of the oldest
	sent   int      // how many of them have left once
	unsent int      // bytes
	window window
	recovery

	rtt, variation, leastRTT time.Duration
	progress                 time.Duration // when the timers last began
	timeouts                 int           // in a row
	stuck                    time.Duration // when the first of them was
	probed, mustProbe        bool
	broken                   bool
}

type queued struct {
	Segment
	arrived, lost bool
}

// NewSender returns the sender of a connection whose handshake took a round trip.
func NewSender(now, roundTrip time.Duration) *Sender {
	return &Sender{window: newWindow(now), rtt: roundTrip, variation: roundTrip / 2, leastRTT: roundTrip, recovery: recovery{suspect: Never}}
}

// Write queues data. There is no Nagle's algorithm, but what has to wait shares segments.
func (s *Sender) Write(data []byte, mark bool) {
	for s.unsent += len(data); len(data) > 0; {
		if last := len(s.queue) - 1; last < s.sent || len(s.queue[last].Data) == MSS {
			s.queue = append(s.queue, queued{Segment: Segment{Number: s.first + int64(len(s.queue))}})
		}
		last := &s.queue[len(s.queue)-1]
		part := min(len(data), MSS-len(last.Data))
		last.Data, last.Marked, data = append(last.Data, data[:part]...), last.Marked || mark, data[part:]
	}
}

// Unsent returns how many bytes have yet to leave for the first time.
func (s *Sender) Unsent() int { return s.unsent }

// Backlog returns how long they will take to, at a window each round trip.
func (s *Sender) Backlog() time.Duration {
	return s.rtt * time.Duration(s.unsent) / time.Duration(s.window.size*MSS)
}

// Ready reports whether a segment would leave at once, and behind no gap that has yet to be sent again.
func (s *Sender) Ready() bool {
	gap := slices.ContainsFunc(s.queue[:s.sent], func(q queued) bool { return q.arrived })
	repairing := slices.ContainsFunc(s.queue[:s.sent], func(q queued) bool { return q.Again && !q.arrived && !q.lost })
	return s.unsent == 0 && s.timeouts == 0 && s.inFlight() < s.window.size && (!gap || repairing)
}

// HoldsMarked reports whether something that was written with a mark is unacknowledged.
func (s *Sender) HoldsMarked() bool {
	return slices.ContainsFunc(s.queue, func(q queued) bool { return q.Marked })
}

// Broken reports whether UserTimeout has run out. Nothing more is sent.
func (s *Sender) Broken() bool { return s.broken }

// RoundTrip returns the smoothed round trip, and the retransmission timeout before any backing off.
func (s *Sender) RoundTrip() (rtt, timeout time.Duration) {
	return s.rtt, s.rtt + max(4*s.variation, leastTimeout)
}

// LeastRoundTrip returns the least that has been measured.
func (s *Sender) LeastRoundTrip() time.Duration { return s.leastRTT }

func (s *Sender) inFlight() (segments int) {
	for _, q := range s.queue[:s.sent] {
		if !q.arrived && !q.lost {
			segments++
		}
	}
	return segments
}

// Poll returns the next segment to send. Call it until it has none: after
// Write, after Acknowledge, and at Deadline.
func (s *Sender) Poll(now time.Duration) (Segment, bool) {
	if now >= s.Deadline() {
		s.expire(now)
	}
	next := slices.IndexFunc(s.queue[:s.sent], func(q queued) bool { return q.lost })
	if next < 0 {
		next = s.sent
	}
	end := len(s.queue)
	if s.Withheld {
		end = s.sent
	}
	if s.mustProbe && end > 0 {
		next = min(next, end-1) // something new, or else the newest again
	}
	inFlight := s.inFlight()
	if s.broken || next == end || inFlight >= s.window.size && !s.mustProbe {
		return Segment{}, false
	}
	q := &s.queue[next]
	if s.sent == 0 {
		s.progress = now
	}
	if q.Sent, q.Again, q.lost = now, next < s.sent, false; !q.Again {
		s.sent, s.unsent = s.sent+1, s.unsent-len(q.Data)
	}
	rtt, timeout := s.RoundTrip()
	s.window.transmitted(now, inFlight+1, rtt, timeout)
	s.mustProbe = false
	return q.Segment, true
}

// Acknowledge takes an acknowledgement.
func (s *Sender) Acknowledge(now time.Duration, a Ack) {
	acked := 0
	for i := range s.queue[:s.sent] {
		if q := &s.queue[i]; !q.arrived && a.covers(q.Number) {
			s.arrive(q, a)
			acked++
		}
	}
	if acked == 0 {
		return
	}
	s.measure(now - a.Echo)
	if passed := int(a.Next - s.first); passed > 0 {
		s.queue, s.first, s.sent = s.queue[passed:], a.Next, s.sent-passed
		s.progress, s.timeouts, s.probed = now, 0, false
	}
	s.adjust(now, acked)
}

// measure is RFC 6298 §2.3.
func (s *Sender) measure(sample time.Duration) {
	s.variation += ((sample - s.rtt).Abs() - s.variation) / 4
	s.rtt += (sample - s.rtt) / 8
	s.leastRTT, s.latestRTT = min(s.leastRTT, sample), sample
}

// Deadline returns when Poll must next be called.
func (s *Sender) Deadline() time.Duration {
	if s.sent == 0 || s.broken {
		return Never
	}
	return min(s.suspect, s.probeAt(), s.timeoutAt())
}

func (s *Sender) timeoutAt() time.Duration {
	_, timeout := s.RoundTrip()
	at := s.progress + min(timeout<<min(s.timeouts, 10), longestTimeout)
	if s.timeouts > 0 && s.UserTimeout > 0 {
		return min(at, s.stuck+s.UserTimeout)
	}
	return at
}

// probeAt is when to send a tail loss probe. Each new segment puts it off, up to the timeout.
func (s *Sender) probeAt() time.Duration {
	if s.probed || s.phase != open {
		return Never
	}
	wait := 2*s.rtt + 2*time.Millisecond
	if s.sent == 1 {
		wait += leastTimeout // its acknowledgement may be a delayed one
	}
	return min(max(s.queue[s.sent-1].Sent, s.progress)+wait, s.timeoutAt())
}

func (s *Sender) expire(now time.Duration) {
	switch {
	case now >= s.suspect:
		s.adjust(now, 0)
	case now >= s.probeAt():
		s.probed, s.mustProbe, s.progress = true, true, now
	case s.timeouts > 0 && s.UserTimeout > 0 && now >= s.stuck+s.UserTimeout:
		s.broken = true
	default:
		if s.timeouts == 0 {
			s.stuck = now
		}
		s.timeouts, s.progress = s.timeouts+1, now
		s.loseAll()
	}
}
