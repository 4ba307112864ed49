package link

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/camera/transcode"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session/contain"
	"github.com/steadycast/steadycast/internal/protocol/token"
)

// mostUnsent reports wait for the link, which is some seconds' worth. One more ends the job, since a layer cannot leave a frame out.
const mostUnsent = 512

var errUnread = errors.New("the other gateway does not read")

// badJob is a message that no gateway of this version sends.
type badJob string

func (b badJob) Error() string { return string(b) }

// visit is one job at a helper. It implements transcode.Reports.
type visit struct {
	server  *Server
	conn    *websocket.Conn
	guest   Guest
	log     *slog.Logger
	reports chan outgoing
	end     context.CancelCauseFunc

	job     transcode.Job
	filters []string
	clock   otherClock
	last    atomic.Pointer[work]
	granted atomic.Uint32
}

type outgoing struct {
	report
	data []byte
}

// run returns why the job has ended, once its transcoder has. The connection is then still open, unless it has failed.
func (v *visit) run(life context.Context) error {
	ctx, end := context.WithCancelCause(life)
	defer end(nil)
	v.end = end
	var speaking sync.WaitGroup
	speaking.Go(func() { end(v.speak(life, ctx.Done())) })
	err := contain.Call(func() error { return v.open(life) })
	if err == nil {
		go func() { // until the connection is closed
			for ctx.Err() == nil {
				if err := contain.Call(func() error { return v.take(life) }); err != nil {
					end(err)
				}
			}
		}()
		err = contain.Call(func() error { return v.guest.Run(ctx, &v.job) })
	}
	end(err)
	speaking.Wait()
	return context.Cause(ctx)
}

// open reads the job's settings, and the units that have come before it.
func (v *visit) open(ctx context.Context) error {
	var o opening
	if _, err := receive(ctx, v.conn, silence, &o); err != nil {
		return err
	}
	var ladder encode.Ladder
	if ladder.UnmarshalText([]byte(o.Layers)) != nil || token.CheckCamera(o.Camera) != nil || !possible(o.Width, o.Height, encode.LongestSide) {
		return badJob("its layers, its camera's name or its size is not valid")
	}
	v.log, v.filters = v.log.With("camera", o.Camera), decode.Filters(ladder.Top())
	v.job.Settings = transcode.Settings{
		Camera: o.Camera, Ladder: ladder, High: o.High, Log: v.log, Deadline: func() time.Duration { return v.last.Load().Deadline },
		Source: source.Source{Name: source.Called, Lossless: o.Lossless, Unchecked: o.Unchecked, Hardware: v.server.Hardware},
	}
	v.job.Units, v.job.Reports, v.job.Size = new(source.Replay), v, transcode.Size{Width: o.Width, Height: o.Height}
	v.job.Keyframes = func(layer int) uint32 { return v.last.Load().Keyframes[layer] }
	for range min(max(1, o.Backlog), mostSent) {
		if err := v.take(ctx); err != nil {
			return err
		}
		if u := v.last.Load().Unit; u != nil && u.Key && u.Lost { // the rest may have been left out
			break
		}
	}
	v.log.Info("another gateway's camera has come", "standby", v.job.Orders().Standby)
	return nil
}

// take reads the next orders, and any unit.
func (v *visit) take(ctx context.Context) error {
	w := new(work)
	data, err := receive(ctx, v.conn, silence, w)
	if err != nil {
		return err
	}
	if err := w.check(len(v.job.Ladder)); err != nil {
		return err
	}
	v.clock.hear(time.Now(), w.Sent)
	v.last.Store(w)
	v.guest.Standby(w.Standby)
	v.job.Direct(transcode.Orders{
		Wanted: media.LayerSet(w.Wanted), Standby: w.Standby, Codec: client.Codec(w.Codec), Passed: units.Bitrate(w.Passed),
		Shape: decode.Shape{Width: w.Width, Height: w.Height, Rate: w.Rate}, Reordered: w.Reordered, Gradual: w.Gradual,
	})
	if m := w.Unit; m != nil {
		u := source.Unit{Late: m.Late, Passable: m.Passable, Unit: ingest.Unit{
			Codec: ingest.Codec(m.Codec), Data: data, PTS: m.PTS, DTS: m.DTS, NoDTS: m.NoDTS, Key: m.Key, Lost: m.Lost, Unmarked: m.Unmarked,
			Arrived: v.clock.origin.Add(m.Arrived),
		}}
		if m.Dated != nil {
			u.Dated = v.clock.origin.Add(*m.Dated)
		}
		v.job.Units.Add(u, w.Gradual)
	}
	return nil
}

func (w *work) check(layers int) error {
	switch {
	case w.Wanted>>layers != 0 || client.Codec(w.Codec) >= media.Codecs || w.Passed < 0:
		return badJob("its layers or its codec are not valid")
	case !possible(w.Width, w.Height, decode.MostPixels) || w.Width*w.Height > decode.MostPixels || !(w.Rate > 0):
		return badJob("its pictures' size or rate is not valid")
	case w.Unit != nil && decode.FourCCs[ingest.Codec(w.Unit.Codec)] == "":
		return badJob("its pilot's codec is not known here")
	}
	return nil
}

// speak sends the reports, and the status at every pulse.
func (v *visit) speak(ctx context.Context, done <-chan struct{}) error {
	for tick := time.Tick(pulse); ; {
		var next outgoing
		select {
		case next = <-v.reports:
		case <-tick:
			next.Status = new(status)
		case <-done:
			return nil
		}
		if next.Status != nil {
			next.Status = &status{Granted: uint8(v.granted.Load()), Leaving: v.server.State().Leaving}
		}
		if err := send(ctx, v.conn, next.report, next.data); err != nil {
			return err
		}
	}
}

func (v *visit) report(r report, data []byte) {
	select {
	case v.reports <- outgoing{r, data}:
	default:
		v.end(errUnread)
	}
}

// Status implements transcode.Reports.
func (v *visit) Status(s transcode.Status) {
	v.granted.Store(uint32(s.Granted))
	v.report(report{Status: new(status)}, nil)
}

// Picture implements transcode.Reports.
func (v *visit) Picture(p transcode.Picture) {
	v.guest.Strained(p.Strained)
	v.report(report{Picture: &picture{
		Nth: p.Unit.Nth, Ticks: p.ID.Ticks, Dated: p.Dated, Live: p.Live, Late: p.Late, Damaged: p.Damaged, Malformed: p.Malformed, Interlaced: p.Interlaced,
		Sum: p.Checksum(), Filter: slices.Index(v.filters, p.Filter), Width: p.Size.Width, Height: p.Size.Height, Behind: p.Behind, Unmade: p.Unmade,
	}}, nil)
}

// Frame implements transcode.Reports.
func (v *visit) Frame(f transcode.Frame) {
	v.report(report{Frame: &frame{Nth: f.Nth, Layer: f.Layer, Codec: uint8(f.Codec), Keyframe: f.Keyframe}}, f.Data)
}

// otherClock places the other gateway's times on this machine's clock, by the quickest message.
// They serve only to leave out pictures that are too old. No viewer is told an age that rests on them.
type otherClock struct{ origin, heardAt time.Time }

func (c *otherClock) hear(now time.Time, sent time.Duration) {
	const drift = 1000 // two clocks' rates differ by less than one part in so many
	latest := now.Add(-sent)
	drifted := c.origin.Add(now.Sub(c.heardAt) / drift)
	if c.heardAt.IsZero() || latest.Before(drifted) {
		drifted = latest
	}
	c.origin, c.heardAt = drifted, now
}
