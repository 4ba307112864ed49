package camera

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// grace returns how far past the deadline a picture is still of use, to the viewers of a delayed picture.
func (c *Config) grace() time.Duration {
	if c.Deadline == nil {
		return 0
	}
	return c.Deadline() - media.Deadline
}

// tooOld reports whether a picture that sets out at that age can reach no viewer in time.
func (c *Config) tooOld(age time.Duration) bool {
	return media.PastLive(age) && media.PastLive(age-c.grace())
}

// curable returns a delay as it bears on hanging up. While somebody watches a far source delayed,
// it is not hung up on for its distance alone: that would stop the picture, and some pilots' apps never call again.
func (d *dater) curable(delay media.SourceDelay) media.SourceDelay {
	if delay.Late() && !d.tooOld(delay.Total()) {
		delay.Declared, delay.RoundTrip = delay.Declared+delay.RoundTrip, 0
	}
	if delay.Backlog -= d.listed; d.Source.Name == CalledSource { // its want of cores queues nothing in the connection
		delay.Backlog -= d.unseen
	}
	return delay
}
