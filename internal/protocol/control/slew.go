package control

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// allowForSlew keeps the bound true of two clocks that NTP slews in opposite directions, which part
// faster than it gains. It takes the bound just learnt, and holds Clock to the lowest of them at worst.
func (k *Timekeeper) allowForSlew(asked units.Instant, reading media.Timestamp) {
	k.slewed.LearnSlewed(asked, reading)
	if k.slewed.Slewed(asked).Sub(k.Latest(asked)) < 0 {
		k.slewed = k.Clock // which has been raised or learnt anew
	}
	if short := k.slewed.Wary(asked).Sub(k.Latest(asked)); short > 0 {
		raise(&k.Clock, asked, short)
		raise(&k.uncredited, asked, short)
	}
}

// Inherit takes a bound that was learnt on another session.
func (k *Timekeeper) Inherit(at units.Instant, reading media.Timestamp) {
	k.Learn(at, reading)
	k.allowForSlew(at, reading)
}

// Raise says that the bound may be too low by d.
func (k *Timekeeper) Raise(now units.Instant, d time.Duration) {
	k.Raised += d
	raise(&k.Clock, now, d)
	raise(&k.uncredited, now, d)
}

func raise(c *media.Clock, now units.Instant, d time.Duration) {
	if old := *c; old.Known() {
		*c = media.Clock{}
		c.Learn(now, old.Latest(now).Add(d))
	}
}
