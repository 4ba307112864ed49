// Package decode runs the ffmpeg that decodes a source, and gives each picture with its unit, and with what is known of its damage and its wait.
package decode

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// Picture is one raw frame. Its pixels last until the decoder's next, unless they are held.
type Picture struct {
	Pixels   *encode.Pixels
	Stamp    time.Duration // on the source's clock
	Arrived  time.Time
	Unit     source.Unit   // unless ffmpeg has opened the source
	Came     time.Time     // that unit, or the one whose timestamp it has
	Stalled  time.Duration // for so long had we not run by then, on this connection
	Captured time.Time
	Margin   time.Duration // by which that is known to be early
	Damaged  bool          // by a loss on the source's link
	Held     int           // how many more went into the decoder first, beyond what B-frames need
	Large    int           // the decoder's count of such packets, as it came

	Busy      time.Duration // for so long had the decoder had no time to spare
	Waited    time.Duration // since the one before, if it is stamped by its arrival
	SinceIdle time.Duration // see busyness

	width, height int // of its pixels
	detail        detail
	interlaced    bool
	Telemetry     client.Telemetry
	Posts         *telemetry.Log // if its recording is to look that up for itself
}

// Decoder is one connection to a source.
type Decoder struct {
	*ffmpeg.Child
	verify.Tracker
	Input         Input
	File          fs.FileInfo // as it was at first, if the source is one
	Link          *tap.Tap
	pictures      [details]*bufio.Reader
	stamps        *bufio.Reader
	pipes         []io.Closer
	logged        chan struct{} // closed once its log has been read to the end
	fed           chan struct{} // closed once it is fed no more
	flagged       int           // of those to come
	Width, Height int           // of the last picture, or at first of the next, before any halving
	announced     *Picture      // by the filter, and yet to be read
	buffers       [details]encode.Buffers
	turns         atomic.Int64          // odd while a picture is awaited
	awaited       atomic.Bool           // its next picture is
	hungUp        atomic.Pointer[error] // why its stream ended, if that did before ffmpeg
	feeding       atomic.Bool           // a unit waits for room in its pipe
	AskedAt       time.Time             // for its last picture
	serials       *serials              // if it is fed
	// each, if set, is shown each picture before next returns it.
	Each     func(Picture)
	Counter  Counter
	paced    bool
	joined   bool // its observers have been shown a whole picture
	pace     pace
	busyness busyness
	stalls   Stalls

	vetting sync.Mutex // held while the last unit to go in is read
}

const (
	// Settling takes so many steps between timestamps, and at most so many pictures.
	LeastSteps, MostSettling = 8, 10_000
)

// Start starts ffmpeg, which has so long for its first picture.
func (s Input) Start(ctx context.Context, patience time.Duration) (*Decoder, error) {
	reading, stopReading := context.WithCancel(ctx)
	input, again, err := s.open(reading, patience)
	if err != nil {
		stopReading()
		return nil, err
	}
	args := slices.Concat(strings.Fields(ffmpeg.LogAll), input, s.outputs(s.video()))
	d := &Decoder{Child: ffmpeg.New(ctx, patience, args...), Input: s, File: s.File(), Link: s.Link, paced: s.needsPace()}
	context.AfterFunc(d.Life, stopReading)
	d.Lossless, d.Unchecked, d.Lossy = s.Lossless, s.Unchecked, s.Lossy()
	if s.spared() {
		d.Watchdog.Stop()
		d.Watchdog = ffmpeg.NewWatchdog(source.ConnectPatience, d.endIfHung)
	}
	if again != nil {
		d.Stdin = again
		context.AfterFunc(d.Life, func() { again.Close() })
	} else if s.StandardInput() && s.next == nil && s.rewritten == nil {
		d.Stdin = os.Stdin
	}
	if s.Joins {
		d.Lose(0, verify.JoinedLate)
	}
	theirs, picturesErr := d.openPipes()
	d.Stderr = nil // its last words are picked out of the rest
	stderr, stderrErr := d.StderrPipe()
	stamps, stamped, stampsErr := os.Pipe()
	d.pipes = append(d.pipes, stamps, stamped)
	var stdin io.WriteCloser
	err = errors.Join(picturesErr, stderrErr, stampsErr)
	if err == nil && (s.next != nil || s.rewritten != nil) {
		stdin, err = d.StdinPipe()
	}
	if err == nil {
		err = d.Start()
	}
	for _, end := range theirs {
		end.Close()
	}
	if err != nil {
		return nil, d.End(err)
	}
	d.logged = make(chan struct{})
	go d.sortStderr(stderr, stamped)
	go d.stalls.watch(d.Life)
	if stdin != nil {
		d.fed = make(chan struct{})
		feed := func() error { return s.rewritten.Feed(d.Life, stdin) }
		if s.next != nil {
			d.serials, feed = new(serials), func() error { return d.feed(stdin, s.First, s.next) }
		}
		go func() {
			defer close(d.fed)
			defer stdin.Close()
			if err := contain.Call(feed); err != nil && d.Life.Err() == nil {
				d.hungUp.Store(&err)
			}
		}()
	}
	d.stamps = bufio.NewReader(stamps)
	if err = d.announce(); err == nil {
		_, err = d.pictures[d.announced.detail].Peek(1)
	}
	if err != nil {
		return nil, d.End(err)
	}
	go d.watchBusyness()
	return d, nil
}

// spared reports whether its decoder outlasts a silence. It would take pictures with it that are to be recorded, or a pipe's backlog.
func (s Input) spared() bool {
	return s.Ledger != nil || !s.Remote() && s.Format != nil && s.Format.Headed()
}

// endIfHung stands in for the watchdog of a decoder that is spared.
func (d *Decoder) endIfHung() {
	if d.Input.Units.AwaitsSource() {
		d.Watchdog.Reset(source.SourcePatience)
	} else {
		d.Kill(ffmpeg.ErrSilent)
	}
}

// OnlyNumbered reports whether its timestamps are a count, at the rate that its header gives.
func (d *Decoder) OnlyNumbered() bool {
	return d.Input.Format != nil && d.Input.Format.Container == container.Y4M
}

// End ends ffmpeg, and returns the best account of why its pipe gave err.
func (d *Decoder) End(err error) error {
	hungUp, ended := d.hungUp.Load(), ffmpeg.IsEnd(err)
	crashed := ended && (d.Input.Ledger != nil || d.Input.Keeping && d.Input.Units == nil) && d.Crashed()
	d.Kill(err)
	for _, pipe := range d.pipes {
		pipe.Close()
	}
	if d.logged != nil {
		<-d.logged
	}
	err = d.Child.Close(err)
	if d.fed != nil {
		<-d.fed
	}
	switch {
	case crashed:
		return ffmpeg.ErrCrashed
	case ended && hungUp != nil:
		if d.Input.Units != nil {
			d.Input.Units.Flushed = context.Cause(d.Life) != ffmpeg.ErrSilent && *hungUp != source.ErrOtherFormat
		}
		err = ffmpeg.InWords(*hungUp)
	case err == ffmpeg.ErrSilent:
		err = d.whySilent()
		if failed := d.Link.Heard().Failed; failed != nil {
			err = fmt.Errorf("%w, and %v", err, d.Input.Discreet(failed))
		}
	}
	return d.Input.Discreet(err)
}

// Settle reads the source's first pictures, which come in a rush and are old.
// It returns their times without their pixels, and the frame rate.
func (d *Decoder) Settle(uneven bool) (first []Picture, rate float64, err error) {
	var s Settling
	for settled := false; !settled; {
		p, err := d.Next()
		if err == nil {
			settled, err = s.Add(p)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	if d.Untimed.Load() && (!s.First[0].Unit.Counted || math.Abs(s.Rate()-AssumedRate) < 0.01) {
		return d.count(s.First, uneven)
	}
	return s.First, s.Rate(), nil
}

// UsualStep returns the mean of the middle half, which ignores gaps, and is finer than a millisecond.
func UsualStep(steps []time.Duration) time.Duration {
	steps = slices.Sorted(slices.Values(steps))[len(steps)/4 : len(steps)*3/4]
	var sum time.Duration
	for _, step := range steps {
		sum += step
	}
	return sum / time.Duration(len(steps))
}

// announce reads the next picture's timestamp and size, unless that has been done.
func (d *Decoder) announce() error {
	if d.announced != nil {
		return nil
	}
	var width, height int
	var flagged int64 // microseconds, and flags
	for stamped := false; height == 0; {
		line, err := d.stamps.ReadString('\n')
		if err != nil {
			return err
		}
		switch key, value, _ := strings.Cut(strings.TrimSpace(line), "="); {
		case line == complaint:
			d.heedComplaint()
		case key == flagging:
			d.flagged++
		case key == "lavfi.bbox.w":
			width, _ = strconv.Atoi(value)
		case key == "lavfi.bbox.h":
			height, _ = strconv.Atoi(value)
		case !stamped:
			if _, err := fmt.Sscanf(line, "frame:%d pts:%d", new(int64), &flagged); err != nil {
				return fmt.Errorf("a picture has no timestamp: %w", err)
			}
			stamped = true
		}
	}
	if width <= 0 || max(width, height) > encode.LongestSide {
		return fmt.Errorf("a picture is said to be %dx%d", width, height)
	}
	d.announced = &Picture{
		Stamp: time.Duration(flagged>>flagBits) * time.Microsecond,
		width: width, height: height, detail: min(detail(flagged>>1&3), detail(d.Input.scaling.chains()-1)), interlaced: flagged&1 != 0,
	}
	if d.serials != nil {
		d.announced.Stamp = d.serials.stampOf(d.announced.Stamp)
	}
	d.sized(d.announced)
	return nil
}

// Next returns the next picture that has not been recorded already. After an error, End says why.
func (d *Decoder) Next() (Picture, error) {
	for {
		p, err := d.read()
		if err != nil {
			return Picture{}, err
		}
		if !d.Input.Ledger.Admits(p.Unit) {
			continue
		}
		d.mark(p)
		d.Counter.Restamp(&p)
		if d.Each != nil {
			d.Each(p)
		}
		return p, nil
	}
}

// read returns the next picture that ffmpeg gives, with what is known of it.
func (d *Decoder) read() (Picture, error) {
	d.turns.Add(1)
	defer d.turns.Add(1)
	d.awaited.Store(true)
	d.AskedAt = time.Now()
	if err := d.announce(); err != nil {
		return Picture{}, err
	}
	pipe := d.pictures[d.announced.detail]
	if _, err := pipe.Peek(1); err != nil {
		return Picture{}, err
	}
	p := *d.announced
	if d.paced {
		d.Pause(d.pace.wait(time.Now(), p.Stamp))
	}
	p.Arrived, d.announced = time.Now(), nil
	d.awaited.Store(false)
	p.Stalled, p.Busy = d.stalls.Until(p.Arrived), d.busyness.until(p.Arrived)
	p.SinceIdle = d.busyness.sinceIdle(p.Arrived)
	d.Watchdog.Reset(d.Input.Patience())
	if d.Input.Written(d.File) {
		return Picture{}, source.ErrGrowing
	}
	p.Pixels = d.buffers[p.detail].Free(p.width * p.height * 3 / 2)
	// Halfway through the picture, ffmpeg has not gone on to the next.
	middle := len(p.Pixels.I420) / 2
	if _, err := io.ReadFull(pipe, p.Pixels.I420[:middle]); err != nil {
		return Picture{}, err
	}
	runtime.Gosched()
	d.awaitVetted()
	packets := int(d.Packets.Load())
	if _, err := io.ReadFull(pipe, p.Pixels.I420[middle:]); err != nil {
		return Picture{}, err
	}
	if p.interlaced {
		encode.Deinterlace(p.Pixels.I420, p.width, p.height)
	}
	if d.Input.Units != nil {
		d.identify(&p)
	}
	p.Damaged, p.Large = d.verdict(p.Stamp) || p.Damaged, int(d.Large.Load())
	p.Held = max(d.HeldBack(p.Stamp, packets, p.Unit.Segmented || d.queued(p)), d.Input.FrameThreads-1)
	return p, nil
}

// identify finds a picture's unit. If that does not say when it is shown, the picture takes another's timestamp, and is judged by both.
func (d *Decoder) identify(p *Picture) {
	p.Unit = d.Input.Units.UnitOf(p.Stamp)
	place := d.Input.Units.PlaceOf(p.Unit, d.Reordered()-int(d.BRun.Load()))
	p.Came = place.LastByte()
	if place.Nth == p.Unit.Nth {
		return
	}
	p.Damaged, p.Stamp = d.Tainted(p.Stamp), place.PTS
}

// queued reports whether the packets behind a picture may only have waited for the decoder, and not it for them.
func (d *Decoder) queued(p Picture) bool {
	took, step := p.Arrived.Sub(d.Counter.arrived), p.Stamp-d.Counter.theirs
	if d.Input.Codec == "" {
		return took < step/4
	}
	// All that came while it started is behind its first picture, and behind those that then wait for the encoders to start.
	if d.Input.Resumed && (d.Counter.arrived.IsZero() || p.Arrived.Sub(d.AskedAt) < step/4) {
		return true
	}
	return took < step*3/4 || p.Busy > 0 || d.feeding.Load() // those that we feed it are counted as they enter its pipe
}

// Raw returns what an encoder is given of it.
func (p Picture) Raw() encode.Picture {
	return encode.Picture{Pixels: p.Pixels, Width: p.width, Height: p.height, Halved: p.detail == half, Glanced: p.detail == glance, Interlaced: p.interlaced, Stamp: p.Stamp, Captured: p.Captured, Telemetry: p.Telemetry}
}
