package media

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Frames under sameDate apart were dated together: by a coarse clock, or as they were read.
	sameDate = 2 * time.Millisecond
	// So many clumps of three frames or more, with under habitBreak steps between them, are the source's habit.
	habit, habitBreak = 4, 4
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
}

// step ends the frame being counted.
func (m *Meter) step(lasted time.Duration) {
	c := &m.clump
	if c.seen < habit {
		if !c.note(lasted) {
			m.endFrame(lasted)
			return
		}
		// What has been measured is wrong.
		*m = Meter{heard: m.heard, declared: m.declared, keyframe: m.keyframe, before: m.before, clump: clump{seen: habit}}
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
	if lasted < max(sameDate, m.interval/4) && c.frames < mostInClump {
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
	*c = clump{seen: habit}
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
