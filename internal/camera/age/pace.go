package age

import "time"

const (
	// A source keeps pace if the quickest pictures of two windows in a row are within level of each other.
	level                         = 15 * time.Millisecond
	shortestWindow, longestWindow = 500 * time.Millisecond, 8 * time.Second
	leastPictures                 = 4 // in a window
	// rush is how far a source must gain on its baseline to show that the baseline was itself behind.
	rush = 100 * time.Millisecond
	// calm is how long a source must keep pace for its past rushes to be forgotten.
	calm = time.Minute
)

// pace says whether a source runs in real time, without which its baseline means nothing.
//
// One that runs faster is sending a backlog, as a server does from its cache or
// an encoder from its queue. Each picture is then the quickest yet, and is old
// all the same. One that runs slower was already behind at its first picture.
type pace struct {
	steady   bool
	since    time.Time     // it last became steady
	baseline time.Duration // as it was then, moved by drift
	longer   time.Duration // than the shortest is a window

	windowBegan        time.Time
	pictures           int
	floor, floorBefore time.Duration // the least offset in this window, and in the last
	windows            int           // that have ended since it last rushed
}

func (p *pace) observe(arrived time.Time, offset, least time.Duration) {
	if p.steady && p.baseline-least > rush {
		// A gentle rush looks level for a moment, so each relapse is watched for twice as long.
		longer := min(2*p.longer+shortestWindow, longestWindow-shortestWindow)
		if arrived.Sub(p.since) > calm {
			longer = 0
		}
		*p = pace{longer: longer}
	}
	if p.pictures >= leastPictures && arrived.Sub(p.windowBegan) >= p.window() {
		if !p.steady && p.windows > 0 && (p.floor-p.floorBefore).Abs() <= level {
			p.steady, p.since, p.baseline = true, arrived, least
		}
		p.pictures, p.floorBefore = 0, p.floor
		p.windows++
	}
	if p.pictures++; p.pictures == 1 {
		p.windowBegan, p.floor = arrived, offset
	}
	p.floor = min(p.floor, offset)
}

func (p *pace) window() time.Duration {
	if p.steady {
		return shortestWindow
	}
	return shortestWindow + p.longer
}

// rebase lets the baseline drift by as much as it can in a span.
func (p *pace) rebase(baseline time.Duration) {
	p.baseline = max(baseline, p.baseline-span/1e6*driftPPM)
}

// lately returns the least offset of the last window or two.
func (p *pace) lately() time.Duration {
	if p.windows == 0 {
		return p.floor
	}
	return min(p.floor, p.floorBefore)
}
