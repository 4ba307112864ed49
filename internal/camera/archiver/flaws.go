package archiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// gapsAndDamage returns its flaws, given the steps between its frames. A short gap within damage
// is part of that. A long one is listed as what it is, a time with no frames, and the damage goes round it.
func (d *draft) gapsAndDamage(steps []time.Duration) []archive.Flaw {
	losses := d.past
	if d.damaged {
		losses = append(slices.Clip(losses), d.loss())
	}
	var gaps, damage []archive.Flaw
	for i, step := range steps {
		lost := func(f archive.Flaw) bool { return d.written[i+1] > f.From && d.written[i] < f.To }
		if d.written[i] < 0 || !isHole(step, d.step) || isPace(d.steps, i) {
			continue
		}
		if step > leastJump || !slices.ContainsFunc(losses, lost) {
			gaps = append(gaps, archive.Flaw{Cause: archive.Source, From: (d.written[i] + d.step).Truncate(ms), To: d.written[i+1].Truncate(ms)})
		}
	}
	gaps = d.passOverSlowness(gaps)
	for _, f := range losses {
		if f.From < d.Length {
			damage = append(damage, around(gaps, archive.Flaw{Cause: f.Cause, From: max(0, f.From).Truncate(ms), To: min(f.To.Round(ms), d.Length)})...)
		}
	}
	// Frames with no timestamps can be dated anew with many gaps at once. Those are only estimates, and must not be called a loss for want of room.
	if room := max(0, archive.MaxFlaws-len(damage)); d.ownStep > 0 && len(gaps) > room {
		slices.SortStableFunc(gaps, func(a, b archive.Flaw) int { return cmp.Compare(b.To-b.From, a.To-a.From) })
		gaps = gaps[:room]
	}
	return archive.FitFlaws(append(gaps, damage...))
}

// around returns the parts of some damage that lie in none of some gaps, which are in order.
func around(gaps []archive.Flaw, damage archive.Flaw) (parts []archive.Flaw) {
	for _, gap := range gaps {
		if gap.To <= damage.From || gap.From >= damage.To {
			continue
		}
		if gap.From-damage.From > ms {
			parts = append(parts, archive.Flaw{Cause: damage.Cause, From: damage.From, To: gap.From})
		}
		if damage.From = gap.To; damage.To-damage.From <= ms {
			return parts
		}
	}
	return append(parts, damage)
}

// outgrowsName reports whether a unit follows a gap for which the open piece's name has no room.
func (c *cutter) outgrowsName(u unit) bool {
	d := c.open
	if !isHole(u.PTS-c.newest, d.step) {
		return false
	}
	times := slices.Clone(d.written[max(0, len(d.written)-1):])
	for _, f := range d.pending {
		times = append(times, f.At)
	}
	slices.Sort(times)
	gaps := 1 // with those that are yet to be written
	for i := 1; i < len(times); i++ {
		if isHole(times[i]-times[i-1], d.step) {
			gaps++
		}
	}
	if d.damaged {
		gaps *= 2
	}
	if d.HasRoomFor(gaps) {
		return false
	}
	c.emit(len(d.pending), false) // which shows how many of those are holes
	if d.damaged {
		return !d.HasRoomFor(2)
	}
	return !d.HasRoomFor(1)
}

// mayHaveBeenOff reports whether a unit follows a silence that is long, or after which timestamps begin anew. Packets that
// seem to be missing there may be those of a camera that was switched off, so all that is said is that no picture came.
func (c *cutter) mayHaveBeenOff(u unit) bool {
	silent := slices.ContainsFunc(c.silences, func(s silence) bool { return s.to-s.from > archive.LeastSilence })
	return silent && !u.reencoded && (u.PTS-c.newest > leastJump || c.onTrial > 0)
}

// causeBefore returns why a unit does not follow straight on from the last piece, if it does not.
func (c *cutter) causeBefore(u unit, step time.Duration) archive.Cause {
	switch {
	case isHole(u.PTS-c.newest, step) && (!u.Lost || c.mayHaveBeenOff(u)):
		return archive.Source
	case u.Lost:
		return archive.Loss
	}
	return ""
}
