package share

import (
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// trial is the time from handing out a layer to taking it: enough for a whole ramp, and for
	// adding that up. It is the same for all, which keeps the spacing that the group gave them.
	trial = 3 * Period
	// passedOver is how long leftovers go to others, after a viewer has failed its trial
	// or had to give some back. So nobody takes turns.
	passedOver = 5 * time.Minute
)

// seat is what a Group has said to one of its members.
type seat struct {
	// shared says that the member is behind the group's bottleneck, doubt that somebody
	// there needs every ramp, and holders that some have leftovers.
	shared, doubt, holders bool
	// The fair share by the group's sums is between least and most, which are zero if it has none.
	least, most units.Bitrate
	lagging     bool          // one of the group's relays is
	edge        units.Bitrate // the most that a neighbour's fair layer needs
	policed     bool
	witness     int64 // the ramp in which it is to find out whether the queue is a fair one
	// headroom is the factor by which all layers' needs could grow within that capacity, or zero.
	headroom float64
	// counted is when the relay that the member came from will have stopped counting it.
	counted units.Instant
	part    part // in the ramp that the group is adding up

	proofs  int // ramps in which it found the link full where most did
	strikes int // ramps in a row in which it did not read as most did

	// extra is a layer above the fair one, out of what the fair shares leave over. It is taken
	// only if a ramp has confirmed it: the viewer's own link may not carry it, nor a fair queue.
	extra                      media.Layer
	confirmed                  bool
	since, yieldAt, spareAfter units.Instant
}

func (s *seat) grant(now units.Instant, l media.Layer) {
	s.extra, s.since, s.confirmed, s.yieldAt = l, now, false, units.Never
}

// agree takes whether the member read a ramp as most of the group did.
func (s *seat) agree(now units.Instant, agreed bool) {
	if s.strikes++; agreed {
		s.shared, s.strikes = true, 0
	} else if s.strikes > 1 {
		s.shared = false
	}
	if s.part.extra != s.extra || s.confirmed {
		return
	}
	if s.confirmed = agreed && s.part.fitted; !s.confirmed {
		s.yield(now)
	}
}

// bound reports whether it has been behind the bottleneck beyond doubt. Its path
// cannot change while its address does not, whatever it reports from then on.
func (s *seat) bound() bool { return s.shared || s.proofs >= settledAfter }

// yield gives up any extra layer at a time.
func (s *seat) yield(at units.Instant) { s.yieldAt = min(s.yieldAt, at) }

// holds reports whether it has an extra layer, and is to keep it.
func (s *seat) holds() bool { return s.extra != media.Base && s.yieldAt == units.Never }

// allowed returns the highest layer that may be sent now.
func (s *seat) allowed(now units.Instant, fair media.Layer) media.Layer {
	if !s.confirmed || now.Sub(s.since) < trial {
		return fair
	}
	return max(fair, s.extra)
}

func (s *seat) advance(now units.Instant, fair media.Layer) {
	switch {
	case s.extra == media.Base:
	case s.extra <= fair:
		s.extra = media.Base
	case now >= s.yieldAt, !s.confirmed && now.Sub(s.since) >= trial:
		s.extra, s.spareAfter = media.Base, now.Add(passedOver)
	}
}
