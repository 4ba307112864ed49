package camera

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

const (
	// A decoder that has just started has caught up once a picture took no longer than caughtUp, or
	// pictures have been within the deadline for catchingUp. A first keyframe that is any older may arrive too late.
	caughtUp, catchingUp = 60 * time.Millisecond, 300 * time.Millisecond
	// wakingFor is how long it is busy for that reason alone.
	wakingFor = 3 * time.Second
)

// decode runs one decoder from the last keyframe, and the encoders behind it, until it fails.
func (r *Resting) decode(ctx context.Context, src source.Source) (err error) {
	defer ingest.Contain(&err)
	defer r.strained.Store(false)
	defer r.behind.Store(0)
	feed := source.Feed{Source: src, Link: r.link.tap, Observers: r.observers, Resumed: true}
	if err := feed.ReadFrom(ctx, &r.replay, source.SourcePatience); err != nil {
		return err
	}
	in := inputOf(feed, output{ladder: r.encoded(*r.shape.Load()), halfSuffices: r.halfSuffices}, r.shape.Load().rate)
	in.probe, in.frameThreads = append(in.probe, "-max_pixels", "10M"), max(in.frameThreads, r.leastThreads)
	d, err := in.decode(ctx, source.ConnectPatience)
	if err != nil {
		return err
	}
	defer func() { err = d.close(err) }()
	return r.show(ctx, d, feed.Units)
}

// encoded returns the layers that need an encoder.
func (r *Resting) encoded(s shape) Ladder {
	if r.PassThrough && s.plain && r.Codec == client.H264 {
		return r.Ladder[:len(r.Ladder)-1]
	}
	return r.Ladder
}

// show gives each picture the date of its unit, and makes frames of those that are whole and in time.
func (r *Resting) show(ctx context.Context, d *decoder, units *source.Reader) error {
	began, made := time.Now(), *r.shape.Load()
	ladder := d.source.ladder
	layers := r.startLayers(ctx, ladder, d.width, d.height, made.rate, r.write)
	defer func() { layers.close() }()
	losses := dater{Config: r.Config, source: d, wholeAt: began}
	losses.Recorder = nil // what it gives up on is only this decoder
	var newest, tooOldAt time.Time
	var flowing bool
	var whole, passed int // the last unit that was undamaged, and that was sent as it is
	for {
		p, err := d.next()
		if err != nil {
			return err
		}
		if s := *r.shape.Load(); len(r.encoded(s)) != len(ladder) {
			return source.ErrOtherCodec
		} else if s.rate != made.rate || !layers.suits(d.width, d.height) {
			layers.close()
			layers, made = r.startLayers(ctx, ladder, d.width, d.height, s.rate, r.write), s
		}
		u := p.unit
		if !p.damaged {
			whole = u.Nth
		}
		if int64(whole) >= units.SkippedTo.Load() { // or the loss is our own
			if err := losses.reviewLoss(p); err != nil {
				return err
			}
		}
		dated, took := u.Dated.After(newest), p.arrived.Sub(u.Arrived)-(u.PTS-u.DTS)
		if p.captured = u.Dated; dated {
			newest = p.captured
		}
		tooOld := dated && r.tooOld(p.arrived.Sub(p.captured))
		if tooOld || !dated || tooOldAt.IsZero() {
			tooOldAt = p.arrived
		}
		r.strained.Store(p.busy > 0 && p.arrived.Sub(began) > wakingFor)
		if tooOld && !u.Late && r.Strained() {
			r.behind.Store(max(r.behind.Load(), int64(took)))
		} else if !r.Strained() {
			r.behind.Store(0)
		}
		flowing = flowing || dated && took < caughtUp || p.arrived.Sub(tooOldAt) > catchingUp
		live := flowing && dated && !u.Late && !tooOld && !p.damaged
		d.locate(&p, dated)
		d.observe(p, dated, u.Late || tooOld || !flowing)
		layers.offer(p, live)
		// Each frame is built on the last, so after one that is left out none is sent until a keyframe.
		if top, idr := len(ladder), verify.IsIDR(u.Unit); top < len(r.Ladder) && live && r.wants(top) && (idr || passed > 0 && u.Nth == passed+1) {
			f := client.Frame{Layer: top, Keyframe: idr, Data: u.Data, Captured: p.captured, Telemetry: p.telemetry}
			passed = u.Nth
			r.made(f)
			r.write(f)
		}
	}
}
