package transcode

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/pass"
)

func (l *pipeline) topLayer() int { return len(l.job.Ladder) - 1 }

// ladder returns the layers as they are encoded. A top one that stands in for the source's own takes no more than that.
func (l *pipeline) ladder(present encode.Ladder, o Orders) encode.Ladder {
	const margin = 1.08
	ladder, rate := slices.Clone(l.job.Ladder), l.job.Ladder.Top().Bitrate
	if o.Passed > 0 {
		rate = min(rate, o.Passed)
	}
	if present != nil && present.Top().Bitrate < rate.Times(margin) && rate < present.Top().Bitrate.Times(margin) {
		return present
	}
	ladder[l.topLayer()].Bitrate = rate
	return ladder
}

// encoding returns the settings by which the next picture is encoded.
func (l *pipeline) encoding(o Orders) encode.Settings {
	return encode.Settings{
		Codec: o.Codec, High: l.job.High, Ladder: l.job.Ladder, Deadline: l.job.Deadline, Log: l.job.Log,
		Wanted: func(layer int) bool { return l.wants(layer) && (layer != l.topLayer() || !l.passed.Load()) },
	}
}

// output says what a decoder's pictures are for. It is asked as a unit goes in, when it is only likely whether that will be passed.
func (l *pipeline) output() decode.Output {
	s := encode.Settings{Ladder: l.job.Ladder, Wanted: func(layer int) bool {
		likelyPassed := layer == l.topLayer() && l.settled.Load() && l.job.Orders().Passed > 0 && l.job.Keyframes(layer) == l.heeded[layer].Load()
		return l.wants(layer) && !likelyPassed
	}}
	var forecast encode.Forecast
	return decode.Output{
		Ladder:       l.job.Ladder,
		HalfSuffices: func() bool { return l.encoders.TakesHalves(s) },
		GlanceSuffices: func(stamp time.Duration) bool {
			return l.job.Orders().Reordered == 0 && forecast.Skips(&l.encoders, s, stamp)
		},
	}
}

// passOn sends a picture's own unit as the top layer, if the switch says so.
func (l *pipeline) passOn(p decode.Picture, live bool) {
	u, top := p.Unit, l.topLayer()
	fit := u.Passable && live && l.wants(top)
	idr := fit && pass.IsIDR(u.Unit)
	passes := l.top.Passes(pass.Picture{At: p.Arrived, Nth: u.Nth, IDR: idr, Fit: fit, Asked: l.encoders.TakeKeyframeRequest(top), Encodable: p.Raw().Whole()})
	if passes && !l.encoders.Splice(&l.top, client.Frame{Layer: top, Codec: client.H264, Keyframe: idr, Captured: p.Captured}, l.write) {
		passes, l.top = false, pass.Switch{}
	}
	l.passed.Store(passes)
	l.settled.Store(l.top.Settled())
}
