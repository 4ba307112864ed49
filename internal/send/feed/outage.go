package feed

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// askedAgainWithin is how soon a viewer that still has no picture asks for a keyframe again.
// One that has long had none is on a bad link, which may delay or lose a request, so it is given up to twice the time.
const askedAgainWithin = 1500 * time.Millisecond

// outage is a time in which the viewer has no picture. It begins when the track gives a frame up or the viewer asks for a keyframe,
// and lasts until the viewer has reported the next keyframe and has stopped asking. It is for operators, and has no say in what is sent.
type outage struct {
	began, until units.Instant
	keyframeSent units.Instant // the end of the first since the track stopped; Never until then
	firstSent    units.Instant // the end of the feed's first
}

// lasts takes the time at which the newest packet that the viewer has reported was sent.
func (o *outage) lasts(now, acked units.Instant) bool { return now < o.until || acked < o.keyframeSent }

// stopped takes the news that nothing is sent until a keyframe.
func (o *outage) stopped() { o.keyframeSent = units.Never }

// broke takes the news that the picture has just broken off, or still has.
func (o *outage) broke(now units.Instant) {
	if now >= o.until {
		o.began = now
	}
	o.until = now.Add(askedAgainWithin + min(now.Sub(o.began), askedAgainWithin))
}

// sent takes a packet of video.
func (o *outage) sent(now units.Instant, p *media.Packet) {
	if p.Keyframe && p.Last {
		o.keyframeSent, o.firstSent = min(o.keyframeSent, now), cmp.Or(o.firstSent, now)
	}
}

// noteRequest takes a request for a keyframe. One that crossed a keyframe makes the track give nothing up, but that keyframe may fail too.
// It shows no break if the viewer is still waiting for its first picture, or is a plain player, which may ask at any time.
func (ch *chooser) noteRequest(now units.Instant) {
	o := &ch.outage
	begun := o.firstSent != 0 && ch.link.Ledger.Acked() >= o.firstSent
	if now < o.until || ch.link.Steered && begun {
		o.broke(now)
	}
}

// Broken reports whether the picture has lately broken off, or waits too long in a queue.
func (f *Feed) Broken(now units.Instant) bool {
	acked := now // a plain player may send no such reports
	if f.link.Steered {
		acked = f.link.Ledger.Acked()
	}
	return f.chooser.outage.lasts(now, acked) || f.link.Gauge.Queue > f.link.deadline()
}
