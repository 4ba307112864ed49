package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// The constants were chosen on recorded drives, and against steady links of every kind: see journal/links-that-fade.md.
const (
	// The rate has moved once a reading is surely leastMove times over or under the one at its last move.
	leastMove = 1.2
	// A link drifts once it has moved three times within movesWithin. One that steps from rate to rate does not.
	movesWithin = 10 * time.Second
	// A reading that straddles a step lies between its two rates, so moves within oneMove count once.
	oneMove = 500 * time.Millisecond
	// It must also have ranged by more than a fair queue does, when that gives half of the link to a neighbour.
	leastRange = 2.05
	// And it must have been under ample, above which every layer fits whatever the link does.
	ample = 6 * units.Mbps
	// It has settled once it is read at the same rate for settledFor. A fast link seldom gives a reading, so silence counts only after driftMemory.
	settledFor, driftMemory = 20 * time.Second, 2 * time.Minute
)

// drift tells a link whose rate keeps moving, as a radio's does in a van, from one that has a rate.
type drift struct {
	found            bool
	last             reading          // at the newest move
	moves            [3]units.Instant // the newest first
	since            units.Instant    // when the rate last moved, or was first read
	slowest, fastest units.Bitrate    // that the link has surely been, since it last kept a rate
}

// add takes a reading of the link.
func (d *drift) add(now units.Instant, r reading) {
	moved := r.low > d.last.high.Times(leastMove) || r.high.Times(leastMove) < d.last.low
	if d.lapsed(now) || !moved && d.settled(now) {
		*d = drift{last: r, since: now, slowest: r.most, fastest: r.low}
		return
	}
	d.slowest, d.fastest = min(d.slowest, r.most), max(d.fastest, r.low)
	if moved {
		d.last, d.since = r, now
	}
	if moved && now.Sub(d.moves[0]) > oneMove {
		d.moves = [3]units.Instant{now, d.moves[0], d.moves[1]}
	}
	restless := d.moves[2] != 0 && now.Sub(d.moves[2]) < movesWithin
	wide := d.slowest < ample && d.fastest > d.slowest.Times(leastRange)
	d.found = d.found || restless && wide
}

func (d *drift) lapsed(now units.Instant) bool { return d.since == 0 || now.Sub(d.since) > driftMemory }

func (d *drift) settled(now units.Instant) bool {
	if d.found {
		return now.Sub(d.since) > settledFor
	}
	return now.Sub(d.since) > movesWithin
}

// holds reports whether the link is taken to drift.
func (d *drift) holds(now units.Instant) bool { return d.found && !d.lapsed(now) }
