package feed

import (
	"time"

	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/selector"
	"github.com/steadycast/steadycast/internal/units"
)

// former reports whether the feed has the default policy, which internal/bwe is to replace.
// That keeps the pacing and the parity with which it was proved. This file goes with it.
func (f *Feed) former() bool { return f.Policy == nil }

// readings is how many plans a capacity is averaged over, which spans several trials.
const readings = 100

type formerRoom struct {
	capacity units.Bitrate // the mean of recent measures
	stretch  float64       // the share by which the link has been seen to carry more
	limit    units.Bitrate // that a queue last showed
	limited  units.Instant
}

func (f *Feed) measureFormerRoom(now units.Instant, video units.Bitrate) {
	r, gauge, capacity := &f.guard.room.former, &f.gauge, f.capacity()
	limit := max(video+max(video/2, mostUnproved), capacity)
	if capacity > 0 && f.decision.Tight {
		if limit = r.average(capacity); f.stream.layer > media.Base && selector.Above(&f.view.Ladder, f.stream.layer) == media.NoLayer {
			limit = limit.Times(1 + r.feel(gauge, &f.guard.room))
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
	if f.guard.room.rate = limit.Times(parityFill) - video; f.guard.room.rate < misread {
		f.guard.room.rate = 0 // it may be no room at all
	}
}

// average steadies the capacity. On a lossy link each trial reads it up to a tenth out,
// and that is half the room. A larger change is the link's own.
func (r *formerRoom) average(capacity units.Bitrate) units.Bitrate {
	if capacity > r.capacity.Times(1.25) || r.capacity > capacity.Times(1.25) {
		r.capacity, r.stretch = capacity, 0
	}
	r.capacity += (capacity - r.capacity) / readings
	return r.capacity
}

// feel returns how far to go beyond the capacity, on the top layer. No climb measures
// the link again there, so a low reading would stand for good. While parity is short and
// raises no queue it takes a little more, and it gives that back faster when one stands.
func (r *formerRoom) feel(gauge *path.Gauge, room *room) float64 {
	const step, most = 0.004, 0.3
	calm := 0.7 * float64(gauge.Empty(room.video))
	if headroom := max(1-float64(gauge.Standing)/calm, -3); headroom < 0 || room.short {
		r.stretch = min(max(r.stretch+step*headroom, 0), most)
	}
	return r.stretch
}

// formerRoomFor returns the room for parity, of so much, that a packet sent now leaves.
func (f *Feed) formerRoomFor(now units.Instant, leastSpare time.Duration) units.Bitrate {
	g := &f.guard
	room := g.room.rate
	if train := f.pacer.Train(); train.ID != 0 && !f.pacer.Loose() {
		room = min(room, train.Rate-g.room.video)
	}
	waiting := f.stream.backlog(now) + max(0, f.queued(now)-2*f.gauge.Held())
	return room.Times(max(0, 1-float64(waiting)/float64(max(g.spare, leastSpare))))
}
