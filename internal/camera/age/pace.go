package age

import "time"

const (
	// A source keeps pace once this much of its video has come on one floor.
	leastProof, mostProof = time.Second, 16 * time.Second
	// rush is how far a source must gain on its baseline to show that the baseline was itself behind.
	rush = 100 * time.Millisecond
	// calm is how long a source must keep pace for its past rushes to be forgotten.
	calm = time.Minute
	// A window is long enough, and has pictures enough, for its quickest to leave out jitter.
	window, windowPictures = 500 * time.Millisecond, 4
)

// pace says whether a source runs in real time, without which its baseline means nothing.
//
// One that runs faster is sending a backlog, as a server does from its cache or
// an encoder from its queue. Each picture is then the quickest yet, and is old
// all the same. One that runs slower was already behind at its first picture.
// One that is short of CPU does both by turns.
type pace struct {
	steady   bool
	since    time.Time     // it last became steady
	baseline time.Duration // as it was then, moved by drift
	longer   time.Duration // than the least is the proof that it needs
	proof    floor

	windowBegan        time.Time
	pictures           int
	least, leastBefore time.Duration // of the offsets in this window, and in the last
	windows            int           // that have ended since it last rushed
}

// observe takes a picture, the time since the last one by the source's clock, and the least offset ever.
func (p *pace) observe(arrived time.Time, offset, step, least time.Duration) {
	if p.steady && p.baseline-least > rush {
		// A gentle rush looks level for a moment, so each relapse is watched for twice as long.
		longer := min(2*p.longer+leastProof, mostProof-leastProof)
		if arrived.Sub(p.since) > calm {
			longer = 0
		}
		*p = pace{longer: longer}
	}
	if !p.steady && p.proof.observe(arrived, offset, step) >= leastProof+p.longer {
		p.steady, p.since, p.baseline, p.proof = true, arrived, least, floor{}
	}
	if p.pictures >= windowPictures && arrived.Sub(p.windowBegan) >= window {
		p.pictures, p.leastBefore = 0, p.least
		p.windows++
	}
	if p.pictures++; p.pictures == 1 {
		p.windowBegan, p.least = arrived, offset
	}
	p.least = min(p.least, offset)
}

// rebase lets the baseline drift by as much as it can in a span.
func (p *pace) rebase(baseline time.Duration) {
	p.baseline = max(baseline, p.baseline-span/1e6*driftPPM)
}

// lately returns the least offset of the last window or two.
func (p *pace) lately() time.Duration {
	if p.windows == 0 {
		return p.least
	}
	return min(p.least, p.leastBefore)
}
