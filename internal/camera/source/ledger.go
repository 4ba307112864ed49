package source

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// So many decoders in a row are given the same pictures, one of which may be what kills them, and more for so long.
const MostCrashes, crashesFor = 3, 3 * time.Second

// briefWait is not worth telling a recorder.
const briefWait = 50 * time.Millisecond

var errUndecodable = errors.New("some of its video could not be decoded")

// Silence is a time in which no picture reached the agent. A zero From is the arrival of the last connection's last picture.
type Silence struct{ From, To time.Time }

// ledger follows which of a connection's units have been recorded, where those have a Format and so must be decoded first.
// Its replay keeps them from a keyframe before that, so that a decoder which dies costs nothing. A nil ledger follows nothing.
type ledger struct {
	replay *Replay
	lost   func(why error)
	writer
	decoded atomic.Int64 // pictures, by all its decoders

	told  int       // the last unit whose wait has been told of
	heard time.Time // when that came

	failures int // decoders in a row that have brought nothing new
	failedAt time.Time
	poisoned bool // since the last picture
}

// writer is what a ledger knows of the units that have one Format.
type writer struct {
	format     *container.Format
	connection int // as its recorder knows it
	Count      Count
	first, key int // its first unit, and the last keyframe to have been recorded
	// The unit of the last picture to have been recorded, and the last unit in the order of decoding.
	last, highest int
	catchingUp    bool // the present decoder has yet to come to that picture
	overtaken     bool
}

// begin takes a decoder's first unit, and the number that another writer is to have. It returns its own.
func (l *ledger) begin(first Unit, connection int, called time.Time) int {
	if first.Format != l.format {
		l.writer = writer{format: first.Format, connection: connection, first: first.Nth, key: first.Nth, highest: first.Nth - 1}
		l.Count.Called = called
	}
	if first.Nth > max(l.highest+1, l.replay.keptFrom()) { // the replay has had no room
		l.lost(ffmpeg.ErrCrashed)
	}
	l.catchingUp, l.overtaken = l.last >= first.Nth, false
	return l.connection
}

// Admits takes the unit of a decoder's next picture, and reports whether that is new.
func (l *ledger) Admits(u Unit) bool {
	if l == nil {
		return true
	}
	l.decoded.Add(1)
	switch {
	case !l.catchingUp:
	case u.Nth <= l.highest:
		l.catchingUp = u.Nth != l.last
		return false
	case u.Nth <= l.highest+verify.MostReordered:
		// An ffmpeg that is asked to end gives the picture which it holds, before the B-frames that it has not read.
		if !l.overtaken {
			l.lost(ffmpeg.ErrCrashed)
		}
		l.overtaken = true
		return false
	}
	l.catchingUp, l.failures, l.poisoned = false, 0, false
	if u.Nth == 0 { // the decoder has given it another timestamp
		return true
	}
	l.last, l.highest = u.Nth, max(l.highest, u.Nth)
	if u.Key { // B-frames and a gradual refresh are built on the interval before
		l.replay.keepFrom(l.key)
		l.key = u.Nth
	}
	return true
}

// flushed takes the first unit that a decoder was not given, after it has given all that it could make of the others.
func (l *ledger) flushed(next int) {
	if l.last == 0 && next-l.first > verify.MostReordered {
		l.lost(errUndecodable)
	}
	l.replay.keepFrom(next)
}

// failed takes the last unit that a decoder was given before it ended. It reports whether another is worth trying.
func (l *ledger) failed(given int) bool {
	if l.failures++; l.failures == 1 {
		l.failedAt = time.Now()
	}
	if l.failures < MostCrashes || time.Since(l.failedAt) <= crashesFor {
		return true
	}
	l.lost(errUndecodable)
	key := l.replay.keyframeAfter(max(given, l.highest))
	if l.poisoned || key == 0 {
		return false
	}
	l.replay.keepFrom(key)
	l.key, l.failures, l.poisoned = key, 0, true
	return true
}

// Silences returns the waits between units that have ended since it was last asked, as far as a time.
func (l *ledger) Silences(until time.Time) (silences []Silence) {
	if l == nil {
		return nil
	}
	for {
		u, grown, _ := l.replay.at(max(l.told+1, l.first))
		if grown != nil || u.Nth <= l.told || u.LastByte().After(until) {
			return silences
		}
		if u.LastByte().Sub(l.heard) > briefWait && u.Nth <= max(l.told+1, l.first) {
			silences = append(silences, Silence{l.heard, u.LastByte()})
		}
		l.told, l.heard = u.Nth, u.LastByte()
	}
}

// Count is how far the recording of a writer with no timestamps has got. It outlasts each decoder.
type Count struct {
	// Called is when the source was, if that is known, and Zero when its first picture arrived.
	Called, Zero time.Time
	// Next is the least timestamp that the next frame may have.
	Next time.Duration
}
