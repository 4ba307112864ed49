package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

const (
	// The share of the link that video and parity may take.
	parityFill, parityFillBesideTCP = 0.97, 0.95
	// Parity for a loss that may never come takes only room that is plainly free.
	presumedFill = 0.8
	// misread is how far out a thin link's capacity may be: its probe clusters hold few packets.
	misread = 70 * units.Kbps
	// A link with no known limit is taken to have room for half the video again, or for mostUnproved.
	mostUnproved = 600 * units.Kbps
	// limitMemory is how long a limit is kept to after the last sign of it.
	limitMemory = 10 * time.Second
	// The link's rate is felt for within these shares of the policy's capacity.
	leastFelt, mostFelt = 0.97, 1.15
	// Parity takes firm of its room even from video that is waiting, and the rest when the link is idle.
	// Video that has no time left takes back yielded of that. Too much leaves the frames after a keyframe bare,
	// and too little keeps them late for longer.
	firm, yielded = 0.8, 0.7
	// alwaysFits is the share of parity that fits wherever a layer above the base is allowed.
	alwaysFits = 1.0 / 8
	// mostChance is the most loss that is put down to chance while a queue stands.
	mostChance = 0.1
)

// room is what the link has left for parity.
type room struct {
	link      units.Bitrate // that it is taken to carry
	rate      units.Bitrate // what that leaves
	video     units.Bitrate // beside this
	besideTCP bool
	short     bool // of what parity wants

	limited    units.Instant // when the link was last known to end near that rate
	passed     units.Bitrate // what got through when it last overflowed
	overflowed units.Instant
}

// measureRoom works out how much parity the link will take beside the video.
func (g *protection) measureRoom(now units.Instant, video units.Bitrate, besideTCP, handedOverLow bool) {
	r := &g.room
	if r.video, r.besideTCP = video, besideTCP; besideTCP {
		// Its queue shows nothing. An eighth fits wherever a layer above the base is allowed.
		if r.rate = max(0, min(g.link.capacity().Times(parityFillBesideTCP)-video-misread, video/2)); g.stream.layer > media.Base {
			r.rate = max(r.rate, video/8)
		}
		return
	}
	r.measureLink(now, g.link.capacity(), g.plan.decision.Tight || handedOverLow, &g.link.Gauge)
	if r.rate = r.link.Times(parityFill) - video; r.rate < misread {
		r.rate = 0 // it may be no room at all
	}
}

// keepClearOf leaves only the room that is plainly free, on a link of that capacity.
func (r *room) keepClearOf(capacity units.Bitrate) {
	r.rate = min(r.rate, max(0, capacity.Times(presumedFill)-r.video))
	r.link = min(r.link, max(capacity-misread, r.video))
}

// measureLink takes the policy's capacity, which is the link's limit if tight. Probes
// stop once they have proved a layer, so where none has met a limit, it is the queue that shows one.
func (r *room) measureLink(now units.Instant, capacity units.Bitrate, tight bool, g *path.Gauge) {
	if !tight && capacity.Times(leastFelt) > r.link {
		r.limited = 0 // the link has since carried more
	}
	known := now.Sub(r.limited) < limitMemory
	switch served := g.Busy.Rate(); {
	case served != 0 && g.Busy.For >= planEvery:
		r.link, r.limited = served.Times(1/(1-min(g.Loss.Recent(), mostChance))), now // what chance lost had its turn on the link too
	case !known && tight && capacity > 0:
		r.link, r.limited = capacity, now
	case !known && g.Standing > g.Empty(r.video)+g.Margin():
		r.link, r.limited = g.Received(), now
	case !known:
		r.link = max(r.video+max(r.video/2, mostUnproved), capacity)
	default:
		r.feel(g, capacity)
		if tight && capacity > 0 {
			r.link, r.limited = min(max(r.link, capacity.Times(leastFelt)), capacity.Times(mostFelt)), now
		}
	}
	if g.Loss.Overflowing() && g.Loss.Recent() > mostChance {
		r.passed, r.overflowed = g.Received(), now
	}
	if now.Sub(r.overflowed) < limitMemory {
		r.link = min(r.link, r.passed)
	}
}

// feel moves toward the link's true rate. On a lossy link a probe reads that up to a tenth out,
// which is half the room. While parity is short and raises no queue it takes a little more,
// and it gives that back faster when one stands.
func (r *room) feel(g *path.Gauge, capacity units.Bitrate) {
	const step, jitter = 0.004, 10 * time.Millisecond
	calm := jitter + r.link.TimeFor(wire.MaxPayload/2)
	if headroom := max(1-float64(g.Standing)/float64(calm), -3); headroom < 0 || r.short || r.link < capacity {
		r.link = r.link.Times(1 + step*headroom)
	}
}
