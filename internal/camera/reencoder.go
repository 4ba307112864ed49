package camera

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/telemetry"
	"github.com/steadycast/steadycast/internal/camera/verify"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// Reencoded is a frame for the recording of a source whose own video cannot be kept. Its times are those of the source's picture.
type Reencoded struct {
	ingest.Unit
	Connection int
	// Damaged says that a loss may have garbled the picture that it was made of, and Doubted that no loss is proved.
	Damaged, Doubted bool
	// Called is set if the source has no timestamps. None of its pictures is from before then.
	Called time.Time
	// Interval is one at which such a source is known to take pictures, or 0.
	Interval time.Duration
	// Received is when its picture had reached the agent, with nothing estimated. Silences are those that have ended since the last one's.
	Received time.Time
	Silences []source.Silence
}

const (
	// mostUnencoded bytes of pictures wait for a reencoder. That is three seconds of 720p.
	mostUnencoded = 128 << 20
	// Beyond those the decoder does, for long enough that a hung encoder is replaced.
	longestWait = encode.EncoderPatience + 2*time.Second
)

var errEncoderBehind = errors.New("its encoder could not keep up; give the agent more cores, or a smaller top layer")

// reencoder encodes every picture of one decoder at the top layer's size, for the recording alone.
// So nothing that the live picture leaves out is missing there.
type reencoder struct {
	recorder LayerRecorder
	cramped  *encode.Cramped
	layer    encode.Layer
	queue    chan *keptFrame
	rate     atomic.Pointer[float64]
	// The encoder waits for the frame rate while the queue has room. Frames wait for it in any case, to be dated.
	begun, settled   chan struct{}
	begin, settle    func()
	running          sync.WaitGroup
	giveUp           context.CancelFunc
	first            []*keptFrame // until it has settled
	last             decode.Picture
	pushedOut        pushedOut
	dated            bool          // its first pictures have been
	decoded          bool          // it has had a picture
	waited           time.Duration // lately, for room in the queue
	dropping, broken bool
}

// keptFrame is a picture on its way through a reencoder.
type keptFrame struct {
	Reencoded
	pixels        *encode.Pixels
	jpeg          []byte // in their place, on its way through a transcoder
	width, height int
	linked        time.Duration // its unit was held by the link
	counted       bool          // its timestamp is only ffmpeg's count
	strained      bool          // its decoder has no time to spare
}

// startReencoder returns nil unless the decoder's pictures are what is recorded.
func (c *Camera) startReencoder(d *decode.Decoder) *reencoder {
	if c.LayerRecorder == nil || c.Codec != client.H264 || d.Input.RecordsUnits() {
		return nil
	}
	const mostPictures = 1000
	top := c.Ladder[len(c.Ladder)-1]
	r := &reencoder{recorder: c.LayerRecorder, cramped: &c.Cramped, layer: top, begun: make(chan struct{}), settled: make(chan struct{})}
	r.queue = make(chan *keptFrame, min(mostPictures, mostUnencoded/(max(d.Width*d.Height, top.Lines*top.Lines*16/9)*3/2)))
	r.begin = sync.OnceFunc(func() { close(r.begun) })
	r.settle = sync.OnceFunc(func() { r.begin(); close(r.settled) })
	r.rate.Store(new(float64(decode.AssumedRate)))
	ctx, giveUp := context.WithCancel(context.Background())
	r.giveUp = giveUp
	encoded := make(chan *keptFrame, decode.MostSettling)
	count := new(source.Count)
	if l := d.Input.Ledger; l != nil {
		count = &l.Count
	}
	r.running.Go(func() { r.encode(ctx, encoded) })
	r.running.Go(func() { r.deliver(encoded, count) })
	return r
}

// addFirst takes a picture from before the frame rate is known.
func (r *reencoder) addFirst(d *decode.Decoder, p decode.Picture) {
	if r != nil && !r.dated {
		p.Posts = d.Input.Observers.Telemetry.Picture(d.Input.Delay)
		r.first = append(r.first, r.add(d, p, 0))
	}
}

// dateFirst takes the rate of those pictures, and how long ffmpeg and the link hold one. Their telemetry is in posts.
func (r *reencoder) dateFirst(d *decode.Decoder, rate float64, held time.Duration, posts *telemetry.Log) {
	if r == nil {
		return
	}
	r.rate.Store(&rate)
	for _, f := range r.first {
		f.Held, f.Telemetry, f.Interval = r.held(d, f.linked, held), posts, d.Counter.KnownInterval(r.interval())
	}
	r.first, r.dated = nil, true
	r.settle()
}

// add takes the decoder's last picture, which had been held so long at our end when it arrived.
func (r *reencoder) add(d *decode.Decoder, p decode.Picture, held time.Duration) *keptFrame {
	f := &keptFrame{pixels: p.Pixels, width: d.Width, height: d.Height, counted: d.Untimed.Load() || d.OnlyNumbered(), strained: p.Busy > media.Deadline}
	f.Received, f.Silences = r.receipt(d, p)
	p.Arrived, f.linked = cmp.Or(p.Came, p.Arrived), p.Unit.Held // its stay in our decoder is no part of its recording
	f.Codec, f.PTS, f.NoDTS, f.Arrived, f.Held = ingest.H264, p.Stamp, true, p.Arrived, r.held(d, f.linked, held)
	f.Connection, f.Telemetry = d.Input.Observers.Connection, p.Posts
	f.Damaged = p.Damaged && !d.Uncounted.Load() && !d.Doubts(verify.Unreadable) // in those a loss is never known of, as in the source's own video
	f.Doubted = f.Damaged && d.OnlyFears()
	f.Lost, f.Interval = r.dropping, d.Counter.KnownInterval(r.interval())
	f.Key = f.Lost || r.broken && !f.Damaged || p.Arrived.Sub(r.last.Arrived) > source.SourcePatience // the recorder may have finished its file
	f.Key = f.Key || f.counted && p.Arrived.Sub(r.last.Arrived) > time.Second                         // or need to, if its name has no room for more holes
	if d.Input.Parsed() && !f.counted {
		f.Arrived = r.pushedOut.arrival(p, r.last, d.Reordered())
	}
	r.last, r.broken = decode.Picture{Stamp: p.Stamp, Arrived: p.Arrived}, f.Damaged
	if len(r.queue) >= cap(r.queue)/2 {
		r.begin()
	}
	dropped := r.dropping
	if r.dropping = dropped && len(r.queue) > cap(r.queue)/2 || !r.enqueue(f); r.dropping && !dropped {
		r.recorder.Lost(errEncoderBehind)
	}
	return f
}

// held takes how long the link and the decoder have held a picture, and returns how long it was at our end before its arrival. That is its unit's, if it has one.
func (r *reencoder) held(d *decode.Decoder, linked, decoded time.Duration) time.Duration {
	f, pictures := d.Input.Format, 0
	if f == nil {
		return decoded
	}
	if f.Unordered { // it has the arrival of a picture that was taken after its B-frames
		pictures += int(d.BRun.Load())
	}
	if f.Parsed {
		pictures++
	}
	return linked + time.Duration(pictures)*r.interval()
}

// receipt returns when a picture had reached the agent, and the silences until then. Where ffmpeg has opened the source, that is as it comes out.
func (r *reencoder) receipt(d *decode.Decoder, p decode.Picture) (time.Time, []source.Silence) {
	if !p.Unit.Arrived.IsZero() {
		return p.Unit.LastByte(), d.Input.Ledger.Silences(p.Unit.LastByte())
	}
	awaited := source.Silence{To: p.Arrived}
	if r.decoded {
		awaited.From = d.AskedAt // until then it may have waited for us
	}
	r.decoded = true
	return p.Arrived, []source.Silence{awaited}
}

// pushedOut dates the pictures that stood in ffmpeg through a silence, until what followed pushed them out.
type pushedOut struct {
	left    int       // how many more may have
	arrived time.Time // the last of them
}

func (o *pushedOut) arrival(p, last decode.Picture, reordered int) time.Time {
	const silence, parsed = 400 * time.Millisecond, 2
	step := p.Stamp - last.Stamp
	if !last.Arrived.IsZero() && p.Arrived.Sub(last.Arrived)-max(0, step) > silence {
		o.left, o.arrived = parsed+reordered, last.Arrived
	}
	if o.arrived = o.arrived.Add(step); o.left == 0 || step <= 0 || p.Arrived.Sub(o.arrived) < silence/2 {
		o.left = 0
		return p.Arrived
	}
	o.left--
	return o.arrived
}

// enqueue waits for room, since a backlog comes faster than it is encoded. In the long run it waits
// for only three quarters of the video's own time, so that even a slow encoder lets the source catch up.
func (r *reencoder) enqueue(f *keptFrame) bool {
	began := time.Now()
	defer func() { r.waited = max(0, r.waited+time.Since(began)-r.interval()*3/4) }()
	f.pixels.Hold()
	for len(r.queue) == cap(r.queue) {
		if time.Sleep(time.Millisecond); time.Since(began) > longestWait-r.waited {
			f.pixels.Release()
			return false
		}
	}
	r.queue <- f
	return true
}

func (r *reencoder) interval() time.Duration {
	return time.Duration(float64(time.Second) / *r.rate.Load())
}

// close returns once the recorder has every frame, or has been told that it will not.
func (r *reencoder) close() {
	if r == nil {
		return
	}
	r.settle()
	close(r.queue)
	done := make(chan struct{})
	go func() { r.running.Wait(); close(done) }()
	awaitEncoder(done, func() int { return len(r.queue) }, r.giveUp)
}

// awaitEncoder returns once one is done. It gives up on one whose backlog has stopped shrinking.
func awaitEncoder(done <-chan struct{}, backlog func() int, giveUp func()) {
	_ = ingest.AwaitEnd(done, 2*ingest.FinishPatience, func() int64 { return int64(backlog()) }) // the encoder tells the recorder of what it then loses
	giveUp()
	<-done
}

// encode gives a picture to the next ffmpeg if one dies or hangs on it.
func (r *reencoder) encode(ctx context.Context, encoded chan<- *keptFrame) {
	const tries = 3
	defer close(encoded)
	var e encode.Stepped
	defer func() { e.Close(nil) }()
	var failed error
	<-r.begun
	for f := range r.queue {
		f.Lost = f.Lost || failed != nil
		e.KeepUp(r.cramped.Hurries(time.Now(), f.strained || len(r.queue) > cap(r.queue)*3/4, r.interval()))
		err := ffmpeg.ErrSilent
		for n := 0; n < tries && err != nil; n++ {
			err = f.encodeBy(ctx, &e, r.layer, *r.rate.Load())
		}
		if f.pixels.Release(); err == nil {
			encoded <- f
		} else if failed == nil {
			r.recorder.Lost(fmt.Errorf("its encoder keeps failing: %w", err))
		}
		failed = err
	}
}

// deliver gives the recorder each frame.
func (r *reencoder) deliver(encoded <-chan *keptFrame, count *source.Count) {
	<-r.settled
	for f := range encoded {
		if f.counted {
			f.stampByArrival(count)
		}
		now := time.Now()
		f.Arrived, f.Held = now, f.Held+now.Sub(f.Arrived)
		r.recorder.Frame(f.Reencoded)
	}
}

// stampByArrival is for a source that has no timestamps. Its recorder works out when the frames were taken.
func (f *Reencoded) stampByArrival(c *source.Count) {
	c.Zero = cmp.Or(c.Zero, f.Arrived)
	f.Called, f.PTS = cmp.Or(c.Called, c.Zero), max(c.Next, f.Arrived.Sub(c.Zero))
	c.Next = f.PTS + time.Millisecond
}

// encodeBy gives it its Data.
func (f *keptFrame) encodeBy(ctx context.Context, e *encode.Stepped, layer encode.Layer, rate float64) error {
	p := encode.SteppedPicture{JPEG: f.jpeg, Width: f.width, Height: f.height, Key: f.Key}
	if f.jpeg == nil {
		p.I420 = f.pixels.I420
	}
	frame, err := e.Encode(ctx, layer, rate, p)
	if err == nil {
		f.Data, f.Key = frame.Data, frame.Keyframe
	}
	return err
}

// LayerRecorder keeps a source whose own video cannot be kept, at the top layer's size. Its methods must not wait.
type LayerRecorder interface {
	Frame(Reencoded)
	// Lost says that pictures which had come will not be given.
	Lost(why error)
}
