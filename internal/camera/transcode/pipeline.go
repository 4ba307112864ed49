package transcode

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/dating"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pass"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/tap"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// pipeline is one decoder, and the encoders behind it.
type pipeline struct {
	job      *Job
	granted  *atomic.Uint32 // a media.LayerSet
	encoders encode.Encoders
	heeded   [media.MaxLayers]atomic.Uint32 // of the job's requests for keyframes
	shown    lastShown

	top     pass.Switch
	settled atomic.Bool // see pass.Switch
	passed  atomic.Bool // the last picture was

	mu      sync.Mutex
	offered []numbered // the last pictures
}

// numbered ties a frame, which has only its picture's date, to its unit.
type numbered struct {
	dated time.Time
	nth   int
}

// lastShown keeps what a decoder shows its observers.
type lastShown struct{ picture source.Picture }

func (*lastShown) Unit(source.ID, ingest.Unit) {}

func (l *lastShown) Picture(p source.Picture) { l.picture = p }

// run decodes from the last keyframe, until that fails.
func (l *pipeline) run(ctx context.Context, src source.Source) (err error) {
	defer ingest.Contain(&err)
	encoders := encode.Succession{Encoders: &l.encoders, Write: l.write}
	defer encoders.Close()
	feed := source.Feed{Source: src, Link: new(tap.Tap), Observers: source.Observers{All: []source.Observer{&l.shown}}, Resumed: true}
	if err := feed.ReadFrom(ctx, l.job.Units, source.SourcePatience); err != nil {
		return err
	}
	orders := l.job.Orders()
	ladder := l.ladder(nil, orders)
	if size := l.job.Size; size.Width > 0 {
		encoders.For(ctx, l.encoding(orders), ladder, size.Width, size.Height, orders.Shape.Rate)
	}
	in := decode.InputOf(feed, l.output(), orders.Shape.Rate)
	in.Probe, in.FrameThreads = append(in.Probe, "-max_pixels", "10M"), max(in.FrameThreads, l.job.LeastThreads)
	d, err := in.Start(ctx, source.ConnectPatience)
	if err != nil {
		return err
	}
	defer func() { err = d.End(err) }()
	return l.show(ctx, d, &encoders, ladder)
}

// show gives each picture the date of its unit, and makes frames of those that are whole and in time.
func (l *pipeline) show(ctx context.Context, d *decode.Decoder, encoders *encode.Succession, ladder encode.Ladder) error {
	losses := dating.LossesOf(dating.Config{Source: l.job.Source, Log: l.job.Log, Deadline: l.job.Deadline}, d)
	waking := waking{began: time.Now(), deadline: l.job.Deadline}
	var whole int // the last unit that was undamaged
	for {
		p, err := d.Next()
		if err != nil {
			return err
		}
		orders := l.job.Orders()
		ladder = l.ladder(ladder, orders)
		layers := encoders.For(ctx, l.encoding(orders), ladder, d.Width, d.Height, orders.Shape.Rate)
		if !p.Damaged {
			whole = p.Unit.Nth
		}
		if int64(whole) >= d.Input.Units.SkippedTo.Load() { // or the loss is our own
			if err := losses.ReviewLoss(p); err != nil {
				return err
			}
		}
		p.Captured = p.Unit.Dated
		dated, late := waking.judge(p)
		live := dated && !late && !p.Damaged
		d.Observe(p, dated, late)
		l.job.Reports.Picture(Picture{
			Picture: l.shown.picture, Unit: p.Unit, Dated: dated, Live: live, Size: Size{d.Width, d.Height},
			Strained: waking.strained, Behind: waking.behind, Unmade: l.encoders.TakeStats().Skipped,
		})
		if live {
			l.number(p.Unit)
		}
		l.heedRequests()
		l.passOn(p, live)
		layers.Offer(p.Raw(), live)
	}
}

func (l *pipeline) wants(layer int) bool {
	return media.LayerSet(l.granted.Load()).Has(media.Layer(layer))
}

// heedRequests gives the encoders those for keyframes.
func (l *pipeline) heedRequests() {
	for layer := range l.job.Ladder {
		if n := l.job.Keyframes(layer); l.heeded[layer].Swap(n) != n {
			l.encoders.RequestKeyframe(layer)
		}
	}
}

func (l *pipeline) number(u source.Unit) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.offered = append(l.offered[max(0, len(l.offered)-mostAwaited):], numbered{u.Dated, u.Nth})
}

// write reports a frame. One whose picture is long forgotten has the number 0, which the crew refuses.
func (l *pipeline) write(f client.Frame) {
	frame := Frame{Layer: f.Layer, Codec: f.Codec, Keyframe: f.Keyframe, Data: f.Data}
	l.mu.Lock()
	for i := len(l.offered) - 1; i >= 0 && frame.Nth == 0; i-- {
		if l.offered[i].dated.Equal(f.Captured) {
			frame.Nth = l.offered[i].nth
		}
	}
	l.mu.Unlock()
	l.job.Reports.Frame(frame)
}
