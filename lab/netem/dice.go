package netem

import (
	"math"
	"math/rand/v2"
)

// purpose names a random stream. Each effect draws from its own, so turning one
// on, or sending more packets, leaves the others' draws as they were.
type purpose uint64

const (
	forLoss purpose = iota
	forJitter
	forBatch
	forReorder
	forDuplicate
	forCross // and upward, one for each source
	// forTCP is added to a TCP source's purpose, for all its draws but loss.
	forTCP purpose = 1 << 32
)

// dice makes the random streams of one direction of one link.
type dice struct{ seed, direction uint64 }

func (d dice) stream(p purpose) *rand.Rand {
	// Neighbouring seeds are the rule here, so scramble them first.
	scramble := rand.NewPCG(d.seed, uint64(p)<<1|d.direction)
	scramble.Uint64()
	return rand.New(rand.NewPCG(scramble.Uint64(), scramble.Uint64()))
}

// runLength draws how many trials fail before one with the given chance succeeds.
func runLength(random *rand.Rand, chance float64) int64 {
	if chance >= 1 {
		return 0
	}
	return int64(min(random.ExpFloat64()/-math.Log1p(-chance), 1<<62))
}

// lottery picks a share of packets independently. It draws the distance to the
// next winner, so that all the others cost a subtraction.
type lottery struct {
	share  float64
	misses int64
	random *rand.Rand
}

func newLottery(share float64, d dice, p purpose) lottery {
	if share <= 0 {
		return lottery{misses: math.MaxInt64}
	}
	random := d.stream(p)
	return lottery{share, runLength(random, share), random}
}

func (l *lottery) wins() bool {
	if l.misses--; l.misses >= 0 {
		return false
	}
	l.misses = runLength(l.random, l.share)
	return true
}
