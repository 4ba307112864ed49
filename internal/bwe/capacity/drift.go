package capacity

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

// The constants were chosen on recorded drives, and against steady links of every kind: see journal/decisions/layers/links-that-fade.md.
const (
	// The rate has moved once a reading is surely leastMove times over or under the one at its last move.
	leastMove = 1.2
	// A link drifts once it has moved three times within movesWithin. One that steps from rate to rate does not.
	movesWithin = 10 * time.Second
	// A fast one gives readings only in its fades, so a viewer's has longer for them, and its range is kept for longer at one rate.
	// A camera's uplink would then follow each relapse of a link that steps, and take all its viewers along.
	viewersMovesWithin, viewersRangeMemory = 18 * time.Second, 45 * time.Second
	// A reading that straddles a step lies between its two rates, so moves within oneMove count once.
	oneMove = 500 * time.Millisecond
	// It must also have ranged by more than a share of a fair queue does, as neighbours come and go.
	leastRange = 2.6
	// And it must have been under ample, above which the top layer fits whatever the link does.
	ample = 4400 * units.Kbps
	// Pairs pass a shaper at any rate from its own up, by the state of its bucket. So there only a fall to underShaper of its rate counts.
	underShaper = 0.75
	// A slow link delays a lone packet too, by about half of a pair's spacing. A fair queue spaces a pair by a turn of every busy
	// neighbour, but lets a lone packet straight through (RFC 8290). So the last loneReadings
	// that were under slowReading must have shown leastLone of it.
	leastLone, loneReadings, slowReading = 0.3, 4, 6 * units.Mbps
	// A reading that shows under straightThrough is a fair queue's. For sharedFor after that, or after a crowd, neighbours account for any move.
	straightThrough, sharedFor = 0.1, 30 * time.Second
	// A link that has drifted is remembered for driftMemory, since a fast one seldom gives a reading.
	// Meanwhile it is left to the probes once it has been read at one rate for settledFor, but only until its next move.
	settledFor, driftMemory = 20 * time.Second, 2 * time.Minute
)

// drift tells a link whose rate keeps moving, as a radio's does in a van, from one that has a rate.
type drift struct {
	until   units.Instant // it is remembered
	settled bool
	shaped  units.Bitrate // the rate of a shaper that probes have found, or zero
	shared  units.Instant // until when neighbours account for its moves

	last             reading          // at the newest move
	moves            [3]units.Instant // the newest first
	slowest, fastest units.Bitrate    // that the link has surely been, since it last kept a rate
	lone             float64          // the mean of the slow readings
}

// add takes a reading of a camera's link, or of a viewer's.
func (d *drift) add(now units.Instant, r reading, toViewer bool) {
	within, memory := movesWithin, movesWithin
	if toViewer {
		within, memory = viewersMovesWithin, viewersRangeMemory
	}
	still := now.Sub(d.moves[0])
	moved := r.low > d.last.high.Times(leastMove) || r.high.Times(leastMove) < d.last.low
	if d.slowest == 0 || !moved && still > memory {
		d.slowest, d.fastest = r.most, r.low
	}
	d.slowest, d.fastest = min(d.slowest, r.most), max(d.fastest, r.low)
	if r.high < slowReading {
		d.lone += (r.lone - d.lone) / loneReadings
	}
	if r.low < slowReading && r.lone < straightThrough {
		d.shared = now.Add(sharedFor)
	}
	d.settled = !moved && still > settledFor
	if moved && d.last != (reading{}) && still > oneMove {
		d.moves = [3]units.Instant{now, d.moves[0], d.moves[1]}
	}
	if moved {
		d.last = r
	}
	restless := d.moves[2] != 0 && now.Sub(d.moves[2]) < within
	slow := d.slowest < ample && (d.shaped == 0 || d.slowest < d.shaped.Times(underShaper))
	wide := slow && d.fastest > d.slowest.Times(leastRange)
	fades := wide && d.lone >= leastLone && now >= d.shared
	if restless && (fades || now < d.until) {
		d.until = now.Add(driftMemory)
	}
}

// crowded starts afresh, since the link is known to carry other viewers.
func (d *drift) crowded(now units.Instant) { *d = drift{shared: now.Add(sharedFor)} }

// holds reports whether the link is taken to drift.
func (d *drift) holds(now units.Instant) bool { return now < d.until && !d.settled }
