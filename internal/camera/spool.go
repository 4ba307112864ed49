package camera

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// So many decoders in a row are given the same pictures, one of which may be what kills them, and more for so long.
const mostCrashes, crashesFor = 3, 3 * time.Second

// spool stands between a recorded source and the ffmpeg that reads its format, so that neither the connection nor a picture dies with that.
type spool struct {
	spooled
	*tape
	life    context.Context
	end     context.CancelCauseFunc
	fed     atomic.Pointer[decoder] // the last that is known to have started
	decoder atomic.Pointer[decoder] // the last to have caught up
	lost    error                   // why some pictures have not been made up for
	writing
}

// writing is what a spool knows of one writer's stream.
type writing struct {
	observers *observers
	follows   bool // another, whose end is known
	counted   countedFrames
	probe     []string  // the first decoder's
	format    string    // by the last
	removed   int64     // by all cuts
	crashes   int       // in a row
	crashedAt time.Time // the first of those
	// From when a decoder has crashed until the next has made up for it.
	owed bool
	left *handOver // nil if it had no picture
}

// spooled is a connection for a spool.
type spooled struct {
	io.Reader
	link   *tap.Tap
	hangUp func(why error) // ends any Read
	// drain, if set, ends the stream after what has reached this machine. Only then does ffmpeg give the pictures whose end it has not seen.
	drain   func()
	idle    func() bool   // if it has no drain, reports whether a receiver has passed on all that has reached it
	holds   time.Duration // for so long may the link keep that from us
	piped   bool          // its writer cannot call again, so it is waited for however long it is silent
	called  time.Time     // if it is a web server. Any other may have been waited for long before it began
	listens bool          // it may be hours before anything is sent
	// first, if set, starts the first decoder, which gets the stream by another way. Only if that is all it got can another take over.
	first    func(Source, func(*ffmpeg.Child)) (*decoder, error)
	all      func() bool
	detach   func() // ends its stream
	cutCalls func() // ends all that it has, and refuses it more
}

// decodeSpooled starts the first decoder of a stream.
func (s Source) decodeSpooled(ctx context.Context, from spooled) (*decoder, error) {
	sp := &spool{spooled: from}
	sp.counted.called = func() time.Time { return cmp.Or(from.called, sp.begun()) }
	if w := s.line.handedOver; w != nil {
		sp.writing, s.line.handedOver = *w, nil
	}
	sp.life, sp.end = context.WithCancelCause(ctx)
	context.AfterFunc(sp.life, func() { from.hangUp(context.Cause(sp.life)) })
	sp.tape = newTape(sp.life, from.Reader, s.lossy())
	context.AfterFunc(sp.life, s.intake.hold(sp.finish))
	s.line.spool = sp
	return sp.decode(ctx, s)
}

func (sp *spool) decode(ctx context.Context, s Source) (*decoder, error) {
	d, err := sp.start(ctx, s)
	if err == nil && sp.owed {
		if err = sp.catchUp(d); err != nil {
			d, err = nil, d.close(err)
		}
	}
	switch {
	case err == nil:
		sp.probe = s.probe
		sp.decoder.Store(d)
		sp.fed.Store(d)
	case sp.whole() && (err == errCrashed || err == errNoKeyframe || err == errNotTS) && sp.restart(): // the last two are for a longer probe
	default:
		sp.giveUp(nil, err)
		s.line.present = nil
	}
	return d, err
}

func (sp *spool) start(ctx context.Context, s Source) (*decoder, error) {
	if sp.observers == nil {
		sp.observers = new(s.observers)
	}
	s.observers, s.spool, s.track = *sp.observers, sp, &track{tape: sp.tape}
	if first := sp.first; first != nil {
		sp.first = nil
		return first(s, func(child *ffmpeg.Child) {
			sp.watch(child, s)
			go func() {
				io.Copy(io.Discard, sp.reader(child.Life))
				sp.detach()
			}()
		})
	}
	var options []string
	s.hasty = s.hasty || sp.beginsJPEG()
	if sp.format != "" {
		s.probe, options = sp.probe, []string{"-f", sp.format}
	}
	fragmented, removed := sp.format == "mov", sp.removed
	s.standIn, s.feed = "pipe:0", func(d *decoder, child io.Writer) error {
		if sp.fed.Store(d); fragmented {
			copyFragments(child, sp.reader(d.Life), removed)
		} else {
			io.Copy(child, sp.reader(d.Life)) // ffmpeg has the better account of why it ends
		}
		return nil
	}
	return s.decode(ctx, sp.link, func(child *ffmpeg.Child) { sp.watch(child, s) }, options...)
}

// catchUp passes over the pictures that have been had. If the last does not come, it gives up once the decoder waits for the source.
func (sp *spool) catchUp(d *decoder) error {
	for began := time.Now(); sp.owed && sp.left != nil; {
		if _, err := d.next(); err != nil {
			return err
		}
		switch got := sp.left.progressOf(d.source.track); {
		case got == atLast, got == atLastWithLoss:
			if d.counter.ours, sp.owed = sp.left.ours, false; got != atLast {
				sp.lost = errCrashed
			}
		case (got == pastLast || time.Since(began) > connectPatience/2) && !d.busyness.neverIdled():
			sp.owed, sp.lost = false, errCrashed
		}
	}
	sp.owed = false
	return nil
}

// watch replaces a decoder's watchdog by one that loses nothing.
func (sp *spool) watch(child *ffmpeg.Child, s Source) {
	child.Watchdog.Stop()
	child.Watchdog = ffmpeg.NewWatchdog(connectPatience, func() {
		d, fed := sp.decoder.Load(), sp.fed.Load()
		running := d != nil && d.Child == child
		switch {
		case fed != nil && fed.Child == child && fed.hung():
			fed.Process.Kill()
		case running && sp.whole() && d.headed.Load() && sp.strayed(d.accompanied.Load()):
			sp.endDecoder(child, true)
		case running && d.headed.Load() && sp.silence() < connectPatience/2 && time.Since(d.source.track.lastPacket()) < recordedPatience:
			child.Watchdog.Reset(sourcePatience) // its sound may go on, and another decoder would lack its header
		case !running && sp.mayBeginYet():
			child.Watchdog.Reset(sourcePatience)
		case sp.piped && (sp.silence() > connectPatience/2 || running && s.standardInput() && (d.headed.Load() || d.setsOnce.Load())):
			child.Watchdog.Reset(connectPatience)
		default:
			sp.endDecoder(child, running && sp.whole())
		}
	})
	context.AfterFunc(child.Life, func() { child.Watchdog.Stop() })
}

func (sp *spool) endDecoder(child *ffmpeg.Child, holdsPictures bool) {
	if holdsPictures {
		sp.cut()
		child.Pause(sourcePatience)
	}
	child.Kill(ffmpeg.ErrSilent)
}

// mayBeginYet reports whether a source has yet to have its time for a first picture.
func (sp *spool) mayBeginYet() bool {
	begun := sp.begun()
	return begun.IsZero() && sp.listens || time.Since(begun) < connectPatience-sourcePatience
}

// hung reports whether a decoder that gives no picture is not waiting for its source either.
func (d *decoder) hung() bool {
	for range mostLooks {
		if allAsleep(d.Process.Pid) || !d.Pause(lookEvery) {
			return false
		}
	}
	return true
}

func (sp *spool) whole() bool { return sp.all == nil || sp.all() }

// restart has the next decoder read what the last did, and reports whether that is still there.
func (sp *spool) restart() bool {
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.base == 0 {
		sp.given = 0
	}
	return sp.base == 0
}

// rewind takes a decoder that has crashed, or nil if it had not caught up, and reports whether another can make up for it.
func (sp *spool) rewind(d *decoder) bool {
	if d != nil && (sp.left == nil || d.counter.ours != sp.left.ours) {
		sp.crashes = 0
	}
	if sp.crashes++; sp.crashes == 1 {
		sp.crashedAt = time.Now()
	}
	if sp.poisoned() || !sp.whole() {
		return false
	}
	if sp.owed = true; d == nil || len(d.source.track.pictures) == 0 {
		return sp.restart()
	}
	left, removed := d.source.track.rewind(d)
	sp.left, sp.removed, sp.format = left, sp.removed+removed, d.source.track.format
	return !isList(sp.format)
}

func (sp *spool) poisoned() bool {
	return sp.crashes >= mostCrashes && time.Since(sp.crashedAt) > crashesFor
}

// skipToNext reports whether another writer's stream follows what a decoder has read, and makes ready for that.
func (sp *spool) skipToNext(d *decoder) (skips bool) {
	follows := sp.hasAnother()
	if skips, sp.lost = d.source.track.skipToNext(!d.headed.Load() || sp.wasCut() && sp.strayed(d.accompanied.Load())); skips {
		sp.writing = writing{follows: follows}
	}
	return skips
}

// giveUp ends the spool, given why its last decoder did.
func (sp *spool) giveUp(d *decoder, why error) {
	if joinable := d != nil && !d.headed.Load() || errors.Is(why, ffmpeg.ErrSilent) || errors.Is(why, errNoKeyframe); !joinable {
		why = errUnreadable
	}
	sp.mu.Lock()
	defer sp.mu.Unlock()
	if sp.ended == errCrashed && len(sp.head) > 0 {
		sp.lost = errCrashed
	} else if d == nil && sp.follows && len(sp.head) > usualHeader {
		sp.lost = errForeign
	}
	sp.end(why)
}

// finish ends the stream, between two pictures if it can, and returns once all of it has been decoded.
func (sp *spool) finish() error {
	const betweenPictures, soughtFor = 8 * time.Millisecond, time.Second
	if sp.drain == nil {
		return sp.finishByDecoder()
	}
	time.Sleep(sp.holds)
	for began := time.Now(); sp.silence() < betweenPictures && time.Since(began) < soughtFor; {
		time.Sleep(time.Millisecond)
	}
	if !sp.whole() {
		return nil
	}
	sp.drain()
	select {
	case <-sp.life.Done():
		return nil
	case <-time.After(ingest.FinishPatience):
		return ingest.ErrUnread
	}
}

// resumes takes why a decoder has ended, and reports whether the next is to go on with its spool.
func (l *line) resumes(d *decoder, why error) bool {
	if l.spool == nil || l.spool.life.Err() != nil {
		return l.hasSequel() || (errors.Is(why, errCrashed) || why == ffmpeg.ErrSilent) && l.bookmark.want()
	}
	if (errors.Is(why, errCrashed) || why == errOtherCodec) && (l.spool.rewind(d) || l.handOverPlaylist(d)) {
		return true
	}
	if d != nil && !errors.Is(why, errCrashed) && !errors.Is(why, errRecount) && l.spool.whole() && l.spool.skipToNext(d) {
		return true
	}
	l.spool.giveUp(d, why)
	return false
}

// lost returns, once, why some pictures have not been made up for.
func (l *line) lost() (lost error) {
	if sp := l.spool; sp != nil {
		if lost, sp.lost = sp.lost, nil; sp.life.Err() != nil {
			if l.spool = nil; sp.owed {
				return errCrashed
			}
		}
	}
	return lost
}
