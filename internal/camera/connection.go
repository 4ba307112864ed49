package camera

import (
	"context"
	"errors"
	"io"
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

var errOtherFormat = errors.New("it goes on in another format")

// connection is one to a source that package ingest reads. It is read at the source's pace, whatever becomes of its decoders.
type connection struct {
	stream    *ingest.Stream
	url       Source // where redirects have led
	observers observers
	other     io.Reader      // in place of units, if ffmpeg must read its format
	web       ingest.WebBody // if that is a server's answer
	replay    replay
	sequel    io.Reader     // the same, of a writer who followed its units. It is set before it has ended
	decoded   bool          // it has had a decoder
	stalledAt datedUnit     // the last before a silence that ended that one
	ended     chan struct{} // closed once all its units have been read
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
	stream.OnClose(s.intake.hold(stream.Finish))
	watchdog := ffmpeg.NewWatchdog(connectPatience, func() { stream.Close(errNoStart) })
	first, err := stream.Read()
	watchdog.Stop()
	c := &connection{stream: stream, observers: s.observers, replay: replay{waits: decoderQueue, start: 1}, ended: make(chan struct{})}
	var other ingest.OtherFormat
	switch {
	case err == nil:
		c.replay.add(datedUnit{Unit: first}, false)
		go c.read(ctx, s.remote() && !first.Segmented)
	case errors.As(err, &other) && s.Synchronised:
		stream.Close(errTellsNoTime)
		return nil, errTellsNoTime
	case errors.As(err, &other):
		c.other = stream.Link.Records.Watch(other)
		c.web, _ = other.Reader.(ingest.WebBody)
	default:
		stream.Close(err)
		return nil, ffmpeg.InWords(err)
	}
	return c, nil
}

func (c *connection) read(ctx context.Context, replaceable bool) {
	watchdog := ffmpeg.NewWatchdog(recordedPatience, func() {
		if replaceable { // a pipe's writer cannot call again, and a playlist would bring its last segments twice
			c.stream.Close(ffmpeg.ErrSilent)
		}
	})
	defer watchdog.Stop()
	for throttle := rate.NewLimiter(2*mostUnitsASecond, mostReplayUnits); ; throttle.Wait(ctx) { // if ctx has ended, so has the stream
		u, err := c.stream.Read()
		if err != nil {
			if other := (ingest.OtherFormat{}); errors.As(err, &other) {
				c.sequel, err = other, errOtherFormat
			} else {
				c.stream.Close(err)
			}
			close(c.ended)
			c.replay.end(err)
			return
		}
		watchdog.Reset(recordedPatience)
		c.replay.add(datedUnit{Unit: u}, false)
	}
}

func (c *connection) hangUp() { c.stream.Close(nil) }

func (c *connection) drain() {
	if c.web.Drain != nil {
		c.web.Drain()
		return
	}
	_ = c.stream.Finish() // the intake is told the same
	c.hangUp()
}

func (c *connection) over() bool { return isClosed(c.ended) }

// silence returns how long ago its last unit came.
func (c *connection) silence() time.Duration { return time.Since(c.replay.newest().Arrived) }

// decode starts ffmpeg on the connection's first unit, or if it has had another, on its last keyframe.
func (c *connection) decode(ctx context.Context, s Source) (*decoder, error) {
	s.observers, s.standIn, s.resumed, c.decoded = c.observers, "pipe:0", c.decoded, true
	if s.delayed != nil && s.delayed(sourcePatience) {
		s.stalledAt = c.stalledAt
	}
	if c.other != nil && s.keeping {
		d, err := s.decodeSpooled(ctx, spooled{Reader: c.other, link: c.stream.Link, hangUp: func(error) { c.hangUp() }, drain: c.drain, piped: !s.remote(), called: c.web.Asked})
		return d, c.url.discreet(err)
	} else if c.other != nil {
		s.feed = func(_ *decoder, child io.Writer) error {
			io.Copy(child, c.other) // ffmpeg has the better account of why it ends
			return nil
		}
	} else if err := s.replayFrom(ctx, &c.replay, connectPatience, maxRate); err != nil {
		s.line.orHangUp(c)
		return nil, c.url.discreet(ffmpeg.InWords(err))
	}
	d, err := s.decode(ctx, c.stream.Link, func(child *ffmpeg.Child) { context.AfterFunc(child.Life, func() { s.line.orHangUp(c) }) })
	return d, c.url.discreet(err)
}
