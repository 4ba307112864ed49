package dating

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/camera/age"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
	"github.com/steadycast/steadycast/internal/protocol/backlog"
)

// ReviewCount gives up a count that no longer fits. It returns errRecount if a new connection should drop what may have queued.
func (d *Dater) ReviewCount(now time.Time) error {
	c, delay := &d.source.Counter, d.Delay()
	behind := delay.Backlog > backlog.Noise && !delay.Overloaded
	if !d.source.Untimed.Load() || c.ByArrival {
		d.misfitted = 0
		return nil
	}
	d.misfitted += min(c.Step, decode.MisfitFor/4) // a stall must have its chance to drain
	if d.misfit = max(d.misfit, delay.Backlog); !behind || delay.Backlog < d.misfit-backlog.Noise {
		d.misfitted, d.misfit = 0, delay.Backlog
	}
	ahead := !d.meter.Steady() && delay.Backlog <= backlog.Noise && now.Sub(d.sureAt) > decode.SoughtFor && c.MeanStep > time.Second/decode.FastestRate
	// Pictures that come slowly may be queueing for a thin link, and a recording waits for those. At the camera's own pace none is.
	queueing := d.Recorder != nil && d.Source.Redials() && float64(c.MeanStep) > encode.RateMargin*float64(cmp.Or(c.Interval, d.interval))
	if !ahead && (d.misfitted < decode.MisfitFor || queueing && d.misfitted < PushedPatience) {
		return nil
	}
	d.Log.Info("the source has no timestamps and keeps no even rate, so its pictures are dated by their arrival")
	if d.uneven, c.ByArrival = true, true; delay.Late() && d.Source.Redials() && (d.Recorder == nil || queueing) {
		d.meter = age.Meter{}
		return source.ErrRecount
	}
	d.meter.Forgive()
	return nil
}

// decoding returns how long ffmpeg kept a picture. In a bare stream it sees one end when the next begins. Multipart
// MJPEG may say where, and that wait is then counted only as a margin, which must not darken a slow camera.
func (d *Dater) decoding(p decode.Picture) time.Duration {
	const margin = 100 * time.Millisecond
	if d.source.Unmarked.Load() && !d.source.Untimed.Load() {
		return d.source.Input.Decoding(0) + d.interval
	}
	if !d.source.Untimed.Load() {
		return d.source.Input.Decoding(d.interval)
	}
	wait := cmp.Or(p.Waited, d.source.Counter.Interval, d.interval)
	if d.source.Multipart.Load() {
		wait = min(wait, margin)
	}
	return d.source.Input.Decoding(0) + wait
}
