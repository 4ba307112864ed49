package camera

import (
	"context"
	"time"

	"github.com/steadycast/steadycast/internal/camera/dating"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pass"
	"github.com/steadycast/steadycast/internal/camera/source"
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
	in := decode.InputOf(feed, r.output(), r.shape.Load().Rate)
	in.Probe, in.FrameThreads = append(in.Probe, "-max_pixels", "10M"), max(in.FrameThreads, r.leastThreads)
	d, err := in.Start(ctx, source.ConnectPatience)
	if err != nil {
		return err
	}
	defer func() { err = d.End(err) }()
	return r.show(ctx, d, feed.Units)
}

// show gives each picture the date of its unit, and makes frames of those that are whole and in time.
func (r *Resting) show(ctx context.Context, d *decode.Decoder, units *source.Reader) error {
	began, ladder := time.Now(), r.ladder(nil)
	encoders := encode.Succession{Encoders: &r.Encoders, Write: r.write}
	defer encoders.Close()
	defer r.passing.settled.Store(false)
	var top pass.Switch
	losses := dating.LossesOf(r.dating(), d)
	var newest, tooOldAt time.Time
	var flowing bool
	var whole int // the last unit that was undamaged
	for {
		p, err := d.Next()
		if err != nil {
			return err
		}
		ladder = r.ladder(ladder)
		layers := encoders.For(ctx, r.encoding(), ladder, d.Width, d.Height, r.shape.Load().Rate)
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
		r.passOn(&top, p, live)
		layers.Offer(p.Raw(), live)
	}
}
