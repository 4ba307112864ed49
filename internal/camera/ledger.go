package camera

import (
	"errors"
	"time"

	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

// So many decoders in a row are given the same pictures, one of which may be what kills them, and more for so long.
const mostCrashes, crashesFor = 3, 3 * time.Second

// briefWait is not worth telling a recorder.
const briefWait = 50 * time.Millisecond

var errUndecodable = errors.New("some of its video could not be decoded")

// Silence is a time in which no picture reached the agent. A zero From is the arrival of the last connection's last picture.
type Silence struct{ From, To time.Time }

// ledger follows which of a connection's units have been recorded, where those have a Format and so must be decoded first.
// Its replay keeps them from a keyframe before that, so that a decoder which dies costs nothing. A nil ledger follows nothing.
type ledger struct {
	replay *replay
	lost   func(why error)
	writer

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
	counted    countedFrames
	first, key int // its first unit, and the last keyframe to have been recorded
	// The unit of the last picture to have been recorded, and the last unit in the order of decoding.
	last, highest int
	catchingUp    bool // the present decoder has yet to come to that picture
	overtaken     bool
}

// begin takes a decoder's first unit, and the number that another writer is to have. It returns its own.
func (l *ledger) begin(first datedUnit, connection int, called time.Time) int {
	if first.Format != l.format {
		l.writer = writer{format: first.Format, connection: connection, first: first.nth, key: first.nth, highest: first.nth - 1}
		l.counted.called = func() time.Time { return called }
	}
	if first.nth > max(l.highest+1, l.replay.keptFrom()) { // the replay has had no room
		l.lost(ffmpeg.ErrCrashed)
	}
	l.catchingUp, l.overtaken = l.last >= first.nth, false
	return l.connection
}

// admits takes the unit of a decoder's next picture, and reports whether that is new.
func (l *ledger) admits(u datedUnit) bool {
	switch {
	case l == nil:
		return true
	case !l.catchingUp:
	case u.nth <= l.highest:
		l.catchingUp = u.nth != l.last
		return false
	case u.nth <= l.highest+mostReordered:
		// An ffmpeg that is asked to end gives the picture which it holds, before the B-frames that it has not read.
		if !l.overtaken {
			l.lost(ffmpeg.ErrCrashed)
		}
		l.overtaken = true
		return false
	}
	l.catchingUp, l.failures, l.poisoned = false, 0, false
	if u.nth == 0 { // the decoder has given it another timestamp
		return true
	}
	l.last, l.highest = u.nth, max(l.highest, u.nth)
	if u.Key { // B-frames and a gradual refresh are built on the interval before
		l.replay.keepFrom(l.key)
		l.key = u.nth
	}
	return true
}

// flushed takes the first unit that a decoder was not given, after it has given all that it could make of the others.
func (l *ledger) flushed(next int) {
	if l.last == 0 && next-l.first > mostReordered {
		l.lost(errUndecodable)
	}
	l.replay.keepFrom(next)
}

// failed takes the last unit that a decoder was given before it ended. It reports whether another is worth trying.
func (l *ledger) failed(given int) bool {
	if l.failures++; l.failures == 1 {
		l.failedAt = time.Now()
	}
	if l.failures < mostCrashes || time.Since(l.failedAt) <= crashesFor {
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

// silences returns the waits between units that have ended since it was last asked, as far as a time.
func (l *ledger) silences(until time.Time) (silences []Silence) {
	if l == nil {
		return nil
	}
	for {
		u, grown, _ := l.replay.at(max(l.told+1, l.first))
		if grown != nil || u.nth <= l.told || u.came().After(until) {
			return silences
		}
		if u.came().Sub(l.heard) > briefWait && u.nth <= max(l.told+1, l.first) {
			silences = append(silences, Silence{l.heard, u.came()})
		}
		l.told, l.heard = u.nth, u.came()
	}
}
