package age

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// longestPatience bounds the wait between hang-ups, and so the time that a
// source is thought late after the cause has gone.
const longestPatience = time.Minute

// Recovery decides when to hang up on a late source. A new connection drops
// what was queued in the old one and measures the round trip again. It proves
// nothing by itself: its pictures are dated like any others.
type Recovery struct {
	// Patience is how long a source has to catch up by itself. It doubles with
	// each hang-up that does not help.
	Patience time.Duration

	waited time.Duration // before the last hang-up, unless the source has since been live for long
	late   bool
	since  time.Time     // it has been late, or live
	was    time.Duration // its delay then
}

// Reconnect gives a new connection its full time.
func (r *Recovery) Reconnect() { r.since = time.Time{} }

// HangUp takes the delay as it is now, and how old the last picture was once
// encoded, which is what the sender goes by. It reports whether to start again.
func (r *Recovery) HangUp(now time.Time, delay media.SourceDelay, encoded time.Duration) bool {
	delay.Decoding += max(0, encoded-delay.Total()) // no new connection shortens that either
	settings := media.SourceDelay{Latency: delay.Latency, Reordering: delay.Reordering, Declared: delay.Declared, Decoding: delay.Decoding}
	curable := delay.Late() && !settings.Late()
	if curable != r.late || r.since.IsZero() {
		r.late, r.since, r.was = curable, now, delay.Total()
	}
	r.was = max(r.was, delay.Total())
	wait := min(max(r.Patience, 2*r.waited), longestPatience)
	switch {
	case now.Sub(r.since) < wait:
	case !r.late:
		r.waited = 0
	case delay.Total() < r.was/2: // at this rate it is live within another wait
		r.since, r.was = now, delay.Total()
	default:
		r.waited, r.since = wait, time.Time{}
		return true
	}
	return false
}
