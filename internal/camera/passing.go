package camera

import (
	"errors"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/pass"
)

var errVP8 = errors.New("a viewer or a relay has no H.264")

// describeEvery is how often relays are told a passed layer's rate.
const describeEvery = time.Second

// passing is a resting camera's use of its source's own video as the top layer.
type passing struct {
	judge       pass.Judge
	why         error
	describedAt time.Time
	rate        units.Bitrate // the source's, while its newest unit may be passed
}

func (r *Resting) top() int { return len(r.Ladder) - 1 }

// passedRate returns the source's bitrate if its own video is the top layer, or would be if that were wanted. Otherwise it returns 0.
func (r *Resting) passedRate() units.Bitrate {
	if r.MadeCodec(r.Codec) != client.H264 {
		return 0
	}
	return r.passing.rate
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
	p.rate = units.Bitrate(passed.Bitrate)
	if why == nil && r.passedRate() == 0 {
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
