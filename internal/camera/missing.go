package camera

import (
	"cmp"
	"time"
)

// missing finds where whole pictures were lost before a stream's container was made, by their numbers and their timestamps.
type missing struct {
	sequence   sequence
	references references
	gaps       gaps
	steps      []time.Duration // the last, of which jitter moves the mean less than it does the median of a few
	keys       keyIntervals

	// Some cameras leave numbers out all the time, and lose nothing. Their skips count only at a gap in the timestamps.
	habit       bool
	unexplained int  // skips with no gap, in this keyframe interval and those just before it
	skipped     bool // this interval has one
}

// before takes the next picture and the step of its decoding timestamp, and reports whether it may be built on one that did not come.
// If the timestamps are only a count, they show no gap.
func (m *missing) before(codec string, s slice, key bool, step time.Duration, counted bool) bool {
	const habitual = 3
	usual, sure := m.pace(step)
	// The muxer steps by one while timestamps are behind where they were.
	gap := step > usual*13/10 || step <= 1 || counted && !s.sparse
	believed := gap || !m.habit && !s.sparse
	skips := m.sequence.skips(s, key)
	lost := m.references.lacks(s, key, believed) || skips && believed
	if key {
		if !m.skipped {
			m.unexplained = 0
		}
		m.skipped = false
	} else if lost && !gap {
		m.unexplained, m.skipped = m.unexplained+1, true
		m.habit = m.unexplained >= habitual
	}
	if lost = m.keys.hidden(codec, s, key, lost, step, usual, sure) || lost; lost {
		m.sequence.newest, m.keys.begun = slice{}, false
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

// keyIntervals finds a gap that may have held a keyframe. That starts the numbers anew, so they can follow on by chance.
type keyIntervals struct {
	begun             bool    // with a keyframe, and nothing has been lost since
	since             stretch // the last keyframe, with it
	shortest, longest stretch

	// An encoder that skips pictures leaves gaps too. This is the longest step of late that is known to have held no keyframe.
	pause    time.Duration
	pauseAge int           // in pictures
	doubted  time.Duration // a step in this interval that is yet to prove one
}

// stretch is a part of a stream. Some encoders space their keyframes by count, and some by time.
type stretch struct {
	pictures int
	lasts    time.Duration
}

// hidden takes the next picture, after a step that surely has room for so many others. Its numbers may have shown a loss already.
func (k *keyIntervals) hidden(codec string, s slice, key, lost bool, step, usual time.Duration, sure int) bool {
	// Encoders often skip the picture after a keyframe, and put no other keyframe so near. One that has sent none for long has no interval.
	const nearest, farthest = 5, 600
	k.since.lasts += max(step, 0)
	was := k.since
	if k.pauseAge++; key && was.pictures == k.shortest.pictures { // none was missing after all
		k.paused(k.doubted)
	}
	if k.since.pictures++; key {
		if k.begun && sure == 0 {
			k.shortest = stretch{min(cmp.Or(k.shortest.pictures, was.pictures), was.pictures), min(cmp.Or(k.shortest.lasts, was.lasts), was.lasts)}
			k.longest = stretch{max(k.longest.pictures, was.pictures), max(k.longest.lasts, was.lasts)}
		}
		k.begun, k.since, k.doubted = true, stretch{pictures: 1}, 0
		return false
	}
	if usual <= 0 {
		return false
	}
	// Whether this picture's number is that of one which comes within so many of a keyframe.
	follows := func(room int) bool {
		if codec == "hevc" { // its references show any loss but that of a whole interval
			return room > 0 && (was.pictures <= room || s.order <= room)
		}
		return 0 < s.number && s.number <= room
	}
	room := int((step+usual*7/10)/usual) - 1 // since uneven timestamps can narrow a gap
	if !follows(room) {
		if !lost {
			k.paused(step)
		}
		return false
	}
	k.doubted = max(k.doubted, step)
	// Skipped pictures show which way an encoder spaces them.
	evenCount, evenTime := k.longest.pictures == k.shortest.pictures, k.longest.lasts <= k.shortest.lasts+usual*3/4
	byCount, byTime := evenCount && !evenTime, evenTime && !evenCount
	if k.shortest.pictures > 0 && (!byTime && was.pictures+room > k.shortest.pictures || !byCount && was.lasts > k.shortest.lasts+usual/2) {
		return true
	}
	// Any encoder may send one out of turn. Until an interval has shown how uneven the timestamps are, only a sure gap counts.
	if was.pictures+room > nearest && step > max(k.pause+usual/4, usual*3/2) && (sure > 0 || k.shortest.pictures > 0) {
		return true
	}
	irregular := k.shortest.pictures == 0 && was.pictures < farthest || !byCount && k.longest.lasts > k.shortest.lasts*3/2
	return irregular && was.pictures+sure > nearest && follows(sure)
}

// paused takes a step that held no keyframe. The longest is kept until none like it has come for a while.
func (k *keyIntervals) paused(step time.Duration) {
	const kept = 300
	if k.pauseAge > kept {
		k.pause = 0
	}
	if step >= k.pause*7/8 {
		k.pause, k.pauseAge = max(k.pause, step), 0
	}
}
