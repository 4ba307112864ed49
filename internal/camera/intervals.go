package camera

import (
	"slices"
	"time"
)

// keyIntervals finds a gap that may have held a keyframe. That starts the numbers anew, so they can follow on by chance.
type keyIntervals struct {
	begun   bool      // with a keyframe, and nothing has been lost since
	since   stretch   // the last keyframe, with it
	last    []stretch // whole intervals
	key     slice     // the last
	follows bool      // its ID shows that none was lost since the one before
	mayHide int       // how many the gaps since then have room for. An ID that alternates shows only an odd number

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
	const nearest, farthest, kept = 5, 600, 3
	k.since.lasts += max(step, 0)
	was := k.since
	k.pauseAge++
	if k.since.pictures++; key {
		onCount := was.pictures == k.longest().pictures
		k.follows, k.key = (onCount || k.mayHide == 1) && s.IDR && k.key.IDR && (s.ID == k.key.ID+1 || s.ID == 0 && k.key.ID == 1), s
		if onCount { // none was missing after all
			k.paused(k.doubted)
		}
		if k.begun && sure == 0 {
			k.last = append(k.last[max(0, len(k.last)-kept+1):], was)
		}
		k.begun, k.since, k.doubted, k.mayHide = true, stretch{pictures: 1}, 0, 0
		return false
	}
	if usual <= 0 {
		return false
	}
	// Whether this picture's number is that of one which comes within so many of a keyframe.
	follows := func(room int) bool {
		if codec == "hevc" { // its references show any loss but that of a whole interval
			return room > 0 && (was.pictures <= room || s.Order <= room)
		}
		return 0 < s.Number && s.Number <= room
	}
	room := int((step+usual*7/10)/usual) - 1 // since uneven timestamps can narrow a gap
	if !follows(room) {
		if !lost {
			k.paused(step)
		}
		return false
	}
	k.doubted, k.mayHide = max(k.doubted, step), k.mayHide+1+(room-s.Number)/nearest
	full := k.longest() // since a keyframe out of turn only shortens one
	if was.pictures <= full.pictures && full.pictures < was.pictures+room || was.lasts-step <= full.lasts && full.lasts+usual/2 < was.lasts && len(k.last) > 0 {
		return true
	}
	// Any encoder may send one out of turn. Until an interval has shown how uneven the timestamps are, only a sure gap counts.
	if was.pictures+room > nearest && step > max(k.pause+usual/4, usual*3/2) && (sure > 0 || len(k.last) > 0) {
		return true
	}
	irregular := len(k.last) == 0 && was.pictures < farthest ||
		slices.ContainsFunc(k.last, func(s stretch) bool { return s.pictures*3/2 < full.pictures && s.lasts*3/2 < full.lasts })
	return irregular && was.pictures+sure > nearest && follows(sure)
}

func (k *keyIntervals) longest() (longest stretch) {
	for _, s := range k.last {
		longest = stretch{max(longest.pictures, s.pictures), max(longest.lasts, s.lasts)}
	}
	return longest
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
