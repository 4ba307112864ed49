package camera

import (
	"slices"
	"time"
)

// missing finds where whole pictures were lost before a stream's container was made, by their numbers and their timestamps.
type missing struct {
	sequence   sequence
	references references
	reaches    reaches
	gaps       gaps
	steps      []time.Duration // the last, of which jitter moves the mean less than it does the median of a few
	keys       keyIntervals
	habit      habit
	doubts     bool // the last loss is only a gap that may have held a keyframe
}

// before takes the next picture and the step of its decoding timestamp, and reports whether it may be built on one that did not come.
// If the timestamps are only a count, they show no gap.
func (m *missing) before(codec string, s slice, key bool, step time.Duration, counted bool) bool {
	usual, sure := m.pace(step)
	// The muxer steps by one while timestamps are behind where they were.
	gap := step > usual*13/10 || step <= 1 || counted && !s.Sparse
	believed := gap || !m.habit.expectsSkip() && !s.Sparse
	if key { // one that is no IDR picture may start the numbers anew all the same
		believed = gap || believed && (codec == "hevc" || s.Number != 0)
	}
	suspicious := m.references
	skips := m.sequence.skips(s, key) || key && m.references.keyLacks(s)
	m.habit.note(key, !gap && (skips || suspicious.lacks(s, key, true)))
	lost := m.references.lacks(s, key, believed) || skips && believed || m.reaches.restarted(s)
	hidden := m.keys.hidden(codec, s, key, lost, step, usual, sure)
	if step < time.Duration(s.Numbers)*usual && m.reaches.wrapped(s) { // in a longer gap they could have since a keyframe
		hidden = false
	}
	m.reaches.note(s, key, lost || hidden || skips)
	if m.doubts = hidden && !lost; lost { // a mere doubt does not keep an interval from being learnt, or each would be doubted
		m.keys.begun = key
	}
	if lost = lost || hidden; lost {
		m.sequence.newest = slice{}
	}
	return lost
}

// pace takes a step, and returns the usual one before it, and how many pictures it surely has room for.
func (m *missing) pace(step time.Duration) (usual time.Duration, room int) {
	const kept = 32
	if usual = m.gaps.usual(); len(m.steps) >= leastSteps {
		usual = usualStep(m.steps)
	}
	if room = m.gaps.room(step); step > 0 {
		m.steps = append(m.steps[max(0, len(m.steps)-kept+1):], step)
	}
	if step < usual*7/4 {
		room = 0
	}
	return usual, room
}

// unread says that the next picture's numbers cannot be read.
func (m *missing) unread() {
	m.sequence, m.references = sequence{longest: m.sequence.longest}, references{}
}

// habit learns where a camera leaves numbers out and loses nothing, as some do: at every picture, or at the same places after each keyframe.
// Those skips count only at a gap in the timestamps.
type habit struct {
	run    int      // of pictures that skipped
	nth    int      // the next picture's place after its keyframe
	places [5][]int // that skipped, in this interval and those before it
}

func (h *habit) expectsSkip() bool {
	const habitual = 3
	times := 0
	for _, places := range h.places[1:] {
		if _, skipped := slices.BinarySearch(places, h.nth); skipped {
			times++
		}
	}
	return max(times, h.run) >= habitual
}

// note takes the next picture, and whether it skipped numbers with no gap.
func (h *habit) note(key, skips bool) {
	const most = 1024
	if skips && len(h.places[0]) < most {
		h.places[0] = append(h.places[0], h.nth)
	}
	switch h.nth++; {
	case key:
		copy(h.places[1:], h.places[:])
		h.places[0], h.nth = nil, 1
	case skips:
		h.run++
	default:
		h.run = 0
	}
}
