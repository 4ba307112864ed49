package source

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const (
	// decoderQueue is how long a unit waits for the agent's decoder. One that is further behind goes on from the newest keyframe.
	decoderQueue = 5 * time.Second
	// RecordedPatience is how long a silent connection is kept for what may be queued at its far end.
	RecordedPatience = 10 * time.Minute
)

// connection is one to a source. It is read at the source's pace, whatever becomes of its decoders.
type connection struct {
	stream    *ingest.Stream
	url       Source // where redirects have led
	observers Observers
	called    time.Time
	replay    Replay
	reader    *Reader                   // its last decoder's
	next      int                       // the first unit of another writer, at which the next decoder is to start
	stalledAt Unit                      // the last before a silence that ended a decoder
	filmedAt  atomic.Pointer[time.Time] // its newest picture, by the quickest
	ended     chan struct{}             // closed once all its units have been read

	ledger  *ledger // if it is recorded
	settled chan struct{}
	settle  func() // says that the ledger is owed no more
}

// call returns once the source has sent something that a decoder can start on.
func (s dialer) call(ctx context.Context, config ingest.Config) (*connection, error) {
	stream, err := ingest.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	return s.take(ctx, stream)
}

// take is call for a stream that is open.
func (s dialer) take(ctx context.Context, stream *ingest.Stream) (*connection, error) {
	c := &connection{stream: stream, observers: s.observers, called: time.Now(), ended: make(chan struct{}), settled: make(chan struct{})}
	c.replay.waits, c.replay.start, c.replay.keeps = decoderQueue, 1, s.keeping()
	c.settle = sync.OnceFunc(func() { close(c.settled) })
	if s.keeping() {
		c.ledger = &ledger{replay: &c.replay, lost: s.tellOfLoss}
	}
	letGo := func() {}
	if s.keeping() {
		letGo = s.Intake.Hold(c.finish)
	}
	stream.OnClose(func() {
		if stream.HasFormat() {
			select {
			case <-c.settled:
			case <-ctx.Done():
			}
		}
		letGo()
	})
	watchdog := ffmpeg.NewWatchdog(ConnectPatience, func() { stream.Close(ErrNoStart) })
	first, err := stream.Read()
	watchdog.Stop()
	if err == nil && s.Synchronised && first.Format != nil {
		err = errTellsNoTime
	}
	if err != nil {
		stream.Close(err)
		s.tellOfCrash(err)
		c.settle()
		if failed := stream.Link.Heard().Failed; err == ErrNoStart && failed != nil {
			err = fmt.Errorf("%w, and %v", ffmpeg.ErrSilent, s.Discreet(failed))
		}
		return nil, ffmpeg.InWords(err)
	}
	if !s.Web() { // any other may have been waited for long before it began
		c.called = Unit{Unit: first}.LastByte()
	}
	c.replay.Add(Unit{Unit: first}, false)
	go c.read(ctx, s)
	return c, nil
}

func (c *connection) read(ctx context.Context, s dialer) {
	var watchdog *ffmpeg.Watchdog
	watchdog = ffmpeg.NewWatchdog(time.Hour, func() {
		if c.outwaits(s) {
			watchdog.Reset(SourcePatience)
		} else {
			c.stream.Close(ffmpeg.ErrSilent)
		}
	})
	defer watchdog.Stop()
	var filming Filming
	filming.Of(c.replay.Newest().Unit)
	for throttle := rate.NewLimiter(2*MostUnitsASecond, mostReplayUnits); ; throttle.Wait(ctx) { // if ctx has ended, so has the stream
		watchdog.Stop()
		c.replay.awaitRoom(ctx, c.settled)
		watchdog.Reset(c.patience(s))
		u, err := c.stream.Read()
		if err != nil {
			c.stream.Close(err)
			s.tellOfCrash(err)
			close(c.ended)
			c.replay.End(err)
			return
		}
		filming.Of(u)
		c.filmedAt.Store(new(filming.filmed))
		c.replay.Add(Unit{Unit: u}, false)
	}
}

// patience returns how long it may bring no unit.
func (c *connection) patience(s dialer) time.Duration {
	switch {
	case s.held():
		return SourcePatience
	case c.alone(s):
		return ConnectPatience
	}
	return RecordedPatience
}

// outwaits reports whether it is kept all the same.
func (c *connection) outwaits(s dialer) bool {
	switch {
	case c.over(), s.held():
		return false
	case !s.Remote(), c.replay.Newest().Segmented, c.stream.IsPlaylist(): // a pipe's writer cannot call again, and a playlist would bring its last segments twice
		return true
	}
	soundGoesOn := time.Since(c.stream.LastHeard()) < ConnectPatience/2 // and another connection would lack its header
	return c.alone(s) && soundGoesOn && c.silence() < RecordedPatience
}

// alone reports whether it cannot be recorded beside a successor, and so must end before another is sought.
func (c *connection) alone(s dialer) bool { return c.stream.HasFormat() || !s.HasUnits() }

func (c *connection) hangUp() { c.stream.Close(nil) }

// finish comes before a stop. It returns once the recorder has all that has reached this machine.
func (c *connection) finish() error {
	err := c.stream.Finish()
	if !c.stream.HasFormat() {
		return err
	}
	c.hangUp()
	// No more can come, so the decoder has as long as it needs, and one that hangs has time to be replaced.
	return cmp.Or(ingest.AwaitEnd(c.settled, ConnectPatience+ingest.FinishPatience, c.ledger.decoded.Load), err)
}

func (c *connection) over() bool { return isClosed(c.ended) }

// owes reports whether it has units, or may yet have, that are recorded only if they are decoded.
func (c *connection) owes() bool {
	return c.ledger != nil && c.stream.HasFormat() && !isClosed(c.settled)
}

// filmedSince reports whether it has brought a picture that was taken well after some time.
func (c *connection) filmedSince(at time.Time) bool {
	const margin = time.Second
	filmed := c.filmedAt.Load()
	return filmed != nil && filmed.After(at.Add(margin))
}

// silence returns how long ago its last unit came.
func (c *connection) silence() time.Duration { return time.Since(c.replay.Newest().Arrived) }

// feed starts at a writer's first unit, or where the recording needs it to, or else on the last keyframe.
func (c *connection) feed(ctx context.Context, s dialer) (Feed, error) {
	f := Feed{Source: s.Source, Link: c.stream.Link, Observers: c.observers, Keeping: s.keeping(), url: c.url, held: s.held()}
	f.mayBeSlow = s.line != nil && s.line.mayBeSlow
	f.Resumed, f.start, c.next = c.reader != nil && c.next == 0, cmp.Or(c.replay.keptFrom(), c.next), 0
	if s.Delayed != nil && s.Delayed(SourcePatience) {
		f.stalledAt = c.stalledAt
	}
	err := f.ReadFrom(ctx, &c.replay, ConnectPatience)
	c.reader = f.Units
	if err != nil {
		return f, f.Discreet(ffmpeg.InWords(err))
	}
	if f.Format != nil && c.ledger != nil {
		f.Ledger, f.Observers.Connection = c.ledger, c.ledger.begin(f.Units.opening, s.observers.Connection, c.called)
		f.CatchesUp = c.ledger.catchingUp
	}
	return f, nil
}

// resumes takes why its last decoder has ended, and reports whether the next is to start at once.
func (c *connection) resumes(why error) bool {
	const between = 100 * time.Millisecond
	r, owes := c.reader, c.owes()
	owed := owes && c.replay.keptFrom() > 0
	switch {
	case why == ErrOtherFormat:
		c.next = r.nth
		if owed && c.ledger.format != nil {
			c.ledger.flushed(r.nth)
		}
		return true
	case !owes:
		return false
	case !owed && !c.over(): // its next units will have a Format
		time.Sleep(between)
		return true
	case !owed:
	case r.Flushed && c.over():
		c.ledger.flushed(r.nth + 1)
	case c.ledger.failed(r.nth):
		if errors.Is(why, ErrRecount) {
			c.hangUp()
		}
		time.Sleep(time.Duration(c.ledger.failures-1) * between)
		return true
	}
	c.hangUp()
	c.settle()
	return false
}
