package control

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

// wobble is how far ahead of the bound a timestamp may be without disproving
// it. Real cameras stamp their frames no more evenly than this.
const wobble = 30 * time.Millisecond

// Timekeeper follows a camera's clock through Pongs, and starts afresh when
// the camera does. The zero Timekeeper is ready to use.
type Timekeeper struct {
	media.Clock
	// RTT is the smoothed time from Ping to Pong, or zero before the first.
	RTT time.Duration
}

// Hear learns from a Pong, and returns when its Ping was sent. It returns
// false if the Pong answers no recent Ping.
func (k *Timekeeper) Hear(arrived units.Instant, pong Pong) (asked units.Instant, ok bool) {
	if asked, ok = pong.Echo.Instant(arrived); !ok {
		return 0, false
	}
	if sample := min(arrived.Sub(asked), media.Deadline); k.RTT == 0 {
		k.RTT = sample
	} else {
		k.RTT += (sample - k.RTT) / 4
	}
	if pong.HasClock {
		k.Learn(asked, pong.Clock)
	}
	return asked, true
}

// Date returns the earliest that a frame stamped t can have been captured, or
// false if there is no telling. A frame from the future shows that the camera's
// clock has jumped, so the bound is forgotten until the next Pong. A jump
// backward needs no such care: it makes frames seem older, never younger.
func (k *Timekeeper) Date(now units.Instant, t media.Timestamp) (units.Instant, bool) {
	captured := k.Captured(now, t)
	if captured.Sub(now) > wobble {
		k.Clock = media.Clock{}
	}
	return min(captured, now), k.Known()
}

// Expiry returns when a frame stamped t, arriving now, will be too old to show.
func (k *Timekeeper) Expiry(now units.Instant, t media.Timestamp) units.Instant {
	if k.Known() {
		now = min(now, k.Captured(now, t))
	}
	return now.Add(media.Deadline)
}
