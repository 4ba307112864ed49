package source

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/bitstream"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Unit is a unit with what was known of its picture's age when it came.
type Unit struct {
	ingest.Unit
	Dated time.Time // its capture, or zero if that cannot be told
	Late  bool
	// Passable says that it may be sent to viewers as it is, if its picture proves whole.
	Passable bool
	Nth      int // of its stream, from 1
}

// LastByte returns when that came.
func (u Unit) LastByte() time.Time { return cmp.Or(u.Came, u.Arrived) }

// A replay that outgrows either is emptied, and a decoder must then wait for the next keyframe.
const mostReplayBytes, mostReplayUnits = 16 << 20, 1200

// Units that a ledger is owed have more room, and beyond that their source waits. It is two seconds of raw 720p.
const mostOwedBytes, mostOwedUnits = 96 << 20, 20_000

// Replay keeps a stream's units from the last at which a decoder can start. It is also that decoder's queue:
// one that falls behind by more than the deadline goes on from the newest keyframe, and the stream never waits for it.
type Replay struct {
	waits time.Duration // a unit for its decoder, if longer than the deadline
	keeps bool          // the units that have a Format, until a ledger lets them go

	mu      sync.Mutex
	units   []Unit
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
	unmarked    bool  // neither a keyframe nor the unit after it had a display orientation, the last time that both came
}

// Add takes the next unit. A gradual keyframe only begins a refresh, so the one before it is needed too.
func (r *Replay) Add(u Unit, gradual bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if u.Nth = r.dropped + len(r.units) + 1; r.waits > 0 && len(r.units) > 0 && u.Arrived.Sub(r.units[len(r.units)-1].Arrived) > SourcePatience {
		r.resumed = u.Arrived
	}
	if n := len(r.units); n > 0 {
		last := r.units[n-1]
		r.steps = [2]time.Duration{u.DTS - last.DTS, r.steps[0]}
		if last.Key && u.Codec == ingest.H264 {
			r.unmarked = !bitstream.Marked(last.Data) && !bitstream.Marked(u.Data)
		}
	}
	r.units, r.bytes = append(r.units, u), r.bytes+len(u.Data)
	if u.Key && gradual && r.key > r.dropped {
		r.start, r.key = r.key, u.Nth
	} else if u.Key {
		r.start, r.key = u.Nth, u.Nth
	}
	if r.keeps && u.Format != nil && r.kept == 0 {
		r.kept = u.Nth
	}
	for len(r.units) > 1 && !r.owes(r.units[0]) {
		oldest := r.units[0]
		needed := r.dropped+1 == r.start || min(u.Arrived.Sub(oldest.Arrived), u.Arrived.Sub(r.resumed)) <= max(r.waits, media.Deadline)
		if needed && r.bytes <= mostReplayBytes && len(r.units) <= mostReplayUnits {
			break
		}
		r.units[0] = Unit{}
		r.units, r.bytes, r.dropped = r.units[1:], r.bytes-len(oldest.Data), r.dropped+1
	}
	r.wake()
}

// owes reports whether a unit is kept for a ledger. One that has been decoded is not, once there is no room. The lock is held.
func (r *Replay) owes(u Unit) bool {
	roomy := r.bytes <= mostOwedBytes+mostReplayBytes && len(r.units) <= mostOwedUnits+mostReplayUnits
	return r.kept > 0 && u.Nth >= r.kept && (roomy || u.Nth > r.given)
}

// awaitRoom returns once there is some for another unit that is owed, or none is any longer.
func (r *Replay) awaitRoom(ctx context.Context, settled <-chan struct{}) {
	for ctx.Err() == nil && !isClosed(settled) && r.full() {
		time.Sleep(time.Millisecond)
	}
}

func (r *Replay) full() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting := r.kept > 0 && r.given < r.dropped+len(r.units)
	return waiting && (r.bytes > mostOwedBytes || len(r.units) > mostOwedUnits)
}

func (r *Replay) keepFrom(nth int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.kept = max(r.kept, nth)
}

func (r *Replay) keptFrom() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.kept
}

// keyframeAfter returns the number of the first that follows the nth unit, or else of the last if that is not kept from already, or 0.
func (r *Replay) keyframeAfter(nth int) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, u := range r.units {
		if u.Key && u.Nth > r.kept && (u.Nth > nth || u.Nth == r.key) {
			return u.Nth
		}
	}
	return 0
}

// End says why the stream has. A reader is told once it has had every unit.
func (r *Replay) End(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failed = why
	r.wake()
}

func (r *Replay) wake() {
	if r.grown != nil {
		close(r.grown)
		r.grown = nil
	}
}

// at returns the unit with a number, or the one to start at if that is gone or 0. If there is none yet, it returns what to wait for.
func (r *Replay) at(next int) (Unit, <-chan struct{}, error) {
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
	return Unit{}, r.grown, r.failed
}

// Await waits for the unit with a number, or gives the one to start at if that is gone or 0.
func (r *Replay) Await(ctx context.Context, next int) (Unit, error) {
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
func (r *Replay) keyframeFor(nth int) (key int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, u := range r.units {
		if nth > 0 && u.Key && u.Nth <= r.start && (key == 0 || u.Nth <= nth) {
			key = u.Nth
		}
	}
	return key
}

// shownFrom returns the number of the first unit that is shown no sooner than one is decoded. It looks back no further than B-frames reach.
func (r *Replay) shownFrom(last Unit) int {
	r.mu.Lock()
	defer r.mu.Unlock()
	first := last.Nth
	for nth := last.Nth - 1; nth > max(r.dropped, last.Nth-verify.MostReordered); nth-- {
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

// Newest returns the last unit, of which there must be one.
func (r *Replay) Newest() Unit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.units[len(r.units)-1]
}

// showsInterval is how many units it takes to. The first two may come together.
const showsInterval = 4

// interval returns how far apart its last units have been at least. A single stall does not move that.
func (r *Replay) interval() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(r.steps[0], r.steps[1])
}

// Reader is one decoder's place in a replay.
type Reader struct {
	replay  *Replay
	first   int // the unit to begin at, or 0 for the last keyframe
	nth     int
	opening Unit // its first, without its Data
	// Flushed is for its decoder to set, once that has had the last unit and has given all that it could.
	Flushed   bool
	SkippedTo atomic.Int64 // the unit that it last did

	mu     sync.Mutex
	order  showingOrder
	inside []Unit // whose pictures are yet to come out
	bytes  int
}

// Read waits for the next unit. If that has been dropped, it goes on from the newest keyframe, which is then marked as Lost.
func (r *Reader) Read(ctx context.Context) (ingest.Unit, error) {
	next := r.first
	if r.nth > 0 {
		next = r.nth + 1
	}
	u, err := r.replay.Await(ctx, next)
	if err != nil {
		return ingest.Unit{}, err
	}
	if u.Lost = u.Lost && r.nth > 0; r.nth > 0 && u.Nth != r.nth+1 {
		u.Lost = true
		r.SkippedTo.Store(int64(u.Nth))
	}
	unit := u.Unit
	if u.Format != nil { // nothing is sent as it is
		u.Data = nil
	}
	if r.nth == 0 {
		r.opening, r.opening.Data = u, nil
	}
	r.nth = u.Nth
	r.replay.mu.Lock()
	r.replay.given = u.Nth
	r.replay.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.order.add(u)
	r.inside, r.bytes = append(r.inside, u), r.bytes+len(u.Data)
	for len(r.inside) > MostInside || r.bytes > mostReplayBytes {
		r.forget(0, 1)
	}
	return unit, nil
}

// MostInside is more units than a decoder's pipe and its queues hold, however small they are.
const MostInside = 8192

// AwaitsSource reports whether its decoder has been given all that has come, and holds no more of that than it may need to.
func (r *Reader) AwaitsSource() bool {
	r.replay.mu.Lock()
	given := r.replay.failed == nil && r.replay.given == r.replay.dropped+len(r.replay.units)
	r.replay.mu.Unlock()
	r.mu.Lock()
	defer r.mu.Unlock()
	return given && len(r.inside) <= 2*verify.MostReordered
}

// PlaceOf returns the unit whose timestamp and arrival a picture is to have, given its own, and how deep B-frames nest.
func (r *Reader) PlaceOf(u Unit, depth int) Unit {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.order.next(u, depth)
}

// UnitOf returns the unit of a picture that has come out. Of two with its timestamp that is the older, so no picture seems too young.
func (r *Reader) UnitOf(stamp time.Duration) (u Unit) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at := slices.IndexFunc(r.inside, func(u Unit) bool { return container.Ticks(u.PTS) == container.Ticks(stamp) }); at >= 0 {
		u = r.inside[at]
		r.forget(at, at+1)
		r.forget(0, max(0, at-verify.MostReordered)) // which gave none
	}
	return u
}

func (r *Reader) forget(from, to int) {
	for _, u := range r.inside[from:to] {
		r.bytes -= len(u.Data)
	}
	r.inside = slices.Delete(r.inside, from, to)
}

// showingOrder serves a Format that is Unordered. Its pictures come out of a decoder in another order than their
// timestamps have, so each takes the earliest that is left.
type showingOrder struct{ left []Unit }

func (o *showingOrder) add(u Unit) {
	secondField := len(o.left) > 0 && o.left[len(o.left)-1].PTS == u.PTS
	if u.Format != nil && u.Format.Unordered && !secondField {
		o.left = append(o.left[max(0, len(o.left)-MostInside):], u)
	}
}

// next takes a picture's own unit. Those that are further before it than B-frames explain have given none.
func (o *showingOrder) next(own Unit, depth int) (u Unit) {
	if own.Format == nil || !own.Format.Unordered {
		return own
	}
	if own.Key {
		depth = 0
	}
	if at := slices.IndexFunc(o.left, func(u Unit) bool { return u.Nth == own.Nth }); at > depth {
		o.left = o.left[at-depth:]
	}
	if len(o.left) == 0 {
		return own
	}
	u, o.left = o.left[0], o.left[1:]
	return u
}

// Newest returns the last unit that has come, whether or not it has been read.
func (r *Reader) Newest() Unit { return r.replay.Newest() }

// Unmarked reports whether the stream has shown that its keyframes have no display orientation, not even one that comes a picture late.
func (r *Reader) Unmarked() bool {
	r.replay.mu.Lock()
	defer r.replay.mu.Unlock()
	return r.replay.unmarked
}
