package camera

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/dating"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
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
	feed := source.Feed{Source: src, Link: r.link.Link, Observers: r.observers, Resumed: true}
	if err := feed.ReadFrom(ctx, &r.replay, source.SourcePatience); err != nil {
		return err
	}
	in := decode.InputOf(feed, decode.Output{Ladder: r.encoded(*r.shape.Load()), HalfSuffices: r.halfSuffices}, r.shape.Load().Rate)
	in.Probe, in.FrameThreads = append(in.Probe, "-max_pixels", "10M"), max(in.FrameThreads, r.leastThreads)
	d, err := in.Start(ctx, source.ConnectPatience)
	if err != nil {
		return err
	}
	defer func() { err = d.End(err) }()
	return r.show(ctx, d, feed.Units)
}

// encoded returns the layers that need an encoder.
func (r *Resting) encoded(s decode.Shape) encode.Ladder {
	if r.PassThrough && s.Plain && r.Codec == client.H264 {
		return r.Ladder[:len(r.Ladder)-1]
	}
	return r.Ladder
}

// show gives each picture the date of its unit, and makes frames of those that are whole and in time.
func (r *Resting) show(ctx context.Context, d *decode.Decoder, units *source.Reader) error {
	began, made := time.Now(), *r.shape.Load()
	ladder := d.Input.Ladder
	layers := r.StartLayers(ctx, r.settings(), ladder, d.Width, d.Height, made.Rate, r.write)
	defer func() { layers.Close() }()
	losses := dating.LossesOf(r.dating(), d)
	var newest, tooOldAt time.Time
	var flowing bool
	var whole, passed int // the last unit that was undamaged, and that was sent as it is
	for {
		p, err := d.Next()
		if err != nil {
			return err
		}
		if s := *r.shape.Load(); len(r.encoded(s)) != len(ladder) {
			return source.ErrOtherCodec
		} else if s.Rate != made.Rate || !layers.Suits(d.Width, d.Height) {
			layers.Close()
			layers, made = r.StartLayers(ctx, r.settings(), ladder, d.Width, d.Height, s.Rate, r.write), s
		}
		u := p.Unit
		if !p.Damaged {
			whole = u.Nth
		}
		if int64(whole) >= units.SkippedTo.Load() { // or the loss is our own
			if err := losses.ReviewLoss(p); err != nil {
				return err
			}
		}
		dated, took := u.Dated.After(newest), p.Arrived.Sub(u.Arrived)-(u.PTS-u.DTS)
		if p.Captured = u.Dated; dated {
			newest = p.Captured
		}
		tooOld := dated && r.Deadline.TooOld(p.Arrived.Sub(p.Captured))
		if tooOld || !dated || tooOldAt.IsZero() {
			tooOldAt = p.Arrived
		}
		r.strained.Store(p.Busy > 0 && p.Arrived.Sub(began) > wakingFor)
		if tooOld && !u.Late && r.Strained() {
			r.behind.Store(max(r.behind.Load(), int64(took)))
		} else if !r.Strained() {
			r.behind.Store(0)
		}
		flowing = flowing || dated && took < caughtUp || p.Arrived.Sub(tooOldAt) > catchingUp
		live := flowing && dated && !u.Late && !tooOld && !p.Damaged
		d.Locate(&p, dated)
		d.Observe(p, dated, u.Late || tooOld || !flowing)
		layers.Offer(p.Raw(), live)
		// Each frame is built on the last, so after one that is left out none is sent until a keyframe.
		if top, idr := len(ladder), verify.IsIDR(u.Unit); top < len(r.Ladder) && live && r.wants(top) && (idr || passed > 0 && u.Nth == passed+1) {
			f := client.Frame{Layer: top, Keyframe: idr, Data: u.Data, Captured: p.Captured, Telemetry: p.Telemetry}
			passed = u.Nth
			r.Made(f)
			r.write(f)
		}
	}
}
