package former

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// On a link this many times as fast as the video, a queue is someone else's.
	roomy, stillRoomy = 1.7, 1.35
	// It may empty for a moment.
	lull = 300 * time.Millisecond
	// TCP halves its window at a loss. Within yieldIn, that takes the round trip to
	// under yieldTo of what it was.
	yieldIn, yieldTo = 2 * time.Second, 0.72
	leastFullQueue   = 25 * time.Millisecond
	// It is gone when the queue has been empty for this long.
	goneAfter = 1500 * time.Millisecond
)

// rival is whatever else fills the uplink's queue. Against other cameras or a
// steady stream, shedding a layer drains the queue. Against TCP it would only
// give our share away. The two differ in what they do once the queue overflows.
type rival struct {
	present bool // there is a queue, and it is not of our making
	yields  bool // as TCP does
	// begun is false at the start, when a queue that falls is other cameras shedding.
	begun bool

	// The queue's last stretch, and the link's whole rate in the calm before it.
	since, until units.Instant
	before       units.Bitrate

	loss       loss
	relievedAt units.Instant
}

// loss is a moment at which the queue seemed to be full.
type loss struct {
	at       units.Instant
	queue    time.Duration
	overflow bool // beyond chance
}

// observe takes a reading, on an uplink that carries sending.
func (v *rival) observe(now units.Instant, r reading, f *flight, sending units.Bitrate) {
	whole, rtt := f.bottleneck.rate(), f.gauge.RTT
	ample := whole > sending.Times(roomy) || v.present && whole > sending.Times(stillRoomy)
	if r.queue > 0 || v.until == 0 {
		v.until = now
	}
	if v.present = ample && now.Sub(v.until) < lull; !v.present {
		if v.since, v.relievedAt = now, 0; v.begun && now.Sub(v.until) >= lull {
			v.before = whole
		}
	} else if r.runs > 0 {
		v.loss = loss{cmp.Or(v.loss.at, now), max(v.loss.queue, r.queue), v.loss.overflow || f.losses.overflowing}
		v.relievedAt = 0
	}
	fell := v.loss.queue > leastFullQueue && float64(r.queue+rtt) < yieldTo*float64(v.loss.queue+rtt)
	switch {
	case now.Sub(v.until) > goneAfter:
		*v = rival{begun: true, since: now, until: v.until, before: whole}
	case fell && v.begun, v.relievedAt != 0 && now.Sub(v.relievedAt) > yieldIn:
		v.yields, v.loss = true, loss{}
	case v.loss.at != 0 && now.Sub(v.loss.at) > yieldIn:
		v.yields, v.loss = v.yields && !v.loss.overflow, loss{}
	}
}

// relieved says that we have just begun to send less, so a fall in the queue is our
// own doing. If it stands all the same, and nothing is lost, TCP has taken what we
// left: that is looked for if watch is set.
func (v *rival) relieved(now units.Instant, watch bool) {
	v.begun, v.loss, v.relievedAt, v.before = true, loss{}, 0, 0
	if watch {
		v.relievedAt = now
	}
}

// greedy reports whether the present queue is TCP's.
func (v *rival) greedy() bool { return v.present && v.yields }

// stays reports whether the queue has outlasted all that we could do about it.
func (v *rival) stays(now units.Instant) bool { return v.present && now.Sub(v.since) > catchUp }

// mayYield reports whether it may be: it came out of a calm, on a link that is
// no slower than it was.
func (v *rival) mayYield(whole units.Bitrate) bool {
	return v.greedy() || v.present && v.before != 0 && whole > v.before.Times(0.7)
}
