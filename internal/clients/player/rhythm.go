package player

import "time"

const (
	// A picture that stopped at each pause would stay grey if they came more often than once a scrap. The rest is for jitter.
	often = scrap + slowInterval
	// rhythmLength is as many intervals as a slow camera can fit into that.
	rhythmLength = int(often / slowInterval)
)

// rhythm is a camera's latest true intervals. It tells what the last two cannot: that a pair
// of long ones were only skips, or that a pause among short ones is the camera's habit.
type rhythm struct {
	gaps    [rhythmLength]time.Duration // newest first
	repeats [rhythmLength]repeat        // of each of those
	known   int
	// habit is the longest pause that is to be expected again, or zero.
	habit time.Duration
}

// repeat is how much of an interval the camera had taken before, often enough and at under ten frames a second.
type repeat struct {
	twice, thrice time.Duration
	frames        int // that may come quickly before it is no longer expected: as many as did last time
}

// lastTwo returns the shorter of those intervals, or zero until there are two.
func (r *rhythm) lastTwo() time.Duration { return min(r.gaps[0], r.gaps[1]) }

// median returns an interval that most were no shorter than.
func (r *rhythm) median() time.Duration { return nthLongest(r.gaps[:r.known], r.known/2+1) }

// paused reports whether the last interval was long enough to stop a picture, in a camera that has lately been slow.
func (r *rhythm) paused() bool {
	var all time.Duration
	for _, gap := range r.gaps {
		all += gap
	}
	return r.gaps[0] > mostBehind && all > often
}

func (r *rhythm) note(gap time.Duration) {
	var next repeat
	r.habit = 0
	for i, since := 0, gap; i < r.known && since <= often; i, since = i+1, since+r.gaps[i] {
		earlier := &r.repeats[i]
		if gap < slowInterval {
			earlier.frames--
		}
		if earlier.frames > 0 {
			r.habit = max(r.habit, earlier.thrice)
		}
		// Long intervals that follow one another may be skips, and are for the median to judge.
		if frames := i + 1; frames > 1 && gap > slowInterval && since > time.Duration(frames)*slowInterval {
			next.twice = max(next.twice, min(gap, r.gaps[i]))
			if thrice := min(gap, earlier.twice); thrice > slowInterval && thrice >= next.thrice {
				next.thrice, next.frames = thrice, frames
			}
		}
	}
	copy(r.gaps[1:], r.gaps[:])
	copy(r.repeats[1:], r.repeats[:])
	r.gaps[0], r.repeats[0], r.known, r.habit = gap, next, min(r.known+1, rhythmLength), max(r.habit, next.thrice)
}
