package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/address"
)

// A camera that serves one client at a time gives no new call any video while it has our silent connection.
// Its answers show that the way to it works, so whatever that connection had queued comes with TCP's next try.
// A forwarder whose far link is out fails new calls too. But nothing then comes from the camera, on those or on the old connection.

const (
	// refusedWithin is how soon a camera turns a call away. A forwarder takes at least ARP's 3 s to find its far side gone.
	refusedWithin = 2 * time.Second
	// unservedPatience is for calls that are only left waiting, or dropped with no word.
	unservedPatience = time.Minute
)

// Clients is the operator's word on how many a camera serves at once. With none, its calls are judged by how they fail.
type Clients string

// A silent connection makes way for a camera that serves one, however it turns calls away, and never for one that serves many.
const (
	OneClient   Clients = "1"
	ManyClients Clients = "many"
)

// failedCall is one that brought no video.
type failedCall struct {
	reached  time.Time // its host, or zero if it did not
	ended    time.Time
	wordless bool // so it may only have reached a forwarder
}

// dialAgain is dial while the source has another connection.
func (s dialer) dialAgain(ctx context.Context) (*connection, failedCall, error) {
	var reached atomic.Pointer[time.Time]
	reached.Store(new(time.Time))
	s.reached = func() { reached.Store(new(time.Now())) }
	var answered atomic.Bool
	s.answered = func() { answered.Store(true) }
	if address.Parse(s.Name).Scheme == "srt" && !s.Pushed() { // that one would have ended, had its keepalives not come
		s.reached()
		s.answered()
	}
	c, err := s.dial(ctx)
	call := failedCall{*reached.Load(), time.Now(), !answered.Load()}
	if s.bareTCP() { // whose only word is to turn a call away
		call.wordless = call.ended.Sub(call.reached) >= refusedWithin
	}
	return c, call, err
}

func (s dialer) bareTCP() bool { return address.Parse(s.Name).Scheme == "tcp" }

// refusals follows the calls that fail while a connection is silent.
type refusals struct {
	clients Clients
	since   time.Time // each has reached its host
	spoke   time.Time // when the silent connection was first found to bring something else meanwhile

	// The last connection to make way with no word from its camera, and its last unit.
	doubted *connection
	last    Unit
	lost    error
}

// overhear takes when the silent connection last brought anything.
func (r *refusals) overhear(now, anything time.Time) {
	if !r.since.IsZero() && anything.After(r.since) {
		r.spoke = cmp.Or(r.spoke, now)
	}
}

// inTheWay takes one, and when the connection last brought video. It reports whether that should make way for the next.
func (r *refusals) inTheWay(call failedCall, heard time.Time) bool {
	if call.reached.IsZero() || !r.since.After(heard) {
		r.since, r.spoke = call.reached, time.Time{}
		return false
	}
	hadItsChance := call.reached.Sub(r.since) >= RetransmitsWithin(r.since.Sub(heard))
	if r.clients != "" {
		return r.clients == OneClient && hadItsChance
	}
	if call.wordless && (r.spoke.IsZero() || call.ended.Sub(r.spoke) < CalledPatience) { // those bytes may begin a picture
		return false
	}
	return hadItsChance && (!call.wordless && call.ended.Sub(call.reached) < refusedWithin || call.ended.Sub(heard) >= unservedPatience)
}

// review takes a call that has failed, and has the silent connection make way if it should. It returns an error if that may cost video.
func (r *refusals) review(s dialer, silent *connection, call failedCall) error {
	last := silent.replay.Newest()
	r.clients = s.Clients
	if r.overhear(call.ended, silent.stream.LastHeard()); !r.inTheWay(call, last.Arrived) || silent.over() {
		return r.advice(s, silent, call)
	}
	silent.stream.MakeWay(silent.silence() >= unservedPatience)
	cameraSpoke := !r.spoke.IsZero() || !s.bareTCP() && !call.wordless
	if !s.keeping() || cameraSpoke {
		return nil
	}
	r.lost, r.doubted, r.last = r.mayHaveLost(), silent, last
	return r.doubt()
}

// advice returns why a connection is kept, if only the operator can know that it should not be.
func (r *refusals) advice(s dialer, silent *connection, call failedCall) error {
	undecided := r.clients == "" && call.wordless && !call.reached.IsZero()
	if !undecided || !s.keeping() || silent.over() || silent.silence() < unservedPatience {
		return nil
	}
	return errKeptForItsQueue
}

var errKeptForItsQueue = errors.New("the source is silent and new calls get no answer, so its connection is kept for ten minutes, " +
	"in case a forwarder has a queue; if the camera serves only one client, give --source-clients 1")

func (r *refusals) doubt() error {
	return fmt.Errorf("the recording may lack video from %s on: the source fell silent and turned other calls away, "+
		"so its connection made way, and a forwarder would then drop what it had queued; if the camera serves several clients, give --source-clients many", r.last.Arrived.UTC().Format(time.RFC3339))
}

// mayHaveLost returns an error if such a connection has ended with no more video.
func (r *refusals) mayHaveLost() error {
	if c := r.doubted; r.lost == nil && c != nil && c.over() && c.replay.Newest().Nth == r.last.Nth {
		return r.doubt()
	}
	return r.lost
}
