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
	longestWait = encoderPatience + 2*time.Second
)

var errEncoderBehind = errors.New("its encoder could not keep up; give the agent more cores, or a smaller top layer")

// reencoder encodes every picture of one decoder at the top layer's size, for the recording alone.
// So nothing that the live picture leaves out is missing there.
type reencoder struct {
	recorder LayerRecorder
	cramped  *cramped
	layer    Layer
	queue    chan *keptFrame
	rate     atomic.Pointer[float64]
	// The encoder waits for the frame rate while the queue has room. Frames wait for it in any case, to be dated.
	begun, settled   chan struct{}
	begin, settle    func()
	running          sync.WaitGroup
	giveUp           context.CancelFunc
	first            []*keptFrame // until it has settled
	last             picture
	pushedOut        pushedOut
	dated            bool          // its first pictures have been
	decoded          bool          // it has had a picture
	waited           time.Duration // lately, for room in the queue
	dropping, broken bool
}

// keptFrame is a picture on its way through a reencoder.
type keptFrame struct {
	Reencoded
	pixels        *pixels
	jpeg          []byte // in their place, on its way through a transcoder
	width, height int
	linked        time.Duration // its unit was held by the link
	counted       bool          // its timestamp is only ffmpeg's count
	strained      bool          // its decoder has no time to spare
}

// startReencoder returns nil unless the decoder's pictures are what is recorded.
func (c *Camera) startReencoder(d *decoder) *reencoder {
	if c.LayerRecorder == nil || c.Codec != client.H264 || d.source.RecordsUnits() {
		return nil
	}
	const mostPictures = 1000
	top := c.Ladder[len(c.Ladder)-1]
	r := &reencoder{recorder: c.LayerRecorder, cramped: &c.cramped, layer: top, begun: make(chan struct{}), settled: make(chan struct{})}
	r.queue = make(chan *keptFrame, min(mostPictures, mostUnencoded/(max(d.width*d.height, top.lines*top.lines*16/9)*3/2)))
	r.begin = sync.OnceFunc(func() { close(r.begun) })
	r.settle = sync.OnceFunc(func() { r.begin(); close(r.settled) })
	r.rate.Store(new(float64(assumedRate)))
	ctx, giveUp := context.WithCancel(context.Background())
	r.giveUp = giveUp
	encoded := make(chan *keptFrame, mostSettling)
	count := new(source.Count)
	if l := d.source.Ledger; l != nil {
		count = &l.Count
	}
	r.running.Go(func() { r.encode(ctx, encoded) })
	r.running.Go(func() { r.deliver(encoded, count) })
	return r
}

// addFirst takes a picture from before the frame rate is known.
func (r *reencoder) addFirst(d *decoder, p picture) {
	if r != nil && !r.dated {
		p.posts = d.source.Observers.Telemetry.Picture(d.source.Delay)
		r.first = append(r.first, r.add(d, p, 0))
	}
}

// dateFirst takes the rate of those pictures, and how long ffmpeg and the link hold one. Their telemetry is in posts.
func (r *reencoder) dateFirst(d *decoder, rate float64, held time.Duration, posts *telemetry.Log) {
	if r == nil {
		return
	}
	r.rate.Store(&rate)
	for _, f := range r.first {
		f.Held, f.Telemetry, f.Interval = r.held(d, f.linked, held), posts, d.counter.knownInterval(r.interval())
	}
	r.first, r.dated = nil, true
	r.settle()
}

// add takes the decoder's last picture, which had been held so long at our end when it arrived.
func (r *reencoder) add(d *decoder, p picture, held time.Duration) *keptFrame {
	f := &keptFrame{pixels: p.pixels, width: d.width, height: d.height, counted: d.Untimed.Load() || d.onlyNumbered(), strained: p.busy > media.Deadline}
	f.Received, f.Silences = r.receipt(d, p)
	p.arrived, f.linked = cmp.Or(p.came, p.arrived), p.unit.Held // its stay in our decoder is no part of its recording
	f.Codec, f.PTS, f.NoDTS, f.Arrived, f.Held = ingest.H264, p.stamp, true, p.arrived, r.held(d, f.linked, held)
	f.Connection, f.Telemetry = d.source.Observers.Connection, p.posts
	f.Damaged = p.damaged && !d.Uncounted.Load() && !d.Doubts(verify.Unreadable) // in those a loss is never known of, as in the source's own video
	f.Doubted = f.Damaged && d.OnlyFears()
	f.Lost, f.Interval = r.dropping, d.counter.knownInterval(r.interval())
	f.Key = f.Lost || r.broken && !f.Damaged || p.arrived.Sub(r.last.arrived) > source.SourcePatience // the recorder may have finished its file
	f.Key = f.Key || f.counted && p.arrived.Sub(r.last.arrived) > time.Second                         // or need to, if its name has no room for more holes
	if d.source.Parsed() && !f.counted {
		f.Arrived = r.pushedOut.arrival(p, r.last, d.Reordered())
	}
	r.last, r.broken = picture{stamp: p.stamp, arrived: p.arrived}, f.Damaged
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
func (r *reencoder) held(d *decoder, linked, decoded time.Duration) time.Duration {
	f, pictures := d.source.Format, 0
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
func (r *reencoder) receipt(d *decoder, p picture) (time.Time, []source.Silence) {
	if !p.unit.Arrived.IsZero() {
		return p.unit.LastByte(), d.source.Ledger.Silences(p.unit.LastByte())
	}
	awaited := source.Silence{To: p.arrived}
	if r.decoded {
		awaited.From = d.askedAt // until then it may have waited for us
	}
	r.decoded = true
	return p.arrived, []source.Silence{awaited}
}

// pushedOut dates the pictures that stood in ffmpeg through a silence, until what followed pushed them out.
type pushedOut struct {
	left    int       // how many more may have
	arrived time.Time // the last of them
}

func (o *pushedOut) arrival(p, last picture, reordered int) time.Time {
	const silence, parsed = 400 * time.Millisecond, 2
	step := p.stamp - last.stamp
	if !last.arrived.IsZero() && p.arrived.Sub(last.arrived)-max(0, step) > silence {
		o.left, o.arrived = parsed+reordered, last.arrived
	}
	if o.arrived = o.arrived.Add(step); o.left == 0 || step <= 0 || p.arrived.Sub(o.arrived) < silence/2 {
		o.left = 0
		return p.arrived
	}
	o.left--
	return o.arrived
}

// enqueue waits for room, since a backlog comes faster than it is encoded. In the long run it waits
// for only three quarters of the video's own time, so that even a slow encoder lets the source catch up.
func (r *reencoder) enqueue(f *keptFrame) bool {
	began := time.Now()
	defer func() { r.waited = max(0, r.waited+time.Since(began)-r.interval()*3/4) }()
	f.pixels.hold()
	for len(r.queue) == cap(r.queue) {
		if time.Sleep(time.Millisecond); time.Since(began) > longestWait-r.waited {
			f.pixels.release()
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
	defer r.giveUp()
	defer ffmpeg.NewWatchdog(2*ingest.FinishPatience, r.giveUp).Stop()
	r.running.Wait()
}

// encode gives a picture to the next ffmpeg if one dies or hangs on it.
func (r *reencoder) encode(ctx context.Context, encoded chan<- *keptFrame) {
	const tries = 3
	defer close(encoded)
	var e steppedEncoder
	defer func() { e.close(nil) }()
	var failed error
	<-r.begun
	for f := range r.queue {
		f.Lost = f.Lost || failed != nil
		e.keepUp(r.cramped.hurries(time.Now(), f.strained || len(r.queue) > cap(r.queue)*3/4, r.interval()))
		err := ffmpeg.ErrSilent
		for n := 0; n < tries && err != nil; n++ {
			err = e.encode(ctx, r.layer, *r.rate.Load(), f)
		}
		if f.pixels.release(); err == nil {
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
