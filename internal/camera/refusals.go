package camera

import (
	"context"
	"sync/atomic"
	"time"
)

// A camera that serves one client at a time gives no new call any video while it has our silent connection.
// Its answers show that the way to it works, so whatever that connection had queued comes with TCP's next try.

const (
	// refusedWithin is how soon a camera turns a call away. A forwarder takes at least ARP's 3 s to find its far side gone.
	refusedWithin = 2 * time.Second
	// unservedPatience is for calls that are only left waiting or dropped, as they also are by a forwarder whose link is out.
	unservedPatience = time.Minute
)

// failedCall is one that brought no video.
type failedCall struct {
	reached  time.Time // its host, or zero if it did not
	ended    time.Time
	wordless bool // so it may only have reached a forwarder
}

// dialAgain is dial while the source has another connection.
func (s Source) dialAgain(ctx context.Context) (*connection, failedCall, error) {
	var reached atomic.Pointer[time.Time]
	reached.Store(new(time.Time))
	s.reached = func() { reached.Store(new(time.Now())) }
	var answered atomic.Bool
	s.answered = func() { answered.Store(true) }
	if parseAddress(s.Name).scheme == "srt" && !s.pushed() { // that one would have ended, had its keepalives not come
		s.reached()
		s.answered()
	}
	c, err := s.dial(ctx)
	return c, failedCall{*reached.Load(), time.Now(), !answered.Load()}, err
}

// refusals follows the calls that fail while a connection is silent.
type refusals struct {
	since time.Time // each has reached its host
}

// inTheWay takes one, and when the connection last brought video. It reports whether that should make way for the next.
func (r *refusals) inTheWay(call failedCall, heard time.Time) bool {
	if call.reached.IsZero() || !r.since.After(heard) {
		r.since = call.reached
		return false
	}
	hadItsChance := call.reached.Sub(r.since) >= retransmitsWithin(r.since.Sub(heard))
	return hadItsChance && (!call.wordless && call.ended.Sub(call.reached) < refusedWithin || call.ended.Sub(heard) >= unservedPatience)
}
