package relay

import "github.com/steadycast/steadycast/internal/base/units"

// BusiestSecond returns the most that one layer of a camera has got into this relay in a second.
func (r *Relay) BusiestSecond(now units.Instant, name string) units.Bytes {
	if c := r.cameras[name]; c != nil {
		return c.video.BusiestSecond(now)
	}
	return 0
}
