package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// A player is prompt once it has left no gap of promptGap between its reports for promptFor.
	promptGap, promptFor = overdue / 2, time.Second
	// Until then it may leave one of longestHoard, but for no more than hoardFor after its first report.
	longestHoard, hoardFor = 1500 * time.Millisecond, 15 * time.Second
)

// hoarding is a plain player's first seconds, in which it may hold its reports back.
//
// GStreamer sends them in bunches until it knows the stream's rate, and the less video it gets,
// the longer it holds them. To take that for a stalled link would turn half a second into six.
type hoarding struct {
	until units.Instant
	since units.Instant // the end of the last long gap
}

// reported takes a report that came so long after the last.
func (h *hoarding) reported(now units.Instant, gap time.Duration) {
	switch {
	case h.since == 0:
		h.since, h.until = now, now.Add(hoardFor)
	case gap >= promptGap:
		h.since = now
	case now.Sub(h.since) >= promptFor:
		h.until = 0
	}
}

// patience returns how long reports may be missing before the feed only knocks.
func (ln *link) patience(now units.Instant) time.Duration {
	if !ln.Steered && now < ln.hoarding.until {
		return longestHoard
	}
	return ln.silence.patience(now) + ln.withheld()
}
