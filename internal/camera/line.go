package camera

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/hls"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pipe"
)

// line keeps the agent's connection to a source from one decoder to the next, and decides when it takes another.
// While the source is recorded, no connection is given up until another brings video. Nor is a silent one whose backlog a delayed viewer could use.
// Either makes way if it keeps the camera from serving another.
type line struct {
	present    *connection
	bookmark   bookmark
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

// orHangUp ends a connection as its decoder ends, unless there is a line to keep it.
func (l *line) orHangUp(c *connection) {
	if l == nil {
		c.hangUp()
	}
}

// hangUp ends the present connection, if there is one.
func (l *line) hangUp() {
	if l != nil && l.present != nil {
		l.present.hangUp()
		l.present = nil
	}
}

// review takes why a decoder has ended, and whether it had given any picture.
func (l *line) review(s Source, why error, worked bool) {
	c := l.present
	if c == nil {
		return
	}
	if c.over() || isClosed(c.settled) {
		l.hangUp()
		return
	}
	if c.replay.newest().Segmented || !s.remote() || s.keeping && c.alone(s) { // it calls again by itself, or cannot, or must end first
		l.wanted = newDecoder
		return
	}
	silent := c.silence() > sourcePatience*2/3
	// A call that has failed meanwhile changes nothing.
	stillStalled := c.stalledAt.nth == c.replay.newest().nth
	if c.stalledAt = (datedUnit{}); silent && (worked || stillStalled) && s.remote() && (s.pushed() || !s.listens()) {
		c.stalledAt = c.replay.newest()
	}
	unfit := !worked || why == errLate || why == errUnmended || why == errOtherCodec || why == errStandsStill || errors.Is(why, errRecount)
	switch l.wanted = newDecoder; {
	case !silent && !unfit:
	case c.stalledAt.nth > 0 && s.delayed != nil && s.delayed(c.silence()):
		l.wanted = eitherOne
	case !s.keeping:
		l.hangUp()
	case silent:
		l.wanted = eitherOne
	case !s.listens() && why != errOtherCodec && !l.changeover.underWay():
		l.wanted = newConnection
	}
}

func (l *line) isConnected() bool { return l != nil && l.present != nil }

// resumes takes why a decoder has ended, and reports whether the next is to go on at once.
func (l *line) resumes(why error) bool {
	if l.present != nil && l.present.reader != nil {
		return l.present.resumes(why)
	}
	return (errors.Is(why, ffmpeg.ErrCrashed) || why == ffmpeg.ErrSilent) && l.bookmark.want()
}

// openPipe returns the pipe that it holds, unless that has gone or lost its name.
func (l *line) openPipe(ctx context.Context, name string) (*pipe.Pipe, error) {
	if l != nil && l.pipe != nil {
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
	if l != nil {
		l.pipe = p
	}
	return p, nil
}

// repeatsOf returns nil unless a text is DASH's or HLS's.
func (l *line) repeatsOf(list []byte) *ingest.Repeats {
	switch {
	case !bytes.Contains(list, []byte("<MPD")) && !hls.IsPlaylist(list):
		return nil
	case l == nil:
		return new(ingest.Repeats)
	}
	return &l.repeats
}

// connect returns the connection for the next decoder.
func (l *line) connect(ctx context.Context, s Source) (c *connection, err error) {
	switch {
	case l == nil:
		return s.dial(ctx)
	case l.present != nil && (l.present.owes() || l.present.next > 0):
		return l.present, nil
	case l.present == nil || l.present.over():
	case l.wanted == newDecoder, l.wanted == eitherOne && l.present.silence() < time.Second:
		return l.present, nil
	case s.listens() && !s.pushed(): // a port that takes datagrams ends its stream itself, if the next sender has another format
		if _, err := l.present.replay.await(ctx, l.present.replay.newest().nth+1); err == nil {
			return l.present, nil
		}
	default:
		return l.seek(ctx, s)
	}
	l.present, err = s.dial(ctx)
	return l.present, err
}

// seek tries for another connection, while the present one is still read.
func (l *line) seek(ctx context.Context, s Source) (*connection, error) {
	old, last := l.present, l.present.replay.newest().nth
	if l.wanted == eitherOne && old.silence() < time.Second { // it has gone on just now
		return old, nil
	}
	l.changeover.begin()
	life, giveUp := context.WithCancel(ctx)
	waiting, stop := context.WithCancel(ctx)
	var watching sync.WaitGroup
	if l.wanted == eitherOne {
		watching.Go(func() {
			if _, err := old.replay.await(waiting, last+1); err == nil {
				giveUp()
			}
		})
	}
	c, call, err := s.dialAgain(life)
	stop()
	if watching.Wait(); err != nil || life.Err() != nil {
		giveUp()
		if l.changeover.cancel(s.observers.connection); old.over() || old.replay.newest().nth == last && l.wanted == eitherOne {
			return nil, cmp.Or(l.refusals.review(s, old, call), err, life.Err())
		}
		return old, nil
	}
	c.stream.OnClose(giveUp)
	if s.keeping {
		l.changeover.replace(ctx, old)
	} else {
		old.hangUp()
	}
	l.present = c
	return c, nil
}
