package dating

import (
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// curable returns a delay as it bears on hanging up. While somebody watches a far source delayed,
// it is not hung up on for its distance alone: that would stop the picture, and some pilots' apps never call again.
func (d *Dater) curable(delay media.SourceDelay) media.SourceDelay {
	if delay.Late() && !d.Deadline.TooOld(delay.Total()) {
		delay.Declared, delay.RoundTrip = delay.Declared+delay.RoundTrip, 0
	}
	if delay.Backlog -= d.listed; d.Source.Name == source.Called { // its want of cores queues nothing in the connection
		delay.Backlog -= d.unseen
	}
	return delay
}
