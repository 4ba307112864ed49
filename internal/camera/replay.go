package camera

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// datedUnit is a unit with what was known of its picture's age when it came.
type datedUnit struct {
	ingest.Unit
	captured time.Time // zero if that cannot be told
	late     bool
	nth      int // of its stream, from 1
}

// came returns when its last byte did.
func (u datedUnit) came() time.Time { return cmp.Or(u.Came, u.Arrived) }

// A replay that outgrows either is emptied, and a decoder must then wait for the next keyframe.
const mostReplayBytes, mostReplayUnits = 16 << 20, 1200

// Units that a ledger is owed have more room, and beyond that their source waits. It is two seconds of raw 720p.
const mostOwedBytes, mostOwedUnits = 96 << 20, 20_000

// replay keeps a stream's units from the last at which a decoder can start. It is also that decoder's queue:
// one that falls behind by more than the deadline goes on from the newest keyframe, and the stream never waits for it.
type replay struct {
	waits time.Duration // a unit for its decoder, if longer than the deadline
	keeps bool          // the units that have a Format, until a ledger lets them go

	mu      sync.Mutex
	units   []datedUnit
	bytes   int
	dropped int // units before those
	// The number of the unit to start at, and of the last keyframe.
	start, key int
	grown      chan struct{}    // closed by the next unit, if a reader waits
	resumed    time.Time        // after a silence, which is no wait for a decoder
	steps      [2]time.Duration // between the last units' timestamps
	// The first unit that is kept for a ledger, if any is, and the last that a decoder has been given.
	kept, given int
	failed      error // why there will be none
}

// add takes the next unit. A gradual keyframe only begins a refresh, so the one before it is needed too.
func (r *replay) add(u datedUnit, gradual bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if u.nth = r.dropped + len(r.units) + 1; r.waits > 0 && len(r.units) > 0 && u.Arrived.Sub(r.units[len(r.units)-1].Arrived) > sourcePatience {
		r.resumed = u.Arrived
	}
	if n := len(r.units); n > 0 {
		r.steps = [2]time.Duration{u.DTS - r.units[n-1].DTS, r.steps[0]}
	}
	r.units, r.bytes = append(r.units, u), r.bytes+len(u.Data)
	if u.Key && gradual && r.key > r.dropped {
		r.start, r.key = r.key, u.nth
	} else if u.Key {
		r.start, r.key = u.nth, u.nth
	}
	if r.keeps && u.Format != nil && r.kept == 0 {
		r.kept = u.nth
	}
	for len(r.units) > 1 && !r.owes(r.units[0]) {
		oldest := r.units[0]
		needed := r.dropped+1 == r.start || min(u.Arrived.Sub(oldest.Arrived), u.Arrived.Sub(r.resumed)) <= max(r.waits, media.Deadline)
		if needed && r.bytes <= mostReplayBytes && len(r.units) <= mostReplayUnits {
			break
		}
		r.units[0] = datedUnit{}
		r.units, r.bytes, r.dropped = r.units[1:], r.bytes-len(oldest.Data), r.dropped+1
	}
	r.wake()
}

// owes reports whether a unit is kept for a ledger. One that has been decoded is not, once there is no room. The lock is held.
func (r *replay) owes(u datedUnit) bool {
	roomy := r.bytes <= mostOwedBytes+mostReplayBytes && len(r.units) <= mostOwedUnits+mostReplayUnits
	return r.kept > 0 && u.nth >= r.kept && (roomy || u.nth > r.given)
}

// awaitRoom returns once there is some for another unit that is owed, or none is any longer.
func (r *replay) awaitRoom(ctx context.Context, settled <-chan struct{}) {
	for ctx.Err() == nil && !isClosed(settled) && r.full() {
		time.Sleep(time.Millisecond)
	}
}

func (r *replay) full() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.kept > 0 && r.given < r.dropped+len(r.units)
	return waiting && (r.bytes > mostOwedBytes || len(r.units) > mostOwedUnits)
}

func (r *replay) keepFrom(nth int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept = max(r.kept, nth)
}

func (r *replay) keptFrom() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.kept
}

// keyframeAfter returns the number of the first that follows the nth unit, or else of the last if that is not kept from already, or 0.
func (r *replay) keyframeAfter(nth int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, u := range r.units {
		if u.Key && u.nth > r.kept && (u.nth > nth || u.nth == r.key) {
			return u.nth
		}
	}
	return 0
}

// end says why the stream has. A reader is told once it has had every unit.
func (r *replay) end(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed = why
	r.wake()
}

func (r *replay) wake() {
	if r.grown != nil {
		close(r.grown)
		r.grown = nil
	}
}

// at returns the unit with a number, or the one to start at if that is gone or 0. If there is none yet, it returns what to wait for.
func (r *replay) at(next int) (datedUnit, <-chan struct{}, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if next <= r.dropped {
		next = r.start
	}
	if next > r.dropped && next <= r.dropped+len(r.units) {
		return r.units[next-r.dropped-1], nil, nil
	}
	if r.grown == nil {
		r.grown = make(chan struct{})
	}
	return datedUnit{}, r.grown, r.failed
}

// await is at for a reader that waits.
func (r *replay) await(ctx context.Context, next int) (datedUnit, error) {
	for {
		u, grown, err := r.at(next)
		if grown == nil || err != nil {
			return u, err
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return u, context.Cause(ctx)
		}
	}
}

// keyframeFor returns the number of the keyframe from which most units after the nth can be decoded, or 0 if there is no such unit.
func (r *replay) keyframeFor(nth int) (key int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, u := range r.units {
		if nth > 0 && u.Key && u.nth <= r.start && (key == 0 || u.nth <= nth) {
			key = u.nth
		}
	}
	return key
}

// shownFrom returns the number of the first unit that is shown no sooner than one is decoded. It looks back no further than B-frames reach.
func (r *replay) shownFrom(last datedUnit) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := last.nth
	for nth := last.nth - 1; nth > max(r.dropped, last.nth-mostReordered); nth-- {
		u := r.units[nth-r.dropped-1]
		if u.DTS > last.DTS && !u.NoDTS { // its timestamps have begun again since
			break
		}
		if u.PTS >= last.DTS {
			first = nth
		}
	}
	return first
}

// newest returns the last unit, of which there must be one.
func (r *replay) newest() datedUnit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.units[len(r.units)-1]
}

// showsInterval is how many units it takes to. The first two may come together.
const showsInterval = 4

// interval returns how far apart its last units have been at least. A single stall does not move that.
func (r *replay) interval() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(r.steps[0], r.steps[1])
}

// replayReader is one decoder's place in a replay.
type replayReader struct {
	replay    *replay
	first     int // the unit to begin at, or 0 for the last keyframe
	nth       int
	opening   datedUnit    // its first, without its Data
	flushed   bool         // its decoder has had its last, and has given all that it could
	skippedTo atomic.Int64 // the unit that it last did

	mu     sync.Mutex
	order  showingOrder
	inside []datedUnit // whose pictures are yet to come out
	bytes  int
}

func (r *replayReader) read(ctx context.Context) (ingest.Unit, error) {
	next := r.first
	if r.nth > 0 {
		next = r.nth + 1
	}
	u, err := r.replay.await(ctx, next)
	if err != nil {
		return ingest.Unit{}, err
	}
	if u.Lost = u.Lost && r.nth > 0; r.nth > 0 && u.nth != r.nth+1 {
		u.Lost = true
		r.skippedTo.Store(int64(u.nth))
	}
	unit := u.Unit
	if u.Format != nil { // nothing is sent as it is
		u.Data = nil
	}
	if r.nth == 0 {
		r.opening, r.opening.Data = u, nil
	}
	r.nth = u.nth
	r.replay.mu.Lock()
	r.replay.given = u.nth
	r.replay.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.order.add(u)
	r.inside, r.bytes = append(r.inside, u), r.bytes+len(u.Data)
	for len(r.inside) > mostInside || r.bytes > mostReplayBytes {
		r.forget(0, 1)
	}
	return unit, nil
}

// mostInside is more units than a decoder's pipe and its queues hold, however small they are.
const mostInside = 8192

// awaitsSource reports whether its decoder has been given all that has come, and holds no more of that than it may need to.
func (r *replayReader) awaitsSource() bool {
	r.replay.mu.Lock()
	given := r.replay.failed == nil && r.replay.given == r.replay.dropped+len(r.replay.units)
	r.replay.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	return given && len(r.inside) <= 2*mostReordered
}

// placeOf returns the unit whose timestamp and arrival a picture is to have, given its own, and how deep B-frames nest.
func (r *replayReader) placeOf(u datedUnit, depth int) datedUnit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.order.next(u, depth)
}

// unitOf returns the unit of a picture that has come out. Of two with its timestamp that is the older, so no picture seems too young.
func (r *replayReader) unitOf(stamp time.Duration) (u datedUnit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at := slices.IndexFunc(r.inside, func(u datedUnit) bool { return ticks(u.PTS) == ticks(stamp) }); at >= 0 {
		u = r.inside[at]
		r.forget(at, at+1)
		r.forget(0, max(0, at-mostReordered)) // which gave none
	}
	return u
}

func (r *replayReader) forget(from, to int) {
	for _, u := range r.inside[from:to] {
		r.bytes -= len(u.Data)
	}
	r.inside = slices.Delete(r.inside, from, to)
}

// showingOrder serves a Format that is Unordered. Its pictures come out of a decoder in another order than their
// timestamps have, so each takes the earliest that is left.
type showingOrder struct{ left []datedUnit }

func (o *showingOrder) add(u datedUnit) {
	secondField := len(o.left) > 0 && o.left[len(o.left)-1].PTS == u.PTS
	if u.Format != nil && u.Format.Unordered && !secondField {
		o.left = append(o.left[max(0, len(o.left)-mostInside):], u)
	}
}

// next takes a picture's own unit. Those that are further before it than B-frames explain have given none.
func (o *showingOrder) next(own datedUnit, depth int) (u datedUnit) {
	if own.Format == nil || !own.Format.Unordered {
		return own
	}
	if own.Key {
		depth = 0
	}
	if at := slices.IndexFunc(o.left, func(u datedUnit) bool { return u.nth == own.nth }); at > depth {
		o.left = o.left[at-depth:]
	}
	if len(o.left) == 0 {
		return own
	}
	u, o.left = o.left[0], o.left[1:]
	return u
}
