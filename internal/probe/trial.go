package probe

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/prefetch"
	"github.com/steadycast/steadycast/internal/units"
)

// Question asks whether a link can carry Rate.
type Question struct {
	Rate units.Bitrate
	// Floor is a rate that the link is carrying now, or has just proved. The
	// trial works up from it, since what was proved last time may be gone.
	Floor units.Bitrate
	// Video is the rate that is sent whether or not there is a train.
	Video units.Bitrate
	// Limit is where the link was last found to end, or zero.
	Limit units.Bitrate
	// Audit is set when the rate is in use and the answer is presumed to be
	// yes: a no must then be seen more than once.
	Audit bool
	// Deep asks to look for a policer, which passes any short train.
	// Policed says that one has been met before.
	Deep, Policed bool
	// Contested says that the queue is full of other traffic, so that any train
	// raises it. Trains are then short, and a Slope up to Tolerance passes.
	Contested bool
	Tolerance float64
	// Unlikely says that such a train has failed before.
	Unlikely bool
	// Failed says that the rate has been in use, and was given up.
	Failed bool
}

// Answer is how a trial ended.
type Answer uint8

// The answers.
const (
	Pending Answer = iota
	Yes
	No
	Unclear
)

// Verdict is a trial's Answer and what it saw on the way.
type Verdict struct {
	Answer Answer
	// Capacity is the most that was seen to get through. It is the link's limit
	// if Saturated is set, and otherwise there is more.
	Capacity  units.Bitrate
	Saturated bool
	Policed   bool // the link dropped packets without queueing them
	Unsought  bool // there may be a policer, though the question was Deep
	Brittle   bool // it drops bursts, even of a rate that it carries
	// Share is the mean Slope of a contested trial.
	Share float64
	// Scatter is that of the last train at the rate in question.
	Scatter time.Duration
}

// Conditions are what the sender can allow a trial at the moment.
type Conditions struct {
	Gauge  *path.Gauge
	Budget time.Duration // the queue that a train may build
	Ready  bool          // a train may start
	Quota  *Quota
}

// A trial goes through up to three stages.
type stage uint8

const (
	// Scouts are too short to do harm whatever the link: each may go as far
	// above the floor as its budget allows, and raises the floor if it passes.
	scouting stage = iota
	// A link that shows no limit at twice the rate may be a policer with a full
	// bucket. One long train at that speed empties it.
	draining
	// That train is uneven, to spare the video. If it was dropped from its start,
	// an even one tells a policer from a queue of a packet or two.
	checking
	// Otherwise, a train at the rate itself must raise no queue. How fast a
	// faster one arrives would not do: it elbows other traffic aside, and reads high.
	holding
)

const (
	drainSpeed = 2
	// drainFor, at twice the rate, empties a bucket that holds 0.9 s of it.
	// A bucket that is known to be there is waited for longer.
	drainFor, drainKnownFor = time.Second, 2500 * time.Millisecond
	// A drain that overflows within atOnce is checked, so much faster than what got through.
	atOnce, checkFor, checkSpeed = 70 * time.Millisecond, 500 * time.Millisecond, 1.3
	// After so many drains that the relay has cut short, a policer is no longer looked for.
	maxCutDrains = 4
	// precision is the Slope error that a holding train aims for. A link that
	// must fail shows a slope of 2.5% or more.
	precision = 0.008
	// Beyond longLag, what a train adds before its first report comes can take all of a frame's spare time.
	longLag = 200 * time.Millisecond
	// flat is the Slope that clock drift and rounding can give an idle link.
	flat = 0.002
	// leastScout is enough bytes to hold several packets beside a full one of video.
	leastScout units.Bytes = 3500
	// maxTrains ends a trial that is getting nowhere.
	maxTrains, maxHolds = 32, 5
	// Scouts that rise one after another have met the limit, however noisy each
	// was. What each rises by beyond chanceRise is added up, in standard errors.
	chanceRise, maxRises = 0.75, 2.5
)

// Trial answers one Question.
type Trial struct {
	Question
	verdict Verdict
	stage   stage
	train   Train
	running bool
	rest    units.Instant // no train starts before this
	trains  int
	// cut says that the relay ended this train early, and cutDrains how many drains it has.
	cut       bool
	cutDrains int
	// scoutedGoal says that a scout has gone as fast as the train that will decide.
	scoutedGoal bool
	stretch     time.Duration // added to scouts, after one that was too short to tell
	rises       float64
	bucket      bucket
	spills      spills
	suspected   units.Bitrate // of a policer that is yet to be checked
	// The holding trains so far, pooled by the inverse of their variance.
	holds, counted int
	weight, slope  float64
}

// NewTrial returns a trial that has not yet sent anything.
func NewTrial(q Question) Trial { return Trial{Question: q, verdict: Verdict{Capacity: q.Floor}} }

// Order returns what the pacer should do now.
func (t *Trial) Order() Order {
	if !t.running {
		return Order{}
	}
	return t.train.Order
}

// Capacity returns the most that has been seen to get through so far.
func (t *Trial) Capacity() units.Bitrate { return t.verdict.Capacity }

// Prefetch fetches what is read of a trial that is over.
func (t *Trial) Prefetch() { prefetch.Of(&t.verdict) }

// Interrupt stops the train in progress, if any. The trial goes on.
func (t *Trial) Interrupt(now units.Instant) {
	t.cut = t.cut || t.running && now < t.train.Until
	t.train.Stop(now)
}

// Take learns from one report.
func (t *Trial) Take(now units.Instant, samples []path.Sample, g *path.Gauge) {
	if !t.running {
		return
	}
	t.train.Take(now, samples, g)
	if t.stage == draining {
		// Once the policer has shown its rate, go on only while it is too close to call.
		if r := t.train.Reading(g); r.Overflow != 0 && t.callable(r, 1) {
			t.train.Stop(now)
		}
	}
}

// callable reports whether an overflow's rate is known well enough to answer
// by, with a larger lenience for less well.
func (t *Trial) callable(r Reading, lenience float64) bool {
	off, err := math.Abs(float64(r.Overflow)/float64(t.Rate)-1), t.train.overflow.error()/lenience
	return off > 4*err+0.02 || err < precision
}

// Advance judges a train that is done and starts the next.
func (t *Trial) Advance(now units.Instant, c Conditions, random *rand.Rand, ids *IDs) Verdict {
	if t.running && t.train.Done(now) {
		t.running = false
		r := t.train.Reading(c.Gauge)
		switch t.stage {
		case scouting:
			t.scouted(r)
		case draining:
			t.drained(r)
		case checking:
			t.checked(r)
		case holding:
			t.held(r)
			if t.Audit {
				// Whatever spoilt this train should be over before the next.
				t.rest = now.Add(time.Duration((0.3 + random.Float64()) * float64(time.Second)))
			}
		}
		if t.verdict.Answer == Pending && (t.trains == maxTrains || t.holds == maxHolds) {
			t.verdict.Answer = Unclear
		}
	}
	if t.verdict.Answer == Pending && !t.running && c.Ready && now >= t.rest && c.Quota.take() {
		t.start(now, c, ids.Next())
	}
	return t.verdict
}

// goal returns the rate of the train that will decide.
func (t *Trial) goal() units.Bitrate {
	if t.Deep {
		return t.Rate * drainSpeed
	}
	return t.Rate
}

func (t *Trial) drainFor() time.Duration {
	if t.Question.Policed && t.Limit < t.goal() {
		return drainKnownFor
	}
	return drainFor
}

func (t *Trial) start(now units.Instant, c Conditions, id path.TrainID) {
	g, goal := c.Gauge, t.goal()
	// reach is the fastest that a train may go if nothing stops it for so long.
	reach := func(blind time.Duration) units.Bitrate {
		return t.verdict.Capacity.Times(1 + float64(c.Budget)/float64(blind))
	}
	// Newcomers who share a queue would overflow it with their drains. So once a
	// scout has seemed to rise, a drain waits for one at its own speed that does not.
	unproved := goal > reach(g.Lag) || t.Deep && t.rises > 0
	// One noisy scout can make a link seem to have grown. If it has not, a long train would
	// overshoot its old limit by far before any report could stop it, so a second must agree.
	// A policer has no queue to overshoot into.
	if t.surprising() && !t.Audit && !t.Question.Policed && t.Limit.TimeFor((goal-t.Limit).In(g.Lag)) > 3*c.Budget {
		unproved = true
	}
	t.running, t.cut = true, false
	t.trains++
	if now.Sub(t.train.Until) > g.Lag+atOnce {
		t.suspected = 0 // a bucket has had time to fill, and would swallow the check
	}
	switch {
	case t.Contested && (t.Audit || goal <= reach(shortest)):
		length := max(time.Duration(float64(c.Budget)/t.Tolerance), shortest)
		t.stage, t.train = holding, NewTrain(now, id, goal, min(length, 3*shortest), c.Budget)
	case t.suspected != 0:
		t.stage, t.train = checking, NewTrain(now, id, t.suspected.Times(checkSpeed), checkFor, c.Budget)
	case unproved && !t.verdict.Saturated && !t.scoutedGoal && (t.Deep || !t.Audit):
		// Long enough that using up the budget stands four errors clear of the noise.
		ratio := 4 * float64(g.Noise) / float64(c.Budget)
		length := min(max(time.Duration(12*ratio*ratio*float64(correlated(g.Noise))), shortest), 300*time.Millisecond)
		length = max(length, t.verdict.Capacity.TimeFor(leastScout)-c.Budget) + t.stretch
		t.stage, t.train = scouting, NewTrain(now, id, min(goal, reach(min(length, g.Lag))), length, c.Budget)
	case t.Deep:
		t.stage, t.train = draining, NewTrain(now, id, goal, t.drainFor(), c.Budget)
		t.train.Guard = t.Floor
	default:
		length := min(max(LengthFor(precision, g.Noise), 250*time.Millisecond), time.Second)
		if t.surprising() && t.holds == 0 && !t.Audit && !t.Question.Policed && g.Lag > longLag {
			// Even two scouts can be wrong, so the first train is no longer than the old limit can bear.
			if bearable := (goal - t.Limit).TimeFor(t.Limit.In(c.Budget)); bearable < g.Lag {
				length = max(bearable, shortest)
			}
		}
		// A link with room to spare shows no slope, just as one that barely fits.
		// Going a little faster, and allowing as much, sets the two apart.
		t.Tolerance = min(g.Noise.Seconds()/0.2, 2.5*precision)
		t.stage, t.train = holding, NewTrain(now, id, goal.Times(1+t.Tolerance), length, c.Budget)
	}
}
