package player

import (
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

const (
	// A camera whose frames are further apart is slow. No link could keep its picture within the deadline.
	slowInterval = 100 * time.Millisecond
	// A source slower than this is not video, and is marked as stopped between its frames.
	slowestInterval = time.Second
	// What comes after a longer break in the timestamps may be from another camera of the same name.
	longestBreak = 10 * time.Second
	// A camera whose frames come in pairs is slow too, but it takes so many long intervals to tell that from skips.
	fewestPairs = 4
	// They may come in bursts as well. More short intervals in a row than this are a quick camera's.
	longestBurst = 3
)

// cadence is the time between the camera's frames. Only a frame that depends on the one before is
// known to be the next. The gap before a keyframe may be the network's, and so is only an upper bound.
type cadence struct {
	stamp media.Timestamp // of the last frame
	begun bool
	gaps  int // how many have been seen, up to two
	// steady is the most that the usual interval can be.
	steady time.Duration
	// shown is the least of the last two true intervals and the rhythm's median, so a camera that skips is not taken for a slower one.
	shown  time.Duration
	rhythm rhythm
	// paused says that the wait for the last frame was a slow camera's own.
	paused bool
	// usual is what a slow camera's long intervals come to, and zero for any other. It outlasts one frame that comes early.
	usual time.Duration
	// long holds the latest intervals over slowInterval, of the longs that there have been since the camera was last quick.
	long  [8]time.Duration
	longs int
	// shorts is how many intervals have come since a long one, and gained how much they fell short of slowInterval.
	// burst is the most that a long one has made up for.
	shorts, burst int
	gained        time.Duration
}

// known reports whether there is any telling when the next frame is due. One long gap does not tell.
func (c *cadence) known() bool { return c.gaps > 1 || c.gaps == 1 && c.steady <= slowInterval }

// slow reports whether consecutive frames have shown that the camera is.
func (c *cadence) slow() bool { return c.shown > slowInterval }

// allowed returns how long a slow camera's next frame may take, and zero for any other.
func (c *cadence) allowed() time.Duration { return max(c.usual, c.rhythm.habit) }

// note takes a frame that goes to the decoder.
func (c *cadence) note(frame media.Frame) {
	gap := frame.Timestamp.Sub(c.stamp)
	if !c.begun || gap <= 0 || gap > longestBreak {
		*c = cadence{stamp: frame.Timestamp, begun: true}
		return
	}
	gap = min(gap, slowestInterval)
	if !frame.Keyframe {
		c.rhythm.note(gap)
		if c.shown = min(c.rhythm.lastTwo(), c.rhythm.median()); gap > slowInterval {
			c.noteLong(gap)
		} else {
			c.noteShort(gap)
		}
	}
	c.paused = !frame.Keyframe && c.rhythm.paused()
	if c.shown != 0 {
		c.steady = c.rhythm.lastTwo()
	} else if c.gaps == 0 || gap < c.steady {
		c.steady = gap
	}
	c.stamp, c.gaps = frame.Timestamp, min(c.gaps+1, 2)
}

// noteShort takes a true interval of up to slowInterval. Two in a row end a slow camera's allowance, unless it is known for such bursts.
func (c *cadence) noteShort(gap time.Duration) {
	if c.shorts, c.gained = c.shorts+1, c.gained+slowInterval-gap; c.shorts > max(1, c.burst) {
		c.usual, c.longs = 0, 0
	}
}

// noteLong takes a true interval that is over slowInterval. A slow camera may be uneven, as when its encoder
// leaves out every third frame. So it is allowed an interval that it has taken twice, up to double its median.
func (c *cadence) noteLong(gap time.Duration) {
	if c.shorts > longestBurst || c.shorts > 1 && gap-slowInterval <= c.gained {
		c.usual, c.longs, c.burst = 0, 0, 0
	} else {
		c.burst = max(c.burst, c.shorts)
	}
	c.shorts, c.gained = 0, 0
	c.long[c.longs%len(c.long)] = gap
	if c.longs++; c.usual == 0 && !c.slow() && c.longs < fewestPairs {
		return
	}
	long := c.long[:min(c.longs, len(c.long))]
	c.usual = max(c.shown, min(nthLongest(long, 2), 2*nthLongest(long, len(long)/2+1)))
}

// nthLongest counts from one. It does not sort, which would add 3 kB to the page's module.
func nthLongest(intervals []time.Duration, n int) (nth time.Duration) {
	for _, d := range intervals {
		asLong := 0
		for _, other := range intervals {
			if other >= d {
				asLong++
			}
		}
		if asLong >= n {
			nth = max(nth, d)
		}
	}
	return nth
}
