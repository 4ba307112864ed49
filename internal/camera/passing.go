package camera

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pass"
)

var errVP8 = errors.New("a viewer or a relay has no H.264")

// describeEvery is how often relays are told a passed layer's rate.
const describeEvery = time.Second

// passing is a resting camera's use of its source's own video as the top layer.
type passing struct {
	// These are of the goroutine that reads the source.
	judge       pass.Judge
	why         error
	describedAt time.Time

	rate    atomic.Int64 // the source's, in bits a second, while its newest unit may be passed
	settled atomic.Bool  // see pass.Switch
	sent    atomic.Bool  // the last picture was passed
}

func (r *Resting) top() int { return len(r.Ladder) - 1 }

// Passing reports whether the source's own video is the top layer, or would be if that were wanted.
func (r *Resting) Passing() bool {
	return r.passing.rate.Load() > 0 && r.MadeCodec(r.Codec) == client.H264
}

// judge takes each unit, and reports whether it may be passed.
func (r *Resting) judge(u ingest.Unit, s pass.Stream) bool {
	p := &r.passing
	if !r.PassThrough || r.top() == 0 || r.Codec != client.H264 {
		return false
	}
	p.judge.Top = r.Ladder.Top()
	why := p.judge.Add(u, s)
	passed := p.judge.Passed()
	p.rate.Store(int64(passed.Bitrate))
	if why == nil && !r.Passing() {
		why, passed = errVP8, client.Passed{}
	}
	changed := (why == nil) != (p.why == nil) || p.why == pass.ErrUnmeasured && why != p.why
	if p.describedAt.IsZero() {
		changed = why != pass.ErrUnmeasured
	}
	if changed && why == nil {
		r.Log.Info("the source's own video is the top layer", "kbps", passed.Bitrate/1000)
	} else if changed {
		r.Log.Info("the top layer is encoded", "because", why)
	}
	if changed || u.Arrived.Sub(p.describedAt) >= describeEvery {
		p.describedAt = u.Arrived
		r.Describe(r.top(), passed)
	}
	p.why = why
	return why == nil
}

// ladder returns the layers as they are encoded. A top one that stands in for the source's own takes no more than that.
func (r *Resting) ladder(present encode.Ladder) encode.Ladder {
	const margin = 1.08
	ladder, rate := append(encode.Ladder(nil), r.Ladder...), r.Ladder.Top().Bitrate
	if r.Passing() {
		rate = min(rate, units.Bitrate(r.passing.rate.Load()))
	}
	if present != nil && present.Top().Bitrate < rate.Times(margin) && rate < present.Top().Bitrate.Times(margin) {
		return present
	}
	ladder[r.top()].Bitrate = rate
	return ladder
}

// encoding returns the settings by which the next picture is encoded.
func (r *Resting) encoding() encode.Settings {
	s := r.settings()
	s.Codec, s.High = r.MadeCodec(r.Codec), r.PassThrough
	s.Wanted = func(layer int) bool { return r.Wanted(layer) && (layer != r.top() || !r.passing.sent.Load()) }
	return s
}

// output says what a decoder's pictures are for. It is asked as a unit goes in, when it is only likely whether that will be passed.
func (r *Resting) output() decode.Output {
	s := r.settings()
	s.Wanted = func(layer int) bool {
		return r.Wanted(layer) && (layer != r.top() || !r.passing.settled.Load() || !r.Passing() || r.KeyframeAsked(layer))
	}
	var forecast encode.Forecast
	link := r.link
	return decode.Output{
		Ladder:         r.Ladder,
		HalfSuffices:   func() bool { return r.TakesHalves(s) },
		GlanceSuffices: func(stamp time.Duration) bool { return link.Reordered() == 0 && forecast.Skips(&r.Encoders, s, stamp) },
	}
}

// passOn sends a picture's own unit as the top layer, if the switch says so.
func (r *Resting) passOn(s *pass.Switch, p decode.Picture, live bool) {
	u := p.Unit
	fit := u.Passable && live && r.wants(r.top())
	idr := fit && pass.IsIDR(u.Unit)
	passes := s.Passes(pass.Picture{At: p.Arrived, Nth: u.Nth, IDR: idr, Fit: fit, Asked: r.TakeKeyframeRequest(r.top()), Encodable: p.Raw().Whole()})
	if passes {
		f := client.Frame{Layer: r.top(), Codec: client.H264, Keyframe: idr, Data: pass.Frame(u.Unit), Captured: p.Captured, Telemetry: p.Telemetry}
		if passes = r.Splice(s, f, r.write); !passes {
			*s = pass.Switch{}
		}
	}
	r.passing.sent.Store(passes)
	r.passing.settled.Store(s.Settled())
}
