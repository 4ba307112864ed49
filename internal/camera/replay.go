package camera

import (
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

// A replay that outgrows either is emptied, and a decoder must then wait for the next keyframe.
const mostReplayBytes, mostReplayUnits = 16 << 20, 1200

// replay keeps a stream's units from the last at which a decoder can start. It is also that decoder's queue:
// one that falls behind by more than the deadline goes on from the newest keyframe, and the stream never waits for it.
type replay struct {
	waits time.Duration // a unit for its decoder, if longer than the deadline

	mu      sync.Mutex
	units   []datedUnit
	bytes   int
	dropped int // units before those
	// The number of the unit to start at, and of the last keyframe.
	start, key int
	grown      chan struct{}    // closed by the next unit, if a reader waits
	resumed    time.Time        // after a silence, which is no wait for a decoder
	steps      [2]time.Duration // between the last units' timestamps
	failed     error            // why there will be none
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
	for {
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
	skippedTo atomic.Int64 // the unit that it last did

	mu     sync.Mutex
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
	r.nth = u.nth
	r.mu.Lock()
	defer r.mu.Unlock()
	r.inside, r.bytes = append(r.inside, u), r.bytes+len(u.Data)
	for len(r.inside) > mostReplayUnits || r.bytes > mostReplayBytes {
		r.forget(0, 1)
	}
	return u.Unit, nil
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
