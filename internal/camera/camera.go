// Package camera turns any video source into layers, each encoded only while it is wanted, and with a keyframe
// on demand. One ffmpeg child decodes the source and one encodes each layer, so
// the binary needs no cgo, and a codec that crashes takes only itself down.
package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// maxRate is the most frames a second that are kept: 60 becomes 30, and 50 becomes 25.
const maxRate = 31

// Config says what to encode.
type Config struct {
	Source source.Source
	Codec  client.Codec
	Ladder Ladder
	Log    *slog.Logger
	// Wanted, if set, is asked for each picture whether a layer is of use. It must not wait.
	Wanted func(layer int) bool
	// Deadline, if set, is asked about pictures that are too old to be live: see [client.Publisher.Deadline].
	Deadline func() time.Duration
	// Explain, if set, is told what the source's delay is made of: every second
	// while pictures come, and at once when they become too old to send.
	Explain func(media.SourceDelay)
	// Connected, if set, is asked whether a relay is reached, before the log says that pictures are sent.
	Connected func() bool
	// WrongClock, if set, is called once a Synchronised source has shown that it is not, before any picture is dated by that.
	WrongClock func()
	// Options, if set, replaces our settings of the encoder with ffmpeg's options
	// for a layer of that rate. The lab records other people's settings with it.
	Options func(units.Bitrate) string
	// Observers are shown the source's own video.
	Observers []source.Observer
	// Recorder, if set, is one that must miss nothing, so no video that may be queued is hung up on.
	Recorder source.Observer
	// LayerRecorder, if set, is given every picture of a source that has no units, encoded again. The Codec must be H.264.
	LayerRecorder LayerRecorder
}

// Camera is a source and its encoders.
type Camera struct {
	Config
	// Telemetry has the source's KLV, and may be set to listen for more.
	Telemetry telemetry.Log

	keyframeWanted [media.MaxLayers]atomic.Bool
	takeHalves     atomic.Uint32 // a media.LayerSet: see layers.takeHalves
	cramped        cramped
	patience       time.Duration // with a late source
	baseAge        atomic.Int64  // of the last frame, as it left its encoder

	mu    sync.Mutex
	stats Stats
}

// Stats is how encoding has gone since it was last asked.
type Stats struct {
	Frames  [media.MaxLayers]int
	Skipped int           // because they came too late or could not be dated, or an encoder was behind
	Delay   time.Duration // the longest, from capture until encoded
}

// New returns a camera, or says what this machine lacks for it.
func New(c Config) (*Camera, error) {
	if err := CheckFFmpeg(c.Codec); err != nil {
		return nil, err
	}
	// As a URL it would be taken for a live source, and be neither paced nor looped. ffmpeg decodes no escapes in one either.
	c.Source.Name = strings.TrimPrefix(c.Source.Name, "file://")
	if err := c.Source.Check(); err != nil {
		return nil, err
	}
	if err := c.Source.Guarded(); err != nil {
		return nil, err
	}
	c.Ladder = c.Ladder.orUsual()
	camera := &Camera{Config: c, patience: pulledPatience, cramped: cramped{cores: runtime.NumCPU(), log: c.Log}}
	if c.Source.Pushed() {
		camera.patience = pushedPatience
	}
	camera.Telemetry.Paused = processStalls().waited
	return camera, nil
}

// RequestKeyframe makes a layer's next frame a keyframe. It never waits.
func (c *Camera) RequestKeyframe(layer int) { c.keyframeWanted[layer].Store(true) }

// TakeStats returns the figures, and starts them anew.
func (c *Camera) TakeStats() (s Stats) {
	c.count(func(now *Stats) { s, *now = *now, Stats{} })
	return s
}

func (c *Camera) count(f func(*Stats)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f(&c.stats)
}

// Run gives write each frame until ctx ends, from one goroutine for each layer.
// It outlives the source and the encoders, and starts them again. It fails only with ErrEnded or ingest.ErrUnread.
// With a Recorder, it first reads what has reached this machine.
func (c *Camera) Run(ctx context.Context, write func(client.Frame)) (failure error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	if c.Source.Listen {
		c.Log.Info("waiting for the camera to push", "to", c.Source)
	}
	dates := &dater{Config: c.Config, meter: age.Meter{Synchronised: c.Source.Synchronised}, recovery: age.Recovery{Patience: c.patience}}
	var swapped time.Time // when the source's file last was
	recorder, finishTranscoding := c.startTranscoder()
	defer finishTranscoding()
	intake := new(source.Intake)
	life, finish := intake.Outlive(ctx)
	line := source.NewLine(life, c.Source, source.Options{
		Observers: c.Observers, Recorder: recorder, Intake: intake, Telemetry: &c.Telemetry, Log: c.Log,
		Lost: c.tellOfLoss, Spare: sync.OnceFunc(c.tellOfSpare), Rendition: c.tellOfRendition,
		Delayed: func(silence time.Duration) bool { return !c.tooOld(silence) },
	})
	defer func() {
		unread := finish()
		failure = cmp.Or(failure, line.Wait(), unread)
	}()
	decoders := &decoders{line: line, output: output{ladder: c.Ladder, halfSuffices: c.halfSuffices}}
	run := func() error {
		var decoder *decoder
		var err error
		for again := true; again; again = life.Err() == nil && decoders.resumes(err) {
			if err != nil {
				c.Log.Warn("another decoder goes on where the last left off", "source", c.Source, "after", err)
			}
			decoder, err = decoders.open(life)
			if err == nil {
				err = decoder.close(c.encode(life, decoder, dates, write))
			}
		}
		if err == ffmpeg.ErrCrashed && recorder != nil && c.Source.File() != nil { // a line tells of its own
			c.tellOfLoss(err)
		}
		line.Review(err, decoder != nil)
		if ctx.Err() == nil && c.Source.Ended() {
			failure = fmt.Errorf("%w (%v)", ErrEnded, c.Source.Discreet(err))
			stop()
		}
		if errors.Is(err, source.ErrGrowing) && time.Since(swapped) > source.FinishedAfter && c.Source.Swapped(decoder.file) {
			swapped = time.Now()
			return source.ErrSwapped
		}
		if errors.Is(err, source.ErrGrowing) {
			c.Log.Warn("the source is not played yet", "because", err)
			c.Source.AwaitFinished(ctx)
		}
		return c.Source.Discreet(err)
	}
	keepRunning(ctx, c.Log.With("source", c.Source), run)
	for ; life.Err() == nil; time.Sleep(pulse) { // the intake may yet bring video that only a decoder can record
		if line.Owes() {
			_ = contain.Call(run) // the recorder is told of any loss
		}
	}
	return failure
}

// tellOfLoss takes why some of the source's video will yield no unit. A recorder logs that, and fails as it is closed.
func (c *Camera) tellOfLoss(why error) {
	if why = c.Source.Discreet(why); c.LayerRecorder != nil {
		c.LayerRecorder.Lost(why)
	} else {
		c.Log.Warn("some of the source's video is lost", "because", why)
	}
}

func (c *Camera) tellOfSpare() {
	c.Log.Warn("only the source's first video is shown and recorded, and not what it sends beside that", "try", "a stream and a camera for each video")
}

func (c *Camera) tellOfRendition(rank int) {
	if rank == 0 {
		c.Log.Info("the source's best rendition is taken again")
	} else {
		c.Log.Warn("a lesser rendition of the source is taken, since the better ones bring no video", "better", rank)
	}
}

// ErrEnded says that the source was a pipe which can bring no more.
var ErrEnded = errors.New("the program that wrote to the source has closed it")

// encode feeds one connection to the source into encoders made for it.
func (c *Camera) encode(ctx context.Context, src *decoder, dates *dater, write func(client.Frame)) error {
	src.reencoder = c.startReencoder(src)
	defer src.reencoder.close()
	first, rate, err := src.settleUnlessResumed(dates)
	if err != nil {
		return err
	}
	dates.connect(src, time.Duration(float64(time.Second)/rate), first)
	last := first[len(first)-1]
	src.reencoder.dateFirst(src, rate, dates.heldHere(last), dates.postsFor(last, false))
	c.Log.Info("the source is connected", "size", fmt.Sprintf("%dx%d", src.width, src.height), "fps", math.Round(rate))
	if buffer := src.tap.Heard().Latency; src.tap.Inner.Scheme == "rist" && buffer > media.Deadline/2 {
		c.Log.Warn("RIST holds pictures back, which counts toward their age as SRT's latency does", "by", buffer, "try", "?buffer=100 in the source's URL")
	}
	for pace := (frameRate{rate: rate, least: rate}); ; {
		if err := c.encodeAt(ctx, &pace, src, dates, write); err != nil {
			return err
		}
		c.Log.Info("the source has changed", "size", fmt.Sprintf("%dx%d", src.width, src.height), "fps", math.Round(pace.rate))
	}
}

// encodeAt returns nil when the source's size or frame rate has changed, and needs other encoders.
func (c *Camera) encodeAt(ctx context.Context, pace *frameRate, src *decoder, dates *dater, write func(client.Frame)) error {
	layers := c.startLayers(ctx, c.Ladder, src.width, src.height, pace.rate, write)
	defer layers.close()
	c.baseAge.Store(0)
	for {
		p, err := src.next()
		if err != nil {
			return err
		}
		dated, late := dates.date(&p), c.tooOld(dates.delay().Total())
		src.locate(&p, dated)
		src.observe(p, dated, late)
		if r := src.reencoder; r != nil {
			r.rate.Store(new(pace.rate))
			p.posts = dates.postsFor(p, dated)
			r.add(src, p, dates.heldHere(p))
		}
		live := dated && !late && !p.damaged
		if err := dates.review(p.arrived, time.Duration(c.baseAge.Load())); err != nil {
			return err
		}
		if err := dates.reviewLoss(p); err != nil {
			return err
		}
		if err := dates.reviewCount(p.arrived); err != nil {
			return err
		}
		if dates.rateChanged(pace, p.stamp) || !layers.suits(src.width, src.height) {
			return nil
		}
		layers.offer(p, live)
	}
}

// keepRunning runs a child again whenever it ends: at once if it had worked for
// a while, and ever more slowly and quietly if it keeps failing, as it will all
// night while a camera is switched off.
func keepRunning(ctx context.Context, log *slog.Logger, run func() error) {
	const shortest, longest, remindEvery = 100 * time.Millisecond, 2 * time.Second, time.Minute
	var said time.Time
	for wait := shortest; ; wait = min(2*wait, longest) {
		began := time.Now()
		err := contain.Call(run)
		if time.Since(began) > longest {
			wait, said = shortest, time.Time{}
		}
		select {
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
		if time.Since(said) >= remindEvery && !errors.Is(err, source.ErrLate) { // that was said as it happened
			said = time.Now()
			log.Warn("starting again until it works", "after", err)
		}
	}
}
