package media

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

const (
	// Frames under sameDate apart were dated together: by a coarse clock, or as they were read.
	sameDate = 2 * time.Millisecond
	// So many clumps of three frames or more, with under habitBreak steps between them, are the source's habit.
	habit, habitBreak = 4, 4
	// Frames under closeDate apart may have been read together, and dated as each was encoded. Or they are
	// a fast camera's, of which some were lost. So it takes closeHabit such clumps, with nothing between them.
	closeDate, closeHabit = 10 * time.Millisecond, 6
	// No source's clumps are larger than mostInClump frames.
	mostInClump = 64
)

// clump is the frames that have been dated together. The step after them would pass for frames that
// were lost, and the rest for a rate thousands of times too high. So they share their time evenly.
type clump struct {
	frames, keyframes int
	deltas, keyframe  units.Bytes
	lasted            time.Duration

	seen, since int // clumps lately, and steps since the last

	within time.Duration // a shorter step does not end a clump
	close  closeRun
	rhythm rhythm
}

// closeRun is the frames that have come under closeDate apart.
type closeRun struct {
	steps, seen int
	lasted      time.Duration
}

// note reports whether a step shows that such runs, each with a far longer wait after it, are a habit.
func (r *closeRun) note(lasted time.Duration) bool {
	switch {
	case lasted <= 0:
	case lasted < closeDate:
		r.steps, r.lasted = r.steps+1, r.lasted+lasted
	case r.steps >= 2 && lasted > 2*r.lasted:
		*r = closeRun{seen: r.seen + 1}
	default:
		*r = closeRun{}
	}
	return r.seen == closeHabit
}

// rhythm is clumps of any spacing: a few frames, always as many, and then a wait that would pass for a loss.
// A real loss is followed by a keyframe.
type rhythm struct {
	frames, before, seen uint8
	keyed                bool
}

// note reports whether a step shows that such clumps are a habit.
func (r *rhythm) note(wait, keyframe bool) bool {
	const most, often = 8, 12
	if r.frames, r.keyed = min(r.frames, most)+1, r.keyed || keyframe; !wait {
		return false
	}
	if r.frames != r.before || r.frames < 3 || r.frames > most {
		r.seen = 0
	} else if !r.keyed {
		r.seen++
	}
	*r = rhythm{before: r.frames, seen: r.seen}
	return r.seen == often
}

// step ends the frame being counted.
func (m *Meter) step(lasted time.Duration) {
	c := &m.clump
	if c.seen < habit {
		within := sameDate
		if c.close.note(lasted) {
			within = max(closeDate, lasted/4) // a frame can take longer to encode than these did
		} else if c.rhythm.note(lasted > m.interval*2, m.isKeyframe) {
			within = lasted / 2
		} else if !c.note(lasted) {
			m.endFrame(lasted)
			return
		}
		// What has been measured is wrong.
		*m = Meter{heard: m.heard, declared: m.declared, keyframe: m.keyframe, before: m.before, clump: clump{seen: habit, within: within}}
		return
	}
	if lasted <= 0 {
		return
	}
	if c.frames, c.lasted = c.frames+1, c.lasted+lasted; m.isKeyframe {
		c.keyframes, c.keyframe = c.keyframes+1, c.keyframe+m.size
	} else {
		c.deltas += m.size
	}
	if lasted < max(c.within, m.interval/4) && c.frames < mostInClump {
		return
	}
	for i := range c.frames {
		if m.isKeyframe = i < c.keyframes; m.isKeyframe {
			m.size = c.keyframe / units.Bytes(c.keyframes)
		} else {
			m.size = c.deltas / units.Bytes(c.frames-c.keyframes)
		}
		m.endFrame(c.lasted / time.Duration(c.frames))
	}
	if c.frames == mostInClump && c.within > sameDate { // it is a fast camera after all
		*m = Meter{heard: m.heard, declared: m.declared, keyframe: m.keyframe, before: m.before}
		return
	}
	*c = clump{seen: habit, within: c.within}
}

// note reports whether a step shows that clumps are a habit.
func (c *clump) note(lasted time.Duration) bool {
	if lasted > 0 && lasted < sameDate {
		c.frames++
		return false
	}
	if c.since++; c.frames >= 2 {
		c.seen, c.since = c.seen+1, 0
	} else if c.since >= habitBreak {
		c.seen = 0
	}
	c.frames = 0
	return c.seen == habit
}
