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
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/container"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
)

// picture is one raw frame. Its pixels last until the decoder's next, unless they are held.
type picture struct {
	pixels   *pixels
	stamp    time.Duration // on the source's clock
	arrived  time.Time
	unit     datedUnit     // unless ffmpeg has opened the source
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
	source        Source      // where redirects have led
	file          fs.FileInfo // as it was at first, if the source is one
	tap           *tap.Tap
	pictures      *bufio.Reader
	halves        *bufio.Reader // see scaling
	stamps        *bufio.Reader
	pipes         []*os.File
	logged        chan struct{} // closed once its log has been read to the end
	fed           chan struct{} // closed once it is fed no more
	lossy         bool          // see Source.lossy
	flagged       int           // of those to come
	codec         atomic.Value  // ffmpeg's name for it
	width, height int           // of the last picture, or at first of the next, before any halving
	announced     *picture      // by the filter, and yet to be read
	buffers       buffers
	reordering    atomic.Int32 // in frames
	bFrames       atomic.Int32 // the same, by the pictures' own numbers
	bRun          atomic.Int32 // by those, the most B-frames in a row
	shows         atomic.Int32 // the most missing pictures that its numbers would show
	packets       atomic.Int64 // whose headers have been read
	large         atomic.Int64 // of those, the ones that ffmpeg read in parts
	turns         atomic.Int64 // odd while a picture is awaited
	opening       atomic.Pointer[opening]
	named         atomic.Bool           // its encoder has named its settings, since the dater last looked
	untimed       atomic.Bool           // its timestamps may only be a count
	uncounted     atomic.Bool           // its link can lose part of a picture with no sign
	gradual       atomic.Bool           // its last keyframe only began a refresh
	multipart     atomic.Bool           // it is MJPEG whose pictures are known to end before the next begins
	awaited       atomic.Bool           // its next picture is
	unmarked      atomic.Bool           // see ingest.Unit
	hungUp        atomic.Pointer[error] // why its stream ended, if that did before ffmpeg
	feeding       atomic.Bool           // a unit waits for room in its pipe
	askedAt       time.Time             // for its last picture
	serials       *serials              // if it is fed
	reencoder     *reencoder
	counter       counter
	busyness      busyness
	stalls        stalls

	vetting sync.Mutex // held while the last unit to go in is read

	mu         sync.Mutex
	holding    age.Holding
	damage     age.Damage
	doubt      doubt     // the last
	keyframeAt time.Time // when the last came
}

const (
	connectPatience = 20 * time.Second // a camera's next keyframe may be ten seconds away
	sourcePatience  = 3 * time.Second
	// Settling takes so many steps between timestamps, and at most so many pictures.
	leastSteps, mostSettling = 8, 10_000
)

// decode starts ffmpeg, once prepare has seen it.
func (s Source) decode(ctx context.Context, t *tap.Tap, prepare func(*ffmpeg.Child)) (*decoder, error) {
	input, err := s.input()
	if err != nil {
		return nil, err
	}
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
	args := slices.Concat(strings.Fields(ffmpeg.LogAll), input, s.outputs(bestVideoOfFile(s.Name)))
	d := &decoder{Child: ffmpeg.New(ctx, connectPatience, args...), source: s, file: s.recording(), tap: t, lossy: s.lossy()}
	if s.spared() {
		d.Watchdog.Stop()
		d.Watchdog = ffmpeg.NewWatchdog(connectPatience, d.endIfHung)
	}
	if again != nil {
		d.Stdin = again
		context.AfterFunc(d.Life, func() { again.Close() })
	} else if s.standardInput() && s.feed == nil {
		d.Stdin = os.Stdin
	}
	if s.joins {
		d.lose(0, joinedLate)
	}
	prepare(d.Child)
	pictures, picturesErr := d.StdoutPipe()
	d.Stderr = nil // its last words are picked out of the rest
	stderr, stderrErr := d.StderrPipe()
	stamps, stamped, stampsErr := os.Pipe()
	d.pipes = append(d.pipes, stamps, stamped)
	var stdin io.WriteCloser
	if err = errors.Join(picturesErr, stderrErr, stampsErr, d.openHalves()); err == nil && s.feed != nil {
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
			if err := s.feed(d, stdin); err != nil && d.Life.Err() == nil {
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
func (s Source) spared() bool {
	return s.ledger != nil || !s.remote() && s.format != nil && s.format.Headed()
}

// endIfHung stands in for the watchdog of a decoder that is spared.
func (d *decoder) endIfHung() {
	if d.source.units.awaitsSource() {
		d.Watchdog.Reset(sourcePatience)
	} else {
		d.Kill(ffmpeg.ErrSilent)
	}
}

// onlyNumbered reports whether its timestamps are a count, at the rate that its header gives.
func (d *decoder) onlyNumbered() bool {
	return d.source.format != nil && d.source.format.Container == container.Y4M
}

// close ends ffmpeg, and returns the best account of why its pipe gave err.
func (d *decoder) close(err error) error {
	hungUp, ended := d.hungUp.Load(), ffmpeg.IsEnd(err)
	crashed := ended && (d.source.ledger != nil || d.source.keeping && d.source.units == nil) && d.Crashed()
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
		if d.source.units != nil {
			d.source.units.flushed = context.Cause(d.Life) != ffmpeg.ErrSilent && *hungUp != errOtherFormat
		}
		err = ffmpeg.InWords(*hungUp)
	case err == ffmpeg.ErrSilent:
		err = d.whySilent()
		if failed := d.tap.Heard().Failed; failed != nil {
			err = fmt.Errorf("%w, and %v", err, d.source.discreet(failed))
		}
	}
	return d.source.discreet(err)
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
	if d.untimed.Load() && (!s.first[0].unit.Counted || math.Abs(s.rate()-assumedRate) < 0.01) {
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
		if !d.source.ledger.admits(p.unit) {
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
	d.Watchdog.Reset(d.source.patience())
	if d.source.written(d.file) {
		return picture{}, errGrowing
	}
	p.pixels = d.buffers.free(p.width * p.height * 3 / 2)
	// Halfway through the picture, ffmpeg has not gone on to the next.
	half := len(p.pixels.i420) / 2
	if _, err := io.ReadFull(pipe, p.pixels.i420[:half]); err != nil {
		return picture{}, err
	}
	runtime.Gosched()
	d.awaitVetted()
	d.mu.Lock()
	packets := d.holding.Packets()
	d.mu.Unlock()
	if _, err := io.ReadFull(pipe, p.pixels.i420[half:]); err != nil {
		return picture{}, err
	}
	if p.interlaced {
		deinterlace(p.pixels.i420, p.width, p.height)
	}
	if d.source.units != nil {
		d.identify(&p)
	}
	p.damaged, p.large = d.judge(p.stamp) || p.damaged, int(d.large.Load())
	d.mu.Lock()
	if p.unit.Segmented || d.queued(p) {
		p.held = d.holding.Pass(p.stamp)
	} else {
		p.held = d.holding.Picture(p.stamp, packets)
	}
	d.mu.Unlock()
	p.held = max(p.held, d.source.frameThreads-1)
	return p, nil
}

// identify finds a picture's unit. If that does not say when it is shown, the picture takes another's timestamp, and is judged by both.
func (d *decoder) identify(p *picture) {
	p.unit = d.source.units.unitOf(p.stamp)
	place := d.source.units.placeOf(p.unit, d.reordered()-int(d.bRun.Load()))
	p.came = place.came()
	if place.nth == p.unit.nth {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	p.damaged, p.stamp = d.damage.Place(p.stamp) > 0 && d.damage.Known(p.stamp), place.PTS
}

// queued reports whether the packets behind a picture may only have waited for the decoder, and not it for them.
func (d *decoder) queued(p picture) bool {
	took, step := p.arrived.Sub(d.counter.arrived), p.stamp-d.counter.theirs
	if d.source.codec == "" {
		return took < step/4
	}
	// All that came while it started is behind its first picture, and behind those that then wait for the encoders to start.
	if d.source.resumed && (d.counter.arrived.IsZero() || p.arrived.Sub(d.askedAt) < step/4) {
		return true
	}
	return took < step*3/4 || p.busy > 0 || d.feeding.Load() // those that we feed it are counted as they enter its pipe
}

// reordered returns by how many pictures B-frames delay the stream.
func (d *decoder) reordered() int { return int(max(d.reordering.Load(), d.bFrames.Load())) }
