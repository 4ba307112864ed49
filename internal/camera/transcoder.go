package camera

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"image/jpeg"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// mostWaitingJPEGs wait for a transcoder, if they have under mostUnencoded bytes.
const mostWaitingJPEGs = 10_000

// firstRate is taken for the pictures' until that has been measured. A slower camera then only gets fewer bits.
const firstRate = 30

// transcoder stands before the recorder of a source by HTTP, and makes H.264 of its JPEGs. Those would take several times the disk,
// and no browser plays them. It has its own ffmpeg, so the live decoder's faults cost it nothing, and each frame keeps its unit's times.
type transcoder struct {
	source.Observer // the recorder
	camera          *Camera
	queue           chan waitingJPEG
	bytes           atomic.Int64
	giveUp          context.CancelFunc
	done            chan struct{}

	mu       sync.Mutex
	dropping bool
	closed   bool
	ends     map[<-chan struct{}]chan struct{} // each connection's, and what its recorder is shown once its last frame has passed
}

// waitingJPEG is a unit, or if it has an end, the news that a connection has.
type waitingJPEG struct {
	id source.ID
	ingest.Unit
	end chan struct{}
}

// startTranscoder returns the Recorder, with one before it if its source may need that. Its close function returns once that has every frame.
func (c *Camera) startTranscoder() (recorder source.Observer, close func()) {
	if c.Recorder == nil || !c.Source.Web() {
		return c.Recorder, func() {}
	}
	if c.Codec != client.H264 && encode.CheckFFmpeg(client.H264) != nil { // so JPEGs are kept as they come
		return c.Recorder, func() {}
	}
	t := &transcoder{Observer: c.Recorder, camera: c, queue: make(chan waitingJPEG, mostWaitingJPEGs), done: make(chan struct{}), ends: map[<-chan struct{}]chan struct{}{}}
	ctx, giveUp := context.WithCancel(context.Background())
	t.giveUp = giveUp
	go t.run(ctx)
	return t, t.close
}

// Unit implements Observer.
func (t *transcoder) Unit(id source.ID, u ingest.Unit) {
	if u.Codec != ingest.MJPEG {
		t.Observer.Unit(id, u)
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	u.Ended, u.Lost = t.endOf(u.Ended), u.Lost || t.dropping
	room := t.bytes.Load()+int64(len(u.Data)) <= mostUnencoded && len(t.queue) < cap(t.queue)-len(t.ends)
	if !room && !t.dropping {
		t.camera.tellOfLoss(errEncoderBehind)
	}
	if t.dropping = !room; room && !t.closed {
		t.bytes.Add(int64(len(u.Data)))
		t.queue <- waitingJPEG{id: id, Unit: u}
	}
}

// endOf returns what stands for a connection's end. The lock is held.
func (t *transcoder) endOf(ended <-chan struct{}) chan struct{} {
	if t.ends[ended] == nil {
		end := make(chan struct{})
		t.ends[ended] = end
		go func() {
			<-ended
			t.mu.Lock()
			defer t.mu.Unlock()
			if delete(t.ends, ended); !t.closed {
				t.queue <- waitingJPEG{end: end}
			}
		}()
	}
	return t.ends[ended]
}

func (t *transcoder) close() {
	t.mu.Lock()
	t.closed = true
	close(t.queue)
	t.mu.Unlock()
	awaitEncoder(t.done, func() int { return len(t.queue) }, t.giveUp)
}

func (t *transcoder) run(ctx context.Context) {
	defer close(t.done)
	c := t.camera
	e := &jpegEncoder{layer: c.Ladder[len(c.Ladder)-1], unchecked: c.Source.Unchecked, rate: firstRate}
	defer func() { e.stepped.Close(nil) }()
	var failed error
	for w := range t.queue {
		if w.end != nil {
			close(w.end)
			continue
		}
		behind := t.bytes.Add(-int64(len(w.Data))) > mostUnencoded/4 || len(t.queue) > int(10*e.rate)
		e.stepped.KeepUp(c.Cramped.Hurries(time.Now(), behind, time.Duration(float64(time.Second)/e.rate)))
		w.Lost = w.Lost || failed != nil
		u, err := e.encode(ctx, w.id.Connection, w.Unit)
		if err == nil {
			t.Observer.Unit(w.id, u)
		} else if failed == nil {
			c.tellOfLoss(fmt.Errorf("a JPEG could not be encoded: %w", err))
		}
		failed = err
	}
}

// jpegEncoder makes a frame of H.264 of each JPEG.
type jpegEncoder struct {
	layer     encode.Layer
	unchecked bool
	stepped   encode.Stepped
	checker   verify.Proofreader

	rate       float64
	steps      []time.Duration // since that was measured
	connection int
	last       ingest.Unit // without its Data
}

// encode gives a picture to the next ffmpeg if one dies or hangs on it, unless the picture is known to be at fault.
func (e *jpegEncoder) encode(ctx context.Context, connection int, u ingest.Unit) (_ ingest.Unit, err error) {
	u.Transcoded, u.Garbled = true, !e.unchecked && e.checker.Broken(u)
	f := &keptFrame{jpeg: u.Data, width: e.layer.LongSide(), height: e.layer.Lines}
	if size, err := jpeg.DecodeConfig(bytes.NewReader(u.Data)); err == nil && size.Width*size.Height > 0 {
		f.width, f.height = size.Width, size.Height
	} else if u.Garbled { // ffmpeg would give no frame, and be waited for
		return u, errors.New("its header is damaged")
	}
	// The recorder may have finished its file, or need to.
	f.Key = connection != e.connection || u.Lost || e.last.Garbled && !u.Garbled
	f.Key = f.Key || u.Arrived.Sub(e.last.Arrived) > time.Second
	e.followRate(u.PTS - e.last.PTS)
	e.connection, e.last, e.last.Data = connection, u, nil
	tries := 3
	if u.Garbled {
		tries = 1
	}
	for range tries {
		if err = f.encodeBy(ctx, &e.stepped, e.layer, e.rate); err == nil {
			break
		}
	}
	u.Codec, u.Data, u.Key = ingest.H264, f.Data, f.Key
	return u, err
}

// followRate takes the time since the last picture. Another rate needs another ffmpeg, so only a large change counts.
func (e *jpegEncoder) followRate(step time.Duration) {
	const measuredOver, change = 2 * time.Second, 1.5
	e.steps = append(e.steps, max(step, time.Second/decode.FastestRate))
	if len(e.steps) < decode.LeastSteps || time.Duration(len(e.steps))*decode.UsualStep(e.steps) < measuredOver {
		return
	}
	if rate := max(1, 1/decode.UsualStep(e.steps).Seconds()); rate > e.rate*change || rate < e.rate/change {
		e.rate = rate
	}
	e.steps = nil
}
