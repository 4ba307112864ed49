package camera

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

const (
	// decoderQueue is how long a unit waits for the agent's decoder. One that is further behind goes on from the newest keyframe.
	decoderQueue = 5 * time.Second
	// recordedPatience is how long a silent connection is kept for what may be queued at its far end.
	recordedPatience = 10 * time.Minute
)

var (
	errOtherFormat error = ffmpeg.Verdict("another writer has begun")
	errOtherCodec  error = ffmpeg.Verdict("it has changed its codec")
)

// connection is one to a source. It is read at the source's pace, whatever becomes of its decoders.
type connection struct {
	stream    *ingest.Stream
	url       Source // where redirects have led
	observers observers
	piped     bool // when it was opened. A pipe outlives its name
	called    time.Time
	replay    replay
	reader    *replayReader // its last decoder's
	next      int           // the first unit of another writer, at which the next decoder is to start
	stalledAt datedUnit     // the last before a silence that ended a decoder
	ended     chan struct{} // closed once all its units have been read

	ledger  *ledger // if it is recorded
	settled chan struct{}
	settle  func() // says that the ledger is owed no more
}

// call returns once the source has sent something that a decoder can start on.
func (s Source) call(ctx context.Context, config ingest.Config) (*connection, error) {
	stream, err := ingest.Open(ctx, config)
	if err != nil {
		return nil, err
	}
	return s.take(ctx, stream)
}

// take is call for a stream that is open.
func (s Source) take(ctx context.Context, stream *ingest.Stream) (*connection, error) {
	c := &connection{stream: stream, observers: s.observers, piped: s.piped(), called: time.Now(), ended: make(chan struct{}), settled: make(chan struct{})}
	c.replay.waits, c.replay.start, c.replay.keeps = decoderQueue, 1, s.keeping
	c.settle = sync.OnceFunc(func() { close(c.settled) })
	if s.keeping {
		c.ledger = &ledger{replay: &c.replay, lost: s.tellOfLoss}
	}
	letGo := s.intake.hold(c.finish)
	stream.OnClose(func() {
		if stream.HasFormat() {
			select {
			case <-c.settled:
			case <-ctx.Done():
			}
		}
		letGo()
	})
	watchdog := ffmpeg.NewWatchdog(connectPatience, func() { stream.Close(errNoStart) })
	first, err := stream.Read()
	watchdog.Stop()
	if err == nil && s.Synchronised && first.Format != nil {
		err = errTellsNoTime
	}
	if err != nil {
		stream.Close(err)
		s.tellOfCrash(err)
		c.settle()
		return nil, ffmpeg.InWords(err)
	}
	if !s.web() { // any other may have been waited for long before it began
		c.called = datedUnit{Unit: first}.came()
	}
	c.replay.add(datedUnit{Unit: first}, false)
	go c.read(ctx, s)
	return c, nil
}

func (c *connection) read(ctx context.Context, s Source) {
	var watchdog *ffmpeg.Watchdog
	watchdog = ffmpeg.NewWatchdog(time.Hour, func() {
		if c.outwaits(s) {
			watchdog.Reset(sourcePatience)
		} else {
			c.stream.Close(ffmpeg.ErrSilent)
		}
	})
	defer watchdog.Stop()
	for throttle := rate.NewLimiter(2*mostUnitsASecond, mostReplayUnits); ; throttle.Wait(ctx) { // if ctx has ended, so has the stream
		watchdog.Stop()
		c.replay.awaitRoom(ctx, c.settled)
		watchdog.Reset(c.patience(s))
		u, err := c.stream.Read()
		if err != nil {
			c.stream.Close(err)
			s.tellOfCrash(err)
			close(c.ended)
			c.replay.end(err)
			return
		}
		c.replay.add(datedUnit{Unit: u}, false)
	}
}

// patience returns how long it may bring no unit.
func (c *connection) patience(s Source) time.Duration {
	switch {
	case s.held():
		return sourcePatience
	case c.alone(s):
		return connectPatience
	}
	return recordedPatience
}

// outwaits reports whether it is kept all the same.
func (c *connection) outwaits(s Source) bool {
	switch {
	case c.over(), s.held():
		return false
	case !s.remote(), c.replay.newest().Segmented: // a pipe's writer cannot call again, and a playlist would bring its last segments twice
		return true
	}
	soundGoesOn := time.Since(c.stream.LastHeard()) < connectPatience/2 // and another connection would lack its header
	return c.alone(s) && soundGoesOn && c.silence() < recordedPatience
}

// alone reports whether it cannot be recorded beside a successor, and so must end before another is sought.
func (c *connection) alone(s Source) bool { return c.stream.HasFormat() || !s.HasUnits() }

func (c *connection) hangUp() { c.stream.Close(nil) }

// finish comes before a stop. It returns once the recorder has all that has reached this machine.
func (c *connection) finish() error {
	if err := c.stream.Finish(); err != nil || !c.stream.HasFormat() {
		return err
	}
	c.hangUp()
	select {
	case <-c.settled:
		return nil
	case <-time.After(ingest.FinishPatience):
		return ingest.ErrUnread
	}
}

func (c *connection) over() bool { return isClosed(c.ended) }

// owes reports whether it has units, or may yet have, that are recorded only if they are decoded.
func (c *connection) owes() bool {
	return c.ledger != nil && c.stream.HasFormat() && !isClosed(c.settled)
}

// silence returns how long ago its last unit came.
func (c *connection) silence() time.Duration { return time.Since(c.replay.newest().Arrived) }

// decode starts ffmpeg on a writer's first unit, or where the recording needs it to, or else on the last keyframe.
func (c *connection) decode(ctx context.Context, s Source) (*decoder, error) {
	anotherWriter := s.observers.connection
	s.observers, s.wasPiped = c.observers, c.piped
	s.resumed, s.first, c.next = c.reader != nil && c.next == 0, cmp.Or(c.replay.keptFrom(), c.next), 0
	if s.delayed != nil && s.delayed(sourcePatience) {
		s.stalledAt = c.stalledAt
	}
	if err := s.replayFrom(ctx, &c.replay, connectPatience, maxRate); err != nil {
		c.reader = &replayReader{replay: &c.replay}
		s.line.orHangUp(c)
		return nil, c.url.discreet(ffmpeg.InWords(err))
	}
	c.reader = s.units
	if s.format != nil && c.ledger != nil {
		s.ledger, s.observers.connection = c.ledger, c.ledger.begin(s.units.opening, anotherWriter, c.called)
		s.catchesUp = c.ledger.catchingUp
	}
	d, err := s.decode(ctx, c.stream.Link, func(child *ffmpeg.Child) { context.AfterFunc(child.Life, func() { s.line.orHangUp(c) }) })
	return d, c.url.discreet(err)
}

// resumes takes why its last decoder has ended, and reports whether the next is to start at once.
func (c *connection) resumes(why error) bool {
	const between = 100 * time.Millisecond
	r, owes := c.reader, c.owes()
	owed := owes && c.replay.keptFrom() > 0
	switch {
	case why == errOtherFormat:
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
	case r.flushed && c.over():
		c.ledger.flushed(r.nth + 1)
	case c.ledger.failed(r.nth):
		if errors.Is(why, errRecount) {
			c.hangUp()
		}
		time.Sleep(time.Duration(c.ledger.failures-1) * between)
		return true
	}
	c.hangUp()
	c.settle()
	return false
}
