package control

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// wobble is how far ahead of the bound a timestamp may be without disproving
// it. Real cameras stamp their frames no more evenly than this.
const wobble = 30 * time.Millisecond

// anotherClock is a lead over the bound that no relay which can send video has: the camera has been replaced.
// To wait for a frame from the future to show that would waste the frame, which is a keyframe.
const anotherClock = time.Second

// rounding is what stamps of whole milliseconds can add to a credit.
const rounding = 2 * time.Millisecond

// Timekeeper follows a camera's clock through Pongs, and starts afresh when
// the camera does. The zero Timekeeper is ready to use.
type Timekeeper struct {
	media.Clock
	// Grace is that of the frames which it must date.
	Grace time.Duration
	// Timeline and Basis are what the last Pong to tell the time said of that clock.
	Timeline uint32
	Basis    media.Basis
	// No frame of the timeline before, which was replaced at retiredAt, is stamped after retired.
	retired   media.Timestamp
	retiredAt units.Instant

	slewed media.Clock // see allowForSlew
	// RTT is the smoothed time from Ping to Pong, or zero before the first.
	RTT time.Duration
	// Raised is the sum of what the bound may have been too low by. A frame that it has dated is so much older.
	Raised    time.Duration
	lowerings lowerings
	// uncredited is the bound that assumes nothing of the way back. It is kept
	// only from the first Pong that credits some, since until then Clock is that.
	uncredited media.Clock
	// woke is when our own clock was last found to have stood still.
	woke units.Instant
	// Urgent says that every Pong so far has rested on a Ping from before then. Pings should say so.
	Urgent bool
}

// Hear learns from a Pong, and returns when its Ping was sent. It returns
// false if the Pong answers no recent Ping.
func (k *Timekeeper) Hear(arrived units.Instant, pong Pong) (asked units.Instant, ok bool) {
	if asked, ok = pong.Echo.Instant(arrived); !ok {
		return 0, false
	}
	if sample := min(arrived.Sub(asked), k.deadline()); k.RTT == 0 {
		k.RTT = sample
	} else if !pong.Deferred() {
		k.RTT += (sample - k.RTT) / 4
	}
	if !pong.HasClock || k.woke != 0 && asked.Add(cmp.Or(pong.Since, pong.Echo).since(pong.Echo)) <= k.woke {
		return asked, true
	}
	k.Urgent = false
	k.follow(arrived, pong)
	if k.Known() && pong.Clock.Sub(k.Latest(arrived)) > anotherClock {
		k.forget()
	}
	before := k.Clock
	if pong.WayBack > 0 && !k.uncredited.Known() {
		k.uncredited = k.Clock
		k.uncredited.Learn(asked, pong.Clock)
	} else if k.uncredited.Known() {
		k.uncredited.Learn(asked, pong.Clock)
	}
	// No credit is for over half of a round trip. One that is has lost its grounds.
	most := arrived.Sub(asked) / 2
	if k.WayBack(arrived) > most+rounding {
		k.Clock = k.uncredited
	}
	k.Learn(asked.Add(min(pong.WayBack, most)), pong.Clock)
	k.allowForSlew(asked.Add(min(pong.WayBack, most)), pong.Clock)
	k.noteLowering(arrived, before, pong.From)
	return asked, true
}

// noteLowering keeps a bound that has just been learnt from dating frames that were stamped before from.
func (k *Timekeeper) noteLowering(now units.Instant, before media.Clock, from media.Timestamp) {
	switch {
	case from == 0:
		k.lowerings = k.lowerings[:0]
	case before.Known():
		k.lowerings.add(k.Latest(now), from, before.Latest(now).Sub(k.Latest(now)), k.deadline())
	default: // they may be of any age
		k.lowerings.add(k.Latest(now), from, k.deadline(), k.deadline())
	}
}

func (k *Timekeeper) deadline() time.Duration { return media.Deadline + k.Grace }

// Slept says that our own clock has stood still for d, at some point before now, while the camera's ran on.
// The bound is raised by as much, and Pings that may be from before then prove nothing.
func (k *Timekeeper) Slept(now units.Instant, d time.Duration) {
	k.woke, k.Urgent = now, true
	if k.Raise(now, d); d >= media.Deadline { // it then has no time for any frame
		k.forget()
	}
}

// Widen has it date frames with so much grace. It has not kept what it would need for older frames than before, so it starts afresh.
func (k *Timekeeper) Widen(grace time.Duration) {
	if grace > k.Grace {
		k.Grace = grace
		k.forget()
	}
}

// forget drops the bound, until the next Pong.
func (k *Timekeeper) forget() { k.Clock, k.uncredited = media.Clock{}, media.Clock{} }

// WayBack returns how much younger frames seem for the credit that Pongs have given.
func (k *Timekeeper) WayBack(now units.Instant) time.Duration {
	if !k.uncredited.Known() {
		return 0
	}
	return max(0, k.uncredited.Latest(now).Sub(k.Latest(now)))
}

// Date returns the earliest that a frame stamped t can have been captured, or
// false if there is no telling. A frame from the future shows that the camera's
// clock has jumped, so the bound is forgotten until the next Pong. A jump
// backward needs no such care: it makes frames seem older, never younger.
func (k *Timekeeper) Date(now units.Instant, t media.Timestamp) (units.Instant, bool) {
	captured := k.Captured(now, t)
	if captured.Sub(now) > wobble {
		k.forget()
	}
	return min(captured, now).Add(-k.lowerings.since(t)), k.Known()
}

// Expiry returns when a frame stamped t, arriving now, will be too old to show.
func (k *Timekeeper) Expiry(now units.Instant, t media.Timestamp) units.Instant {
	if k.Known() {
		now = min(now, k.Captured(now, t))
	}
	return now.Add(media.Deadline)
}
