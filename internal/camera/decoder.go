package camera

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
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// picture is one raw frame. Its pixels last until the decoder's next, unless they are held.
type picture struct {
	pixels   *pixels
	stamp    time.Duration // on the source's clock
	arrived  time.Time
	unit     source.Unit   // unless ffmpeg has opened the source
	came     time.Time     // that unit, or the one whose timestamp it has
	stalled  time.Duration // for so long had we not run by then, on this connection
	captured time.Time
	margin   time.Duration // by which that is known to be early
	damaged  bool          // by a loss on the source's link
	held     int           // how many more went into the decoder first, beyond what B-frames need
	large    int           // the decoder's count of such packets, as it came

	busy      time.Duration // for so long had the decoder had no time to spare
	waited    time.Duration // since the one before, if it is stamped by its arrival
	sinceIdle time.Duration // see busyness

	width, height int  // of its pixels
	halved        bool // see scaling
	interlaced    bool
	telemetry     client.Telemetry
	posts         *telemetry.Log // if its recording is to look that up for itself
}

// decoder is one connection to a source.
type decoder struct {
	*ffmpeg.Child
	verify.Tracker
	source        input
	file          fs.FileInfo // as it was at first, if the source is one
	tap           *tap.Tap
	pictures      *bufio.Reader
	halves        *bufio.Reader // see scaling
	stamps        *bufio.Reader
	pipes         []*os.File
	logged        chan struct{} // closed once its log has been read to the end
	fed           chan struct{} // closed once it is fed no more
	flagged       int           // of those to come
	width, height int           // of the last picture, or at first of the next, before any halving
	announced     *picture      // by the filter, and yet to be read
	buffers       buffers
	turns         atomic.Int64          // odd while a picture is awaited
	awaited       atomic.Bool           // its next picture is
	hungUp        atomic.Pointer[error] // why its stream ended, if that did before ffmpeg
	feeding       atomic.Bool           // a unit waits for room in its pipe
	askedAt       time.Time             // for its last picture
	serials       *serials              // if it is fed
	reencoder     *reencoder
	counter       counter
	busyness      busyness
	stalls        stalls

	vetting sync.Mutex // held while the last unit to go in is read
}

const (
	// Settling takes so many steps between timestamps, and at most so many pictures.
	leastSteps, mostSettling = 8, 10_000
)

// decode starts ffmpeg, which has so long for its first picture.
func (s input) decode(ctx context.Context, patience time.Duration) (*decoder, error) {
	input := s.args()
	again, fed := s.repeat()
	if fed != nil {
		if input = fed; again == nil {
			s.before = closeGaps
		}
	}
	if s.from > 0 {
		var skip string
		input, skip = s.skipping(input)
		s.before += skip
	}
	args := slices.Concat(strings.Fields(ffmpeg.LogAll), input, s.outputs(source.BestVideoOfFile(s.Name)))
	d := &decoder{Child: ffmpeg.New(ctx, patience, args...), source: s, file: s.File(), tap: s.Link}
	d.Lossless, d.Unchecked, d.Lossy = s.Lossless, s.Unchecked, s.Lossy()
	if s.spared() {
		d.Watchdog.Stop()
		d.Watchdog = ffmpeg.NewWatchdog(source.ConnectPatience, d.endIfHung)
	}
	if again != nil {
		d.Stdin = again
		context.AfterFunc(d.Life, func() { again.Close() })
	} else if s.StandardInput() && s.next == nil {
		d.Stdin = os.Stdin
	}
	if s.Joins {
		d.Lose(0, verify.JoinedLate)
	}
	pictures, picturesErr := d.StdoutPipe()
	d.Stderr = nil // its last words are picked out of the rest
	stderr, stderrErr := d.StderrPipe()
	stamps, stamped, stampsErr := os.Pipe()
	d.pipes = append(d.pipes, stamps, stamped)
	var stdin io.WriteCloser
	err := errors.Join(picturesErr, stderrErr, stampsErr, d.openHalves())
	if err == nil && s.next != nil {
		stdin, err = d.StdinPipe()
	}
	if err == nil {
		err = d.Start()
	}
	for _, theirs := range d.ExtraFiles {
		theirs.Close()
	}
	if err != nil {
		return nil, d.close(err)
	}
	d.logged = make(chan struct{})
	go d.sortStderr(stderr, stamped)
	go d.stalls.watch(d.Life)
	if stdin != nil {
		d.fed, d.serials = make(chan struct{}), new(serials)
		go func() {
			defer close(d.fed)
			defer stdin.Close()
			if err := d.feed(stdin, s.First, s.next); err != nil && d.Life.Err() == nil {
				d.hungUp.Store(&err)
			}
		}()
	}
	d.pictures, d.stamps = bufio.NewReader(pictures), bufio.NewReader(stamps)
	if err = d.announce(); err == nil {
		_, err = d.pipeOf(d.announced).Peek(1)
	}
	if err != nil {
		return nil, d.close(err)
	}
	go d.watchBusyness()
	return d, nil
}

// spared reports whether its decoder outlasts a silence. It would take pictures with it that are to be recorded, or a pipe's backlog.
func (s input) spared() bool {
	return s.Ledger != nil || !s.Remote() && s.Format != nil && s.Format.Headed()
}

// endIfHung stands in for the watchdog of a decoder that is spared.
func (d *decoder) endIfHung() {
	if d.source.Units.AwaitsSource() {
		d.Watchdog.Reset(source.SourcePatience)
	} else {
		d.Kill(ffmpeg.ErrSilent)
	}
}

// onlyNumbered reports whether its timestamps are a count, at the rate that its header gives.
func (d *decoder) onlyNumbered() bool {
	return d.source.Format != nil && d.source.Format.Container == container.Y4M
}

// close ends ffmpeg, and returns the best account of why its pipe gave err.
func (d *decoder) close(err error) error {
	hungUp, ended := d.hungUp.Load(), ffmpeg.IsEnd(err)
	crashed := ended && (d.source.Ledger != nil || d.source.Keeping && d.source.Units == nil) && d.Crashed()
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
		if d.source.Units != nil {
			d.source.Units.Flushed = context.Cause(d.Life) != ffmpeg.ErrSilent && *hungUp != source.ErrOtherFormat
		}
		err = ffmpeg.InWords(*hungUp)
	case err == ffmpeg.ErrSilent:
		err = d.whySilent()
		if failed := d.tap.Heard().Failed; failed != nil {
			err = fmt.Errorf("%w, and %v", err, d.source.Discreet(failed))
		}
	}
	return d.source.Discreet(err)
}

// settle reads the source's first pictures, which come in a rush and are old.
// It returns their times without their pixels, and the frame rate.
func (d *decoder) settle(uneven bool) (first []picture, rate float64, err error) {
	var s settling
	for settled := false; !settled; {
		p, err := d.next()
		if err == nil {
			settled, err = s.add(p)
		}
		if err != nil {
			return nil, 0, err
		}
	}
	if d.Untimed.Load() && (!s.first[0].unit.Counted || math.Abs(s.rate()-assumedRate) < 0.01) {
		return d.count(s.first, uneven)
	}
	return s.first, s.rate(), nil
}

// usualStep returns the mean of the middle half, which ignores gaps, and is finer than a millisecond.
func usualStep(steps []time.Duration) time.Duration {
	steps = slices.Sorted(slices.Values(steps))[len(steps)/4 : len(steps)*3/4]
	var sum time.Duration
	for _, step := range steps {
		sum += step
	}
	return sum / time.Duration(len(steps))
}

// announce reads the next picture's timestamp and size, unless that has been done.
func (d *decoder) announce() error {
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
	if width <= 0 || max(width, height) > longestSide {
		return fmt.Errorf("a picture is said to be %dx%d", width, height)
	}
	d.announced = &picture{
		stamp: time.Duration(flagged>>flagBits) * time.Microsecond,
		width: width, height: height, halved: flagged&halvedFlag != 0, interlaced: flagged&interlacedFlag != 0,
	}
	if d.serials != nil {
		d.announced.stamp = d.serials.stampOf(d.announced.stamp)
	}
	d.sized(d.announced)
	return nil
}

func (d *decoder) next() (picture, error) {
	for {
		p, err := d.read()
		if err != nil {
			return picture{}, err
		}
		if !d.source.Ledger.Admits(p.unit) {
			continue
		}
		d.mark(p)
		d.counter.restamp(&p)
		d.reencoder.addFirst(d, p)
		return p, nil
	}
}

// read returns the next picture that ffmpeg gives, with what is known of it.
func (d *decoder) read() (picture, error) {
	d.turns.Add(1)
	defer d.turns.Add(1)
	d.awaited.Store(true)
	d.askedAt = time.Now()
	if err := d.announce(); err != nil {
		return picture{}, err
	}
	pipe := d.pipeOf(d.announced)
	if _, err := pipe.Peek(1); err != nil {
		return picture{}, err
	}
	p := *d.announced
	p.arrived, d.announced = time.Now(), nil
	d.awaited.Store(false)
	p.stalled, p.busy = d.stalls.until(p.arrived), d.busyness.until(p.arrived)
	p.sinceIdle = d.busyness.sinceIdle(p.arrived)
	d.Watchdog.Reset(d.source.Patience())
	if d.source.Written(d.file) {
		return picture{}, source.ErrGrowing
	}
	p.pixels = d.buffers.free(p.width * p.height * 3 / 2)
	// Halfway through the picture, ffmpeg has not gone on to the next.
	half := len(p.pixels.i420) / 2
	if _, err := io.ReadFull(pipe, p.pixels.i420[:half]); err != nil {
		return picture{}, err
	}
	runtime.Gosched()
	d.awaitVetted()
	packets := int(d.Packets.Load())
	if _, err := io.ReadFull(pipe, p.pixels.i420[half:]); err != nil {
		return picture{}, err
	}
	if p.interlaced {
		deinterlace(p.pixels.i420, p.width, p.height)
	}
	if d.source.Units != nil {
		d.identify(&p)
	}
	p.damaged, p.large = d.verdict(p.stamp) || p.damaged, int(d.Large.Load())
	p.held = max(d.HeldBack(p.stamp, packets, p.unit.Segmented || d.queued(p)), d.source.frameThreads-1)
	return p, nil
}

// identify finds a picture's unit. If that does not say when it is shown, the picture takes another's timestamp, and is judged by both.
func (d *decoder) identify(p *picture) {
	p.unit = d.source.Units.UnitOf(p.stamp)
	place := d.source.Units.PlaceOf(p.unit, d.Reordered()-int(d.BRun.Load()))
	p.came = place.LastByte()
	if place.Nth == p.unit.Nth {
		return
	}
	p.damaged, p.stamp = d.Tainted(p.stamp), place.PTS
}

// queued reports whether the packets behind a picture may only have waited for the decoder, and not it for them.
func (d *decoder) queued(p picture) bool {
	took, step := p.arrived.Sub(d.counter.arrived), p.stamp-d.counter.theirs
	if d.source.Codec == "" {
		return took < step/4
	}
	// All that came while it started is behind its first picture, and behind those that then wait for the encoders to start.
	if d.source.Resumed && (d.counter.arrived.IsZero() || p.arrived.Sub(d.askedAt) < step/4) {
		return true
	}
	return took < step*3/4 || p.busy > 0 || d.feeding.Load() // those that we feed it are counted as they enter its pipe
}
