package former

import (
	"time"

	"github.com/steadycast/steadycast/internal/units"
)

const (
	// leastMeasure is how long a link must be full to show its rate, jitter aside.
	leastMeasure = 30 * time.Millisecond
	// limitMemory is how long one measure counts beside the next.
	limitMemory = 125 * time.Millisecond
	// A limit that is not met again rises by limitCreep a second. While it holds video
	// back from a link that shows no sign of being full, it rises by doubtedCreep.
	limitCreep, doubtedCreep = 0.01, 0.3
	// One that is well short of the video's rate, and leads to no shed, was only a dip.
	dip = time.Second
)

// limit is the rate at which the uplink was last seen to be full. Unlike the
// bottleneck's, it takes in a policer and others' traffic.
type limit struct {
	rate   units.Bitrate // zero if it never was
	at     units.Instant
	weight time.Duration
	// drops says that going faster loses packets, as behind a policer, a short
	// queue or CoDel; policed, that no queue gives warning.
	drops, policed bool
}

func (l *limit) observe(now units.Instant, r reading, f *flight, backlog time.Duration) {
	if rate, span := f.losses.limit(); span >= leastMeasure {
		l.met(now, rate, r.span, f)
		l.drops, l.policed = true, r.queue == 0 && f.bottleneck.rate() > 2*rate
	} else if busy := &f.gauge.Busy; busy.For >= leastMeasure+8*f.gauge.Noise {
		l.met(now, busy.Rate(), r.span, f)
		l.drops, l.policed = l.drops || r.runs > 0, false
	} else if backlog > harmfulDelay && r.queue == 0 && r.runs == 0 {
		l.rate = l.rate.Times(1 + doubtedCreep*r.span.Seconds())
	}
}

// met takes what a full link delivered over span.
func (l *limit) met(now units.Instant, delivered units.Bitrate, span time.Duration, f *flight) {
	rate := delivered.Times(1 / (1 - f.losses.share())) // what chance lost had its turn on the link too
	l.weight = time.Duration(float64(l.weight)*kept(now.Sub(l.at), limitMemory)) + span
	l.rate, l.at = l.rate+(rate-l.rate).Times(float64(span)/float64(l.weight)), now
}

// agrees reports whether the uplink was seen to be full at about that rate.
func (l *limit) agrees(rate units.Bitrate) bool {
	return l.rate > rate.Times(0.85) && l.rate < rate.Times(1.15)
}

// lift forgets a limit that a probe has gone past.
func (l *limit) lift() { *l = limit{policed: l.policed} }

// over returns the limit that video of that rate is under now.
func (l *limit) over(now units.Instant, video units.Bitrate) units.Bitrate {
	if l.rate == 0 || l.rate < video.Times(0.9) && now.Sub(l.at) > dip {
		return unbounded
	}
	return l.rate.Times(1 + limitCreep*now.Sub(l.at).Seconds())
}
