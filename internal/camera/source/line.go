package source

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/hls"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pipe"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// Line keeps the agent's connection to a source from one decoder to the next, and decides when it takes another.
// While the source is recorded, no connection is given up until another brings video. Nor is a silent one whose backlog a delayed viewer could use.
// Either makes way if it keeps the camera from serving another.
type Line struct {
	dialer     dialer
	mayBeSlow  bool // its last connection fell silent before it had shown its interval
	present    *connection
	wanted     remedy
	changeover changeover
	refusals   refusals
	repeats    ingest.Repeats
	pipe       *pipe.Pipe // if the source is one
}

// remedy is what the last decoder's end calls for.
type remedy uint8

const (
	newDecoder    remedy = iota
	eitherOne            // another connection, unless the present one goes on first
	newConnection        // even if it does
)

// Options say who is told what of a source. Any may be left out. No function may wait.
type Options struct {
	Observers []Observer
	// Recorder must miss nothing, so no video that may be queued is hung up on. Intake is then given each connection.
	Recorder Observer
	Intake   *Intake
	// Telemetry is given the source's KLV.
	Telemetry *telemetry.Log
	// Log is told of pushes that are refused.
	Log *slog.Logger
	// Lost, Spare and Rendition are as in ingest.Config.
	Lost      func(why error)
	Spare     func()
	Rendition func(rank int)
	// Delayed reports whether somebody could use pictures from so long ago.
	Delayed func(silence time.Duration) bool
}

// NewLine connects to nothing until it is asked. Its port stays open until ctx ends.
func NewLine(ctx context.Context, s Source, o Options) *Line {
	l := &Line{changeover: changeover{Observer: o.Recorder}}
	o.Telemetry = cmp.Or(o.Telemetry, new(telemetry.Log))
	l.dialer = dialer{Source: s, Options: o, line: l, port: ingest.NewPort(ctx), refused: logRefusals(cmp.Or(o.Log, slog.New(slog.DiscardHandler)))}
	if l.dialer.keeping() {
		l.dialer.Observers = append(slices.Clip(o.Observers), &l.changeover)
	}
	if l.dialer.held() { // nothing can be lost between a device and its ffmpeg
		l.dialer.Lossless, l.dialer.Unchecked = true, true
	}
	return l
}

// Next returns what the next decoder is to read, once that has a unit to start on. A drone that is to push
// may be hours from taking off, but once it has spoken it must get on with it.
func (l *Line) Next(ctx context.Context) (Feed, error) {
	s := &l.dialer
	s.observers = Observers{s.Observers, s.observers.Connection + 1, s.Telemetry.Connection(), s.Lossless}
	if !s.Streamed() && !s.held() && l.present == nil {
		return Feed{Source: s.Source, Link: new(tap.Tap), Observers: s.observers, Keeping: s.keeping()}, s.Check()
	}
	c, err := l.connect(ctx, *s)
	if err != nil {
		return Feed{}, err
	}
	return c.feed(ctx, *s)
}

// Resumes takes why a decoder has ended, and reports whether the next is to go on at once.
func (l *Line) Resumes(why error) bool {
	return l.present != nil && l.present.reader != nil && l.present.resumes(why)
}

// Owes reports whether it has video that is recorded only if it is decoded.
func (l *Line) Owes() bool { return l.present != nil && l.present.owes() }

// Wait follows the end of its context. It returns an error if a connection that made way may have had a queue.
func (l *Line) Wait() error {
	l.changeover.waiting.Wait()
	return l.refusals.mayHaveLost()
}

// hangUp ends the present connection, if there is one.
func (l *Line) hangUp() {
	if l.present != nil {
		l.present.hangUp()
		l.present = nil
	}
}

// Review takes why a decoder has ended, and whether it had given any picture.
func (l *Line) Review(why error, worked bool) {
	s, c := l.dialer, l.present
	if c == nil {
		return
	}
	l.mayBeSlow = errors.Is(why, ffmpeg.ErrSilent) && c.replay.Newest().Nth < showsInterval
	if c.over() || isClosed(c.settled) {
		l.hangUp()
		return
	}
	if c.replay.Newest().Segmented || !s.Remote() || s.keeping() && c.alone(s) { // it calls again by itself, or cannot, or must end first
		l.wanted = newDecoder
		return
	}
	silent := c.silence() > SourcePatience*2/3
	// A call that has failed meanwhile changes nothing.
	stillStalled := c.stalledAt.Nth == c.replay.Newest().Nth
	if c.stalledAt = (Unit{}); silent && (worked || stillStalled) && s.Remote() && (s.Pushed() || !s.Listens()) {
		c.stalledAt = c.replay.Newest()
	}
	unfit := !worked || why == ErrLate || why == ErrUnmended || why == ErrOtherCodec || why == ErrStandsStill || errors.Is(why, ErrRecount)
	switch l.wanted = newDecoder; {
	case !silent && !unfit:
	case c.stalledAt.Nth > 0 && s.Delayed != nil && s.Delayed(c.silence()):
		l.wanted = eitherOne
	case !s.keeping():
		l.hangUp()
	case silent:
		l.wanted = eitherOne
	case !s.Listens() && why != ErrOtherCodec && !l.changeover.underWay():
		l.wanted = newConnection
	}
}

// openPipe returns the pipe that it holds, unless that has gone or lost its name.
func (l *Line) openPipe(ctx context.Context, name string) (*pipe.Pipe, error) {
	if l.pipe != nil {
		if !l.pipe.Stale() {
			return l.pipe, nil
		}
		l.pipe.Close()
	}
	p, err := pipe.Open(name)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, p.Close)
	l.pipe = p
	return p, nil
}

// repeatsOf returns nil unless a text is DASH's or HLS's.
func (l *Line) repeatsOf(list []byte) *ingest.Repeats {
	if !bytes.Contains(list, []byte("<MPD")) && !hls.IsPlaylist(list) {
		return nil
	}
	return &l.repeats
}

// connect returns the connection for the next decoder.
func (l *Line) connect(ctx context.Context, s dialer) (c *connection, err error) {
	switch {
	case l.present != nil && (l.present.owes() || l.present.next > 0):
		return l.present, nil
	case l.present == nil || l.present.over():
	case l.wanted == newDecoder, l.wanted == eitherOne && l.present.silence() < time.Second:
		return l.present, nil
	case s.Listens() && !s.Pushed(): // a port that takes datagrams ends its stream itself, if the next sender has another format
		if _, err := l.present.replay.Await(ctx, l.present.replay.Newest().Nth+1); err == nil {
			return l.present, nil
		}
	default:
		return l.seek(ctx, s)
	}
	l.present, err = s.dial(ctx)
	return l.present, err
}

// seek tries for another connection, while the present one is still read.
func (l *Line) seek(ctx context.Context, s dialer) (*connection, error) {
	old, last := l.present, l.present.replay.Newest().Nth
	if l.wanted == eitherOne && old.silence() < time.Second { // it has gone on just now
		return old, nil
	}
	l.changeover.begin()
	life, cancel := context.WithCancelCause(ctx)
	giveUp := func() { cancel(nil) }
	waiting, stop := context.WithCancel(ctx)
	var admitted atomic.Pointer[time.Time]
	s.admitted = func() { admitted.CompareAndSwap(nil, new(time.Now())) }
	var watching sync.WaitGroup
	if l.wanted == eitherOne {
		watching.Go(func() {
			// A sender that has called again has no more for the old connection than what was queued by then.
			for u, err := old.replay.Await(waiting, last+1); err == nil; u, err = old.replay.Await(waiting, u.Nth+1) {
				if at := admitted.Load(); at == nil || old.filmedSince(*at) {
					cancel(ingest.ErrNotNeeded)
					return
				}
			}
		})
	}
	c, call, err := s.dialAgain(life)
	stop()
	if watching.Wait(); err != nil || life.Err() != nil {
		giveUp()
		if l.changeover.cancel(s.observers.Connection); old.over() || old.replay.Newest().Nth == last && l.wanted == eitherOne {
			return nil, cmp.Or(l.refusals.review(s, old, call), err, life.Err())
		}
		return old, nil
	}
	c.stream.OnClose(giveUp)
	if s.keeping() {
		l.changeover.replace(ctx, old)
	} else {
		old.hangUp()
	}
	l.present = c
	return c, nil
}
