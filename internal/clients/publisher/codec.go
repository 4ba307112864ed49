package publisher

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// leastVP8 lets the viewer who asked for that hear of the change, and ask for a layer.
const leastVP8 = 5 * time.Second

// withEitherCodec offers both. A relay that takes only one, as on a WebSocket, then has VP8, since it could not say when that is needed.
func withEitherCodec(r session.Request) session.Request {
	r.Codec, r.EitherCodec = media.VP8, true
	return r
}

// chooseCodec changes to VP8 for the first viewer who has no H.264. Some players cannot follow a change, so it changes back only while nobody watches.
func (p *Publisher) chooseCodec(now units.Instant) {
	if p.config.OnCodec == nil || p.lines.Active == nil {
		return
	}
	codec := p.config.Codec
	if p.sender(p.lines.Active.Session).NeedsVP8() {
		codec, p.vp8At = media.VP8, now
	} else if p.paused.Has(media.Base) && now.Sub(p.vp8At) > leastVP8 {
		codec = media.H264
	}
	if codec != p.config.Codec {
		p.config.Codec = codec
		p.source.SetCodec(codec)
		p.config.OnCodec(codec)
	}
}
