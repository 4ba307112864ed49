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
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/dating"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/history"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
)

// Config says what to encode.
type Config struct {
	Source source.Source
	Codec  client.Codec
	Ladder encode.Ladder
	Log    *slog.Logger
	// Wanted, if set, is asked for each picture whether a layer is of use. It must not wait.
	Wanted func(layer int) bool
	// Bitrate, if set, is asked for each picture how many bits a second a layer is to make, if that is under its Ladder's.
	// It must not wait, and needs a Codec that [encode.Trims].
	Bitrate func(layer int) int
	// Thin, if set, is asked for each picture whether the uplink has no room for an outsize frame: see [client.Publisher.Thin].
	Thin func() bool
	// Deadline, if set, is asked about pictures that are too old to be live: see [client.Publisher.Deadline].
	Deadline age.Deadline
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

	patience time.Duration // with a late source
	encode.Encoders
}

// New returns a camera, or says what this machine lacks for it.
func New(c Config) (*Camera, error) {
	if err := encode.CheckFFmpeg(c.Codec); err != nil {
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
	c.Ladder = c.Ladder.OrUsual()
	camera := &Camera{Config: c, patience: dating.PulledPatience}
	camera.Cramped.RunOn(runtime.NumCPU(), c.Log)
	if c.Source.Pushed() {
		camera.patience = dating.PushedPatience
	}
	camera.Telemetry.Paused = decode.ProcessStalls().Waited
	return camera, nil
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
	dates := dating.New(c.dating(), c.patience)
	var swapped time.Time // when the source's file last was
	recorder, finishTranscoding := c.startTranscoder()
	defer finishTranscoding()
	intake := new(source.Intake)
	life, finish := intake.Outlive(ctx)
	line := source.NewLine(life, c.Source, source.Options{
		Observers: c.Observers, Recorder: recorder, Intake: intake, Telemetry: &c.Telemetry, Log: c.Log,
		Lost: c.tellOfLoss, Spare: sync.OnceFunc(c.tellOfSpare), Rendition: c.tellOfRendition,
		Delayed: func(silence time.Duration) bool { return !c.Deadline.TooOld(silence) },
	})
	defer func() {
		unread := finish()
		failure = cmp.Or(failure, line.Wait(), unread)
	}()
	decoders := &decode.Decoders{Line: line, Output: decode.Output{Ladder: c.Ladder, HalfSuffices: c.halfSuffices}}
	run := func() error {
		var decoder *decode.Decoder
		var err error
		for again := true; again; again = life.Err() == nil && decoders.Resumes(err) {
			if err != nil {
				c.Log.Warn("another decoder goes on where the last left off", "source", c.Source, "after", err)
			}
			decoder, err = decoders.Open(life)
			if err == nil {
				err = decoder.End(c.encode(life, decoder, dates, write))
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
		if errors.Is(err, source.ErrGrowing) && time.Since(swapped) > source.FinishedAfter && c.Source.Swapped(decoder.File) {
			swapped = time.Now()
			return source.ErrSwapped
		}
		if errors.Is(err, source.ErrGrowing) {
			c.Log.Warn("the source is not played yet", "because", err)
			c.Source.AwaitFinished(ctx)
		}
		return c.Source.Discreet(err)
	}
	ffmpeg.KeepRunning(ctx, c.Log.With("source", c.Source), run, source.ErrLate)
	for ; life.Err() == nil; time.Sleep(decode.Pulse) { // the intake may yet bring video that only a decoder can record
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
func (c *Camera) encode(ctx context.Context, src *decode.Decoder, dates *dating.Dater, write func(client.Frame)) error {
	r := c.startReencoder(src)
	defer r.close()
	src.Each = func(p decode.Picture) { r.addFirst(src, p) }
	first, rate, err := dates.Settle(src)
	if err != nil {
		return err
	}
	dates.Connect(src, time.Duration(float64(time.Second)/rate), first)
	last := first[len(first)-1]
	r.dateFirst(src, rate, dates.HeldHere(last), dates.PostsFor(last, false))
	c.Log.Info("the source is connected", "size", fmt.Sprintf("%dx%d", src.Width, src.Height), "fps", math.Round(rate))
	if buffer := src.Link.Heard().Latency; src.Link.Inner.Scheme == "rist" && buffer > media.Deadline/2 {
		c.Log.Warn("RIST holds pictures back, which counts toward their age as SRT's latency does", "by", buffer, "try", "?buffer=100 in the source's URL")
	}
	for pace := (encode.FrameRate{Rate: rate, Least: rate}); ; {
		if err := c.encodeAt(ctx, &pace, src, r, dates, write); err != nil {
			return err
		}
		c.Log.Info("the source has changed", "size", fmt.Sprintf("%dx%d", src.Width, src.Height), "fps", math.Round(pace.Rate))
	}
}

// encodeAt returns nil when the source's size or frame rate has changed, and needs other encoders.
func (c *Camera) encodeAt(ctx context.Context, pace *encode.FrameRate, src *decode.Decoder, r *reencoder, dates *dating.Dater, write func(client.Frame)) error {
	layers := c.StartLayers(ctx, c.settings(), c.Ladder, src.Width, src.Height, pace.Rate, write)
	defer layers.Close()
	for {
		p, err := src.Next()
		if err != nil {
			return err
		}
		dated, late := dates.Date(&p), c.Deadline.TooOld(dates.Delay().Total())
		src.Locate(&p, dated)
		src.Observe(p, dated, late)
		if r != nil {
			r.rate.Store(new(pace.Rate))
			p.Posts = dates.PostsFor(p, dated)
			r.add(src, p, dates.HeldHere(p))
		}
		live := dated && !late && !p.Damaged
		dates.Doubt(p.Damaged)
		if err := dates.Review(p.Arrived, c.EncodedAge()); err != nil {
			return err
		}
		if err := dates.ReviewLoss(p); err != nil {
			return err
		}
		if err := dates.ReviewCount(p.Arrived); err != nil {
			return err
		}
		if dates.RateChanged(pace, p.Stamp) || !layers.Suits(src.Width, src.Height) {
			return nil
		}
		layers.Offer(p.Raw(), live)
	}
}

func (c *Camera) settings() encode.Settings {
	return encode.Settings{Codec: c.Codec, Ladder: c.Ladder, Options: c.Options, Wanted: c.Wanted, Bitrate: c.Bitrate, Thin: c.Thin, Deadline: c.Deadline, Log: c.Log}
}

func (c *Camera) wants(layer int) bool { return c.IsWanted(c.settings(), layer) }

func (c *Camera) halfSuffices() bool { return c.TakesHalves(c.settings()) }

func (c *Config) dating() dating.Config {
	return dating.Config{Source: c.Source, Recorder: c.Recorder, Log: c.Log, Deadline: c.Deadline, Explain: c.Explain, Connected: c.Connected, WrongClock: c.WrongClock}
}

// History returns one for a camera with that Config.
func (c Config) History() *history.History {
	return history.New(history.Config{Source: c.Source, Codec: c.Codec, Ladder: c.Ladder, Log: c.Log})
}
