package archiver

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/archive"
)

// Among B-frames, one timestamp does not show whether the source's clock has stepped: a frame from after a
// pause is sent before it too. So a unit that is out of place waits, with those after it, until they show which it was.

const (
	// After witnesses units the B-frames from before a step have come, and a pause has begun by the last lateWitnesses.
	witnesses, lateWitnesses = 9, 4
	// mostDoubt bounds the wait, since a kill would lose them.
	mostDoubt = 600 * ms
)

// add takes the next unit in the order of decoding.
func (c *cutter) add(u unit) {
	if !u.verdict {
		u.receipt = c.heard.receive(u, c.roaming)
	}
	if u.after != "" || u.Lost {
		c.resolve()
	}
	if len(c.doubted) == 0 && !c.outOfPlace(u) {
		c.admit(u)
	} else if c.doubted = append(c.doubted, u); len(c.doubted) == witnesses {
		c.resolve()
	}
}

// outOfPlace reports whether a unit has come long before its time, or is shown before any B-frame could be.
func (c *cutter) outOfPlace(u unit) bool {
	d := c.open
	if c.mayHavePaused(u) {
		return true
	}
	if d == nil || u.verdict || c.bearsOut(u, d) || u.after != "" || u.Lost || !c.reordered || !c.isSettled(u) || isHole(u.arrived+u.Held-c.arrived, 4*d.step) {
		return false
	}
	stamp := u.PTS + c.rebase
	return stamp <= c.overtaken || c.isEarly(u) && stamp-c.newest-d.step > archive.MaxOverlap && !c.maySkip(u, d)
}

func (c *cutter) isEarly(u unit) bool {
	return min(c.offset, c.open.quickest)-(u.arrived-u.PTS-c.rebase) > archive.MaxOverlap
}

// resolve admits the units that wait.
func (c *cutter) resolve() {
	units := c.doubted
	if c.doubted = nil; len(units) > 0 && c.mayHavePaused(units[0]) {
		units[0].paused = c.staysBehind(slices.DeleteFunc(slices.Clone(units), func(u unit) bool { return u.verdict }))
	} else if len(units) == witnesses && !slices.ContainsFunc(units, func(u unit) bool { return u.verdict }) {
		c.mendStep(units)
	}
	for _, u := range units {
		_ = c.survive(u, c.admit) // which counts it as lost
	}
}

// mendStep gives the first unit from after a step the first place that is free, if the witnesses show one.
func (c *cutter) mendStep(units []unit) {
	forward := units[0].PTS+c.rebase > c.newest
	if forward && !slices.ContainsFunc(units[witnesses-lateWitnesses:], c.isEarly) {
		return
	}
	first, last := units[0].PTS, units[0].PTS
	var before []time.Duration
	for _, u := range units {
		if stamp := u.PTS + c.rebase; forward && stamp > c.overtaken && stamp < c.newest+archive.MaxOverlap {
			before = append(before, stamp-c.open.first)
		} else {
			first, last = min(first, u.PTS), max(last, u.PTS)
		}
	}
	if last-first > (witnesses+lateWitnesses)*c.open.step { // they do not keep to one line
		return
	}
	for i, u := range units {
		units[i].unstepped = u.PTS < first
	}
	c.onTrial = 0
	c.oldRebase, c.rebase = c.rebase, c.open.first+c.firstMissing(before...)-first
}
