package media

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Timestamp is an RTP timestamp: the camera's clock at capture, in ticks of
// 90 kHz. All layers share it and no hop changes it, so it names a frame
// everywhere. It wraps every 13 hours.
type Timestamp uint32

// Sub returns the time from u to t, which must be under 6 hours apart.
func (t Timestamp) Sub(u Timestamp) time.Duration {
	return time.Duration(int32(t-u)) * 100_000 / 9
}

// Add returns the Timestamp d after t, rounded toward t.
func (t Timestamp) Add(d time.Duration) Timestamp { return t + Timestamp(d*9/100_000) }

// AtMost returns the most that a clock which reads t can read once another has moved by d, which may be backward.
func (t Timestamp) AtMost(d time.Duration) Timestamp {
	clock := Clock{reading: t}
	return clock.Slewed(units.Instant(d))
}

const (
	// driftPPM is how far a clock may differ in speed from the truth. Quartz is within
	// 100 ppm, and NTP may slew a clock by 500. Two that are slewed apart differ by slewedPPM.
	driftPPM, slewedPPM = 600, 2 * driftPPM
	// A bound that gains only driftPPM is left alone until that may have cost it slewSlack,
	// which takes five seconds. A viewer gives frames up that much before their deadline anyway.
	slewSlack = 3 * time.Millisecond
)

// Clock is an upper bound on what a camera's clock reads now, from which
// follows an upper bound on any frame's age.
//
// A hop asks the one before it for the time. Whatever the answer, the camera's
// clock read no more than that when the question left. This holds on any path,
// however lopsided its delays, and the cost is that frames seem older by the
// time that the question took.
type Clock struct {
	at      units.Instant
	reading Timestamp
}

// Known reports whether any bound has been learnt.
func (c *Clock) Known() bool { return c.at != 0 }

// Learn records that the camera's clock read no more than reading at asked.
func (c *Clock) Learn(asked units.Instant, reading Timestamp) { c.learn(asked, reading, driftPPM) }

// LearnSlewed is Learn for a bound that is read by Slewed.
func (c *Clock) LearnSlewed(asked units.Instant, reading Timestamp) {
	c.learn(asked, reading, slewedPPM)
}

func (c *Clock) learn(asked units.Instant, reading Timestamp, ppm time.Duration) {
	const tooOldToCompare = time.Hour
	if !c.Known() || asked.Sub(c.at) > tooOldToCompare || reading.Sub(c.gaining(asked, ppm)) < 0 {
		c.at, c.reading = asked, reading
	}
}

// Latest returns the most that the camera's clock can read at now.
func (c *Clock) Latest(now units.Instant) Timestamp { return c.gaining(now, driftPPM) }

// Slewed is Latest if both clocks are being slewed, in opposite directions.
func (c *Clock) Slewed(now units.Instant) Timestamp { return c.gaining(now, slewedPPM) }

// Wary is Latest for a bound that may have gone long without renewal.
func (c *Clock) Wary(now units.Instant) Timestamp {
	latest, slewed := c.Latest(now), c.Slewed(now).Add(-slewSlack)
	if slewed.Sub(latest) > 0 {
		return slewed
	}
	return latest
}

func (c *Clock) gaining(now units.Instant, ppm time.Duration) Timestamp {
	since := now.Sub(c.at)
	const rounding = 1
	return c.reading.Add(since+since.Abs()*ppm/1e6) + rounding
}

// Captured returns the earliest that a frame stamped t can have been captured.
func (c *Clock) Captured(now units.Instant, t Timestamp) units.Instant {
	return now.Add(-c.Latest(now).Sub(t))
}
