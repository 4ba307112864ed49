package backlog

import "time"

const (
	// A stretch is long enough for a gain that is little more than a fast clock's to show through
	// jitter. A busy link's luck hardly ever sets a new low in so many of them in a row.
	stretch, stretchesKept = 5 * time.Second, 5
	// gush is a stretch's gain that pace needs no help to see. It also sees its end sooner.
	gush = 150 * time.Millisecond
)

// seep finds a backlog that drains so gently that any one second of it keeps pace, within its jitter.
type seep struct {
	draining    bool
	began, gain time.Duration // this stretch, and how far it has lowered the baseline

	beyond        [stretchesKept]time.Duration // what the last ones gained over a fast clock, the newest first
	gaining, idle int                          // how many in a row gained, or did not
}

func (s *seep) observe(now, gain time.Duration) {
	if s.gain += gain; now-s.began < stretch {
		return
	}
	allowed := -fastest.over(now - s.began)
	copy(s.beyond[1:], s.beyond[:])
	s.beyond[0] = s.gain - allowed
	if s.gain < allowed/2 || s.gain > gush {
		s.gaining, s.idle = 0, s.idle+1
	} else {
		s.gaining, s.idle = s.gaining+1, 0
	}
	var total time.Duration
	for _, beyond := range s.beyond {
		total += beyond
	}
	// The first of a row is left out: it may have gained only on a first picture that was unlucky.
	s.draining = s.gaining > stretchesKept && total > drain || s.draining && s.idle < 2 && total > 0
	s.began, s.gain = now, 0
}
