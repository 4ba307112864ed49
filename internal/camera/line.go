package camera

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"sync"
	"time"

	"github.com/steadycast/steadycast/internal/camera/pipe"
)

// line keeps the agent's connection to a source from one decoder to the next, and decides when it takes another.
// While the source is recorded, no connection is given up until another brings video. Nor is a silent one whose backlog a delayed viewer could use.
// Either makes way if it keeps the camera from serving another.
type line struct {
	present    *connection
	spool      *spool
	handedOver *writing // to the next spool
	bookmark   bookmark
	wanted     remedy
	changeover changeover
	refusals   refusals
	repeats    repeats

	pipe fs.FileInfo // that the present one reads
	held *pipe.Pipe  // if it is recorded
	sets *bareSets   // of the last decoder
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
	if l == nil || c.other != nil {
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
	if l.hasSequel() {
		return
	}
	if c.other != nil || c.over() {
		l.hangUp()
		return
	}
	if c.replay.newest().Segmented { // its reader calls again by itself, and keeps its place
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
	case !s.keeping && s.remote(): // a pipe's writer cannot call again
		l.hangUp()
	case silent:
		l.wanted = eitherOne
	case !s.listens() && why != errOtherCodec && !l.changeover.underWay():
		l.wanted = newConnection
	}
}

// hasSequel reports whether the connection's units have been followed by a format that ffmpeg must read.
func (l *line) hasSequel() bool {
	return l != nil && l.present != nil && l.present.over() && l.present.sequel != nil
}

// decodeSequel starts a decoder for that.
func (l *line) decodeSequel(ctx context.Context, s Source) (*decoder, error) {
	l.present = &connection{stream: l.present.stream, url: l.present.url, observers: s.observers, other: l.present.sequel}
	return l.present.decode(ctx, s)
}

// connect returns the connection for the next decoder.
func (l *line) connect(ctx context.Context, s Source) (c *connection, err error) {
	switch {
	case l == nil:
		return s.dial(ctx)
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
			if _, err := old.replay.await(waiting, last+1); err == nil || err == errOtherFormat {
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
