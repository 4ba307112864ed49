package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/dating"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pass"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/camera/transcode"
)

// Resting is a camera that is decoded only while a layer is wanted, for one connection of a source that has called.
// Its pictures are dated as their units come, which needs no decoder, so a first viewer waits for no proof of their age.
type Resting struct {
	Camera
	// Alive is called twice a second while the source sends pictures that could be shown.
	Alive func()
	// Crew makes the layers. It needs its Reserve, and to work at other gateways its Pool and Camera. Run sets the rest.
	Crew transcode.Crew
	// PassThrough makes the source's own H.264 the top layer while that fits. It needs Describe, which is a client.Publisher's.
	PassThrough bool
	Describe    func(layer int, d client.Passed)
	// Past, if set, is shared with the camera's other calls.
	Past *Past
	// Posts, if set, has the telemetry that is posted for this call.
	Posts *telemetry.Log
	// Afterlife, if set, ends a recorded call that has been replaced, and is being drained.
	Afterlife context.Context
	// Intake, if set, is given a recorded call.
	Intake *source.Intake

	observers source.Observers
	filming   source.Filming
	link      *decode.Decoder // with no ffmpeg: what the units' headers show
	replay    source.Replay

	heardAt atomic.Pointer[time.Time]
	demand  demand
	passing passing
}

// Past is what a camera's calls have shown of its lateness, which a redial does not cure. The zero Past is ready to use.
type Past struct {
	open  sync.Once
	turn  chan struct{} // full while a call is being followed
	dates dating.Dater
	late  atomic.Bool

	// See memory.go.
	own, inherited atomic.Pointer[dating.Memory]

	drained drained
}

// take waits until no other call has it. A call that was replaced before it got this far must not wait out its successor's flight.
func (p *Past) take(ctx context.Context) (release func(), err error) {
	p.open.Do(func() { p.turn = make(chan struct{}, 1) })
	select {
	case p.turn <- struct{}{}:
		return func() { <-p.turn }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Lapses reports whether it is of no more use after so long an absence.
// A camera that was late as it left may come back from a long outage with the same queue.
func (p *Past) Lapses(away time.Duration) bool {
	return away > time.Hour || away > time.Minute && !p.late.Load()
}

const (
	aliveEvery = 500 * time.Millisecond
	// A stream is read no faster than this, so that a file which is pushed at full speed takes no core from the others.
	mostBytesASecond = 100e6 / 8
)

var (
	errTooLarge = errors.New("its pictures are larger than 4096x2304; send smaller ones")
	errNoMPEGTS = errors.New("it sends no MPEG-TS; with ffmpeg, give -f mpegts")
)

// Run answers the call, and gives write each frame that is wanted. It returns why the connection ended.
func (r *Resting) Run(ctx context.Context, call *ingest.Call, write func(client.Frame)) (err error) {
	defer r.Crew.Rest()
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	defer ingest.Contain(&err)
	r.Ladder = r.Ladder.OrUsual()
	if r.Recorder != nil {
		r.Observers = append(slices.Clip(r.Observers), r.Recorder)
	}
	call.Telemetry = cmp.Or(r.Posts, new(telemetry.Log)).Connection()
	call.Lost, call.Spare = r.tellOfLoss, r.tellOfSpare
	r.observers = source.Observers{All: r.Observers, Connection: 1, Telemetry: call.Telemetry, Lossless: r.Source.Lossless}
	r.hireCrew(write)
	life, end := r.lifeOfCall(ctx)
	defer end()
	stream, err := call.Answer(life, r.observers.Unit)
	if err == nil {
		if r.Recorder != nil {
			defer r.Intake.Hold(stream.Finish)()
		}
		for err = r.follow(ctx, stream); err == source.ErrOtherCodec && r.Recorder != nil; err = r.follow(ctx, stream) {
			r.startAnew()
		}
		if ctx.Err() != nil && r.Recorder != nil {
			r.drain(life, stream)
		}
	}
	if errors.As(err, new(ingest.OtherFormat)) {
		r.tellOfLoss(errNoMPEGTS)
		return errNoMPEGTS
	}
	return ffmpeg.InWords(err)
}

// HeardAt returns when a recorded call last brought a unit, or zero.
func (r *Resting) HeardAt() time.Time { return *cmp.Or(r.heardAt.Load(), new(time.Time)) }

// startAnew forgets the stream so far, in place of hanging up on one that is recorded.
func (r *Resting) startAnew() {
	r.Crew.Rest()
	r.replay = source.Replay{}
}

func (r *Resting) follow(ctx context.Context, stream *ingest.Stream) error {
	past := cmp.Or(r.Past, new(Past))
	release, err := past.take(ctx)
	if err != nil {
		return err
	}
	defer release()
	patience := source.CalledPatience
	if r.Recorder != nil {
		patience = source.RecordedPatience
	}
	watchdog := ffmpeg.NewWatchdog(source.ConnectPatience, func() { stream.Close(ffmpeg.ErrSilent) })
	defer watchdog.Stop()
	r.link = &decode.Decoder{Input: decode.Input{Feed: source.Feed{Source: r.Source, Link: stream.Link, Observers: r.observers}}, Link: stream.Link}
	r.link.Lossless = r.Source.Lossless
	r.link.Unchecked = true // its pictures are read to their ends only when they are decoded
	dates := past.recall()
	defer dates.Lend(r.dating())()
	throttle := rate.NewLimiter(mostBytesASecond, 2*ingest.MaxUnit)
	var settling decode.Settling
	var pace encode.FrameRate
	var seen decode.Shape
	for {
		u, err := r.read(ctx, stream)
		if err != nil {
			return err
		}
		if watchdog.Reset(patience); r.Recorder != nil {
			r.filming.Of(u)
			r.heardAt.Store(new(time.Now()))
		}
		p, err := r.heed(&seen, u)
		if err != nil {
			return err
		}
		dated, age := source.Unit{Unit: u}, time.Duration(0)
		if dates.Following() {
			if dates.Date(&p) { // which is for a picture that is shown as it is decoded
				dated.Dated = p.Captured.Add(min(u.PTS-p.Stamp, dates.Measured().Reordering))
				u.Telemetry.Date(u.PTS, dated.Dated)
			}
			age = dates.Delay().Total()
			dated.Late = r.Deadline.TooOld(age)
			dates.RateChanged(&pace, p.Stamp)
		} else if settled, err := settling.Add(p); err != nil {
			return err
		} else if settled {
			pace = encode.FrameRate{Rate: settling.Rate(), Least: settling.Rate()}
			dates.Connect(r.link, decode.UsualStep(settling.Steps), settling.First)
			r.Log.Info("the source is connected", "codec", u.Codec, "size", fmt.Sprintf("%dx%d", seen.Width, seen.Height), "fps", math.Round(pace.Rate))
		}
		seen.Rate = pace.Rate
		dated.Passable = r.judge(u, pass.Stream{Reordered: r.link.Reordered() > 0, Rate: pace.Rate, Age: age})
		r.replay.Add(dated, r.link.Gradual.Load())
		if dates.Following() {
			past.remember()
			dates.AddUnseen(r.meetDemand(ctx, p.Arrived, seen))
			dates.Doubt(r.Crew.Withholding())
			if err := dates.Review(p.Arrived, 0); err != nil {
				return err
			}
		}
		if !dated.Dated.IsZero() && !dated.Late && p.Arrived.Sub(r.demand.aliveAt) >= aliveEvery {
			r.demand.aliveAt = p.Arrived
			r.Alive()
		}
		throttle.WaitN(ctx, costOf(u)) // if ctx has ended, so does the next read
	}
}

// costOf returns the bytes that a unit counts for.
func costOf(u ingest.Unit) int { return max(len(u.Data), mostBytesASecond/source.MostUnitsASecond) }

// read returns the next unit. A stream that is kept through a long silence gives back its cores meanwhile.
func (r *Resting) read(ctx context.Context, stream *ingest.Stream) (ingest.Unit, error) {
	if r.Crew.Working() {
		rested := make(chan struct{})
		timer := time.AfterFunc(source.CalledPatience, func() { r.Crew.Rest(); close(rested) })
		defer func() {
			if !timer.Stop() {
				<-rested
			}
		}()
	}
	return stream.ReadUntil(ctx)
}

// heed reads a unit's headers, and returns the picture that a decoder which took no time would give for it.
func (r *Resting) heed(seen *decode.Shape, u ingest.Unit) (decode.Picture, error) {
	if r.link.Input.Codec == "" {
		r.link.Input.Codec = u.Codec
		r.demand.aliveAt = u.Arrived // so that a decoder can start while its pace is being proved
	} else if r.link.Input.Codec != u.Codec {
		return decode.Picture{}, source.ErrOtherCodec
	}
	dts := r.link.Add(u)
	r.link.ForgetDamage() // each decoder follows that for itself
	if u.Key {
		*seen = decode.ShapeOf(u)
	}
	if seen.Width*seen.Height > decode.MostPixels {
		return decode.Picture{}, errTooLarge
	}
	return decode.Picture{Stamp: dts, Arrived: u.Arrived, Stalled: decode.ProcessStalls().Until(u.Arrived)}, nil
}
