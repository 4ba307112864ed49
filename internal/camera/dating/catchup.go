package dating

import (
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
)

// catchUp finds how long pictures that are dated by their arrival have queued. No timestamp shows that, but those
// that waited through a stall, of the link or of our decoder, come faster than they were taken.
type catchUp struct {
	behind time.Duration // the next picture, if it comes in such a rush
}

// queued takes the time since the last picture, the usual one, and how long ago the decoder was last seen to wait for its source.
func (c *catchUp) queued(step, interval, sinceIdle time.Duration) time.Duration {
	behind := max(0, c.behind+step-interval)
	if c.behind = behind; step < interval*3/4 || sinceIdle > step {
		return behind
	}
	c.behind = max(0, step-interval)
	return min(behind, sinceIdle)
}

// countCatchUp adds that to a picture's age, as far as its wait for the next is not counted already.
func (d *Dater) countCatchUp(p *decode.Picture) {
	if p.Waited == 0 {
		d.catchUp = catchUp{}
	} else if queued := d.catchUp.queued(p.Waited, d.interval, p.SinceIdle); queued > 0 {
		p.Captured = p.Captured.Add(-max(0, queued+d.interval-d.decoding(*p)))
	}
}
