package netem

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// randomLoss picks the packets to lose. It is asked about them in order of time.
type randomLoss interface{ loses(at units.Instant) bool }

// newRandomLoss returns the loss that one user of a lane meets. Bursts in time hit
// all users at once, and so come from the lane's stream and not the user's own.
func newRandomLoss(loss Loss, start units.Instant, d dice, own purpose) randomLoss {
	if loss.Lasts > 0 && 0 < loss.Rate && loss.Rate < 1 {
		return newFading(loss, start, d.stream(forLoss))
	}
	return newGilbert(loss, d, own)
}

// gilbert loses every packet in its bad state and none in its good one.
type gilbert struct {
	onset    lottery // of a burst, for each packet that follows a delivered one
	recovery float64 // the chance that a lost packet is the last of its burst
	left     int64   // of this burst, and the delivered packet that ends it
}

func newGilbert(loss Loss, d dice, p purpose) *gilbert {
	if loss.Rate >= 1 {
		return &gilbert{left: math.MaxInt64}
	}
	// Independent losses already come 1/(1-rate) in a row: the least burst.
	recovery := min(1/max(loss.Burst, 1), 1-loss.Rate)
	return &gilbert{onset: newLottery(recovery*loss.Rate/(1-loss.Rate), d, p), recovery: recovery}
}

func (g *gilbert) loses(units.Instant) bool {
	if g.left > 0 {
		g.left--
		return g.left > 0
	}
	if !g.onset.wins() {
		return false
	}
	g.left = 1 + runLength(g.onset.random, g.recovery)
	return true
}

// fading is gilbert in continuous time: the states last as long however many
// packets are sent, so a repair that comes too soon is lost in the same burst.
type fading struct {
	good, bad   float64       // mean nanoseconds
	from, until units.Instant // the present burst, or the next
	random      *rand.Rand
}

func newFading(loss Loss, start units.Instant, random *rand.Rand) *fading {
	f := &fading{bad: float64(loss.Lasts), good: float64(loss.Lasts) * (1 - loss.Rate) / loss.Rate, from: start, until: start, random: random}
	if random.Float64() < loss.Rate { // start as if it had been running for long
		f.until = start.Add(f.draw(f.bad))
	}
	return f
}

func (f *fading) draw(mean float64) time.Duration {
	const longest = 1 << 60 // well short of overflow
	return time.Duration(min(f.random.ExpFloat64()*mean, longest))
}

func (f *fading) loses(at units.Instant) bool {
	for f.until <= at {
		f.from = f.until.Add(f.draw(f.good))
		f.until = f.from.Add(f.draw(f.bad))
	}
	return f.from <= at
}
