package upload

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// Of the packets that meet a full queue or an empty bucket, about this share
	// begin a run of losses. A radio's fade is one run, however long.
	overflowRuns = 0.15
	// Chance is taken to begin a run for a share of packets within these bounds.
	leastChance, mostChance = 0.002, 0.05
	// An overflow is believed at odds of e^certain to one. The odds stop rising
	// soon after, so that its end is seen as quickly.
	certain, mostOdds = 9, 12
	// It is over, too, when nothing has been lost for this long.
	overflowGap = 400 * time.Millisecond
	// A run longer than this is an outage.
	longestRun   = 16
	chanceMemory = 30 * time.Second
	// leastMeasure is how long a link must be full to show its rate, jitter aside.
	leastMeasure = 30 * time.Millisecond
)

// losses tells an uplink that overflows from one that loses packets by chance,
// with Page's cumulative sum test, and measures both.
type losses struct {
	usual tally
	run   int // the losses in a row so far
	at    units.Instant

	// The rest is about the losses since the odds were last even.
	odds        float64 // their logarithm
	overflowing bool
	suspect     tally
	// At each drop the bucket was empty or the queue full. So between the first and
	// the last, the link passed exactly its rate, to within a packet.
	from, to      units.Instant
	passed, since units.Bytes
}

type tally struct{ packets, lost, runs float64 }

func (t *tally) add(more tally, weight float64) {
	*t = tally{weight*t.packets + more.packets, weight*t.lost + more.lost, weight*t.runs + more.runs}
}

// add takes each reported packet, in the order of sending, and the queue then. What is lost
// behind a queue is never put down to chance.
func (l *losses) add(s *path.Sample, queue time.Duration) {
	chance := min(max((l.usual.runs+1)/(l.usual.packets+100), leastChance), mostChance)
	if s.Lost {
		if l.run++; l.run == 1 {
			l.odds = min(l.odds+math.Log(overflowRuns/chance), mostOdds)
		}
		if l.from == 0 {
			l.from, l.since = s.At.Add(queue), 0
		}
		l.to, l.passed, l.since = s.At.Add(queue), l.passed+l.since, 0
		return
	}
	if queue == 0 && l.run <= longestRun {
		l.suspect.add(tally{float64(1 + l.run), float64(l.run), float64(min(l.run, 1))}, 1)
	}
	l.run, l.since = 0, l.since+units.Bytes(s.Size)
	l.odds -= overflowRuns - chance
	l.overflowing = l.overflowing || l.odds >= certain
	if l.odds <= 0 || l.overflowing && (l.odds < certain/2 || s.At.Sub(l.to) > overflowGap) {
		l.settle(s.At, chance)
	}
}

// settle puts the losses so far down to chance, or to an overflow that has ended.
// Even then they count a little, or a very lossy link would never be known for one.
func (l *losses) settle(now units.Instant, chance float64) {
	if l.overflowing {
		runs := min(l.suspect.runs, 1.2*chance*l.suspect.packets)
		l.suspect.lost, l.suspect.runs = runs*l.burst(), runs
	}
	l.usual.add(l.suspect, kept(min(now.Sub(l.at).Abs(), time.Second), chanceMemory))
	*l = losses{usual: l.usual, at: now}
}

// forget drops what is known of an overflow, whose cause is gone.
func (l *losses) forget() { *l = losses{usual: l.usual, at: l.at} }

// limit returns the link's rate, if it has been overflowing for long enough to show that.
func (l *losses) limit() (rate units.Bitrate, ok bool) {
	span := l.to.Sub(l.from)
	if !l.overflowing || span < leastMeasure {
		return 0, false
	}
	return l.passed.Over(span).Times(1 / (1 - l.share())), true // what chance lost had its turn on the link too
}

// share returns the share of packets that chance loses.
func (l *losses) share() float64 { return min(l.runs()*l.burst(), 0.2) }

// runs returns the share of packets at which chance begins a run.
func (l *losses) runs() float64 { return l.usual.runs / max(l.usual.packets, 100) }

// burst returns the mean length of those runs.
func (l *losses) burst() float64 { return (l.usual.lost + 1) / (l.usual.runs + 1) }
