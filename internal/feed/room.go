package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/control"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/parity"
	"github.com/steadycast/steadycast/internal/selector"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// The share of the link that video and parity may take.
	parityFill, parityFillBesideTCP = 0.97, 0.95
	// misread is how far out a thin link's capacity may be: its trains hold few packets.
	misread      = 70 * units.Kbps
	mostUnproved = 600 * units.Kbps
	limitMemory  = 10 * time.Second
	// readings is how many plans a capacity is averaged over, which spans several trials.
	readings = 100
	// mostChance is the most loss that is put down to chance while a queue stands.
	mostChance = 0.1
)

// room is what the link has left for parity.
type room struct {
	rate      units.Bitrate
	video     units.Bitrate // that it is left beside
	besideTCP bool
	short     bool // of what parity wants

	capacity units.Bitrate // the mean of recent measures
	stretch  float64       // the share by which the link has been seen to carry more
	limit    units.Bitrate // that a queue last showed
	limited  units.Instant
}

// measureRoom works out how much parity the link will take beside the video. Probes stop
// once they have proved a layer, so where none has met a limit, it is the queue that shows one.
func (f *Feed) measureRoom(now units.Instant, video units.Bitrate, besideTCP bool) {
	r, gauge, capacity := &f.guard.room, &f.gauge, f.capacity()
	if r.video, r.besideTCP = video, besideTCP; besideTCP {
		// Its queue shows nothing. An eighth fits wherever a layer above the base is allowed.
		if r.rate = max(0, min(capacity.Times(parityFillBesideTCP)-video-misread, video/2)); f.stream.layer > media.Base {
			r.rate = max(r.rate, video/8)
		}
		return
	}
	limit := max(video+max(video/2, mostUnproved), capacity)
	if capacity > 0 && f.decision.Tight {
		if limit = r.average(capacity); f.stream.layer > media.Base && selector.Above(&f.view.Ladder, f.stream.layer) == media.NoLayer {
			limit = limit.Times(1 + r.feel(gauge))
		}
	}
	if served := gauge.Busy.Rate(); served != 0 && gauge.Busy.For >= planEvery {
		// What chance lost had its turn on the link too.
		r.limit, r.limited = served.Times(1/(1-min(gauge.Loss.Recent(), mostChance))), now
	} else if gauge.Loss.Overflowing() && gauge.Loss.Recent() > 0.1 || gauge.Standing > gauge.Empty(video)+gauge.Margin() {
		r.limit, r.limited = gauge.Received(), now
	}
	if now.Sub(r.limited) < limitMemory {
		limit = min(limit, r.limit)
	}
	if r.rate = limit.Times(parityFill) - video; r.rate < misread {
		r.rate = 0 // it may be no room at all
	}
}

// average steadies the capacity. On a lossy link each trial reads it up to a tenth out,
// and that is half the room. A larger change is the link's own.
func (r *room) average(capacity units.Bitrate) units.Bitrate {
	if capacity > r.capacity.Times(1.25) || r.capacity > capacity.Times(1.25) {
		r.capacity, r.stretch = capacity, 0
	}
	r.capacity += (capacity - r.capacity) / readings
	return r.capacity
}

// feel returns how far to go beyond the capacity, on the top layer. No climb measures
// the link again there, so a low reading would stand for good. While parity is short and
// raises no queue it takes a little more, and it gives that back faster when one stands.
func (r *room) feel(gauge *path.Gauge) float64 {
	const step, most = 0.004, 0.3
	calm := 0.7 * float64(gauge.Empty(r.video))
	if headroom := max(1-float64(gauge.Standing)/calm, -3); headroom < 0 || r.short {
		r.stretch = min(max(r.stretch+step*headroom, 0), most)
	}
	return r.stretch
}

// parityEarned returns the parity that a packet of video earns, if it is sent now.
//
// Time that a packet spends waiting is time in which no parity can save it. So parity has
// all the room only while video is on time, and leaves ever more of it for catching up.
func (f *Feed) parityEarned(now units.Instant) float64 {
	const leastSpare, token = 50 * time.Millisecond, 0.001 // a token share still earns a keyframe its one packet
	g := &f.guard
	if !g.byChance() {
		return g.share
	}
	room := g.room.rate
	if train := f.pacer.Train(); train.ID != 0 && !f.pacer.Loose() {
		room = min(room, train.Rate-g.room.video)
	}
	waiting := f.stream.backlog(now) + max(0, f.queued(now)-2*f.gauge.Held())
	room = room.Times(max(0, 1-float64(waiting)/float64(max(g.spare, leastSpare))))
	return max(token, g.share*min(1, float64(room)/float64(g.rate)))
}

// parityIfBelated returns the parity that a packet earns by leaving too late for a repair,
// as the end of a keyframe does, and what has waited behind one or for a stalled relay.
func (f *Feed) parityIfBelated(now units.Instant, p *media.Packet) float64 {
	if f.guard.belated == 0 || parity.Repairable(f.spare(p.Captured, now.Add(f.queued(now))), f.gauge.RTT) {
		return 0
	}
	return f.guard.belated
}

func (f *Feed) capacity() units.Bitrate {
	var link control.Status
	f.policy.Describe(&link)
	return link.Capacity
}
