package backlog

import "time"

const (
	// mostProof bounds how much video must come on one floor, as a multiple of the least.
	mostProof = 16
	// rush is how far a source must gain on its baseline to show that the baseline was itself behind.
	rush = 100 * time.Millisecond
	// A smaller gain shows it too, if it goes on for this many windows, faster than a clock could.
	drainWindows, drain = 3, Noise / 2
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
	since    time.Duration // it last became steady
	gained   time.Duration // on its baseline since then, beyond what a fast clock would
	at       time.Duration // of the last picture
	longer   time.Duration // than the least is the proof that it needs
	proof    floor
	bursts   bursts
	quickest band          // of each window
	level    time.Duration // for so long has that been
	turn     turn

	windowBegan        time.Duration
	pictures           int
	least, leastBefore time.Duration // of the offsets in this window, and in the last
	windows            int           // that have ended since it last rushed

	windowGain, drained time.Duration // in this window, and in those in a row before it
	draining            int           // how many those are
}

// restart asks for a new proof.
func (p *pace) restart() { *p = pace{least: p.lately()} }

// observe takes a picture, the time since the last one by the source's clock, and how far it lowered the baseline.
func (p *pace) observe(arrived, offset, step, gain time.Duration, proof Proof) {
	leastProof := proof.Length
	if p.pictures >= windowPictures && arrived-p.windowBegan >= window {
		p.endWindow(arrived)
	}
	p.gained, p.at = max(0, p.gained+fastest.over(arrived-p.at))+gain, arrived
	draining := p.draining >= drainWindows && p.drained > drain
	if p.steady && (p.gained > rush || draining) {
		// A gentle rush looks level for a moment, so each relapse is watched for twice as long.
		longer := min(2*p.longer+leastProof, (mostProof-1)*leastProof)
		// Not so a leap after it has kept pace for longer than any proof, which is also how a pause of our own clock looks.
		leapt := proof.Jittery && p.windowGain+gain > rush && arrived-p.since > mostProof*leastProof
		if arrived-p.since > calm || leapt {
			longer = 0
		}
		*p = pace{longer: longer, draining: p.draining, drained: p.drained}
	}
	p.proof.early = proof.Large > 0
	usual := p.turn.observe(offset, step, proof)
	if !p.steady && p.proves(arrived, usual, step, proof, draining || p.turn.wait != 0) {
		p.steady, p.since, p.gained, p.proof, p.draining, p.drained = true, arrived, 0, floor{}, 0, 0
		p.windowGain, p.bursts, p.quickest, p.level, gain = 0, bursts{}, nil, 0, 0
	}
	if p.pictures++; p.pictures == 1 {
		p.windowBegan, p.least = arrived, offset
	}
	p.least, p.windowGain = min(p.least, offset), p.windowGain+gain
}

// proves takes a picture of a source that is not steady, and reports whether it has kept pace for long enough.
func (p *pace) proves(arrived, offset, step time.Duration, proof Proof, doubted bool) bool {
	needed := proof.Length + p.longer
	onFloor := p.proof.observe(arrived, offset, step, proof.Jittery) >= needed
	inBand := !proof.Jittery && (p.bursts.observe(arrived, offset, step) >= 3*needed || p.level >= mostProof*proof.Length+p.longer)
	// A network's queue makes trends of its own.
	return !doubted && (inBand || onFloor && !p.proof.sinking() && (proof.Jittery || !p.proof.slides()))
}

func (p *pace) endWindow(now time.Duration) {
	if !p.steady {
		p.level = p.quickest.observe(point{now, p.least}, rush, 0)
	}
	if p.windowGain > -fastest.over(now-p.windowBegan) {
		p.draining, p.drained = p.draining+1, p.drained+p.windowGain
	} else {
		p.draining, p.drained = 0, 0
	}
	p.pictures, p.leastBefore, p.windowGain = 0, p.least, 0
	p.windows++
}

// lately returns the least offset of the last window or two.
func (p *pace) lately() time.Duration {
	if p.windows == 0 {
		return p.least
	}
	return min(p.least, p.leastBefore)
}
