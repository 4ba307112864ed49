package relay

import (
	"math"

	"github.com/steadycast/steadycast/internal/base/units"
)

// Shares of Config.Egress. The rest is for keyframes and probes. A relay has no free seat from egressFull.
// Past egressOver, as when its viewers have climbed, it hands some on until it is only full.
const egressFull, egressOver = 0.75, 0.85

// egress is the video that a relay sends to viewers and to other relays. It is measured only if the operator has stated a limit.
type egress struct {
	rate   units.Bitrate // smoothed
	sent   units.Bytes   // to viewers, by at
	at     units.Instant
	seated int // then
	excess int // viewers to hand on
}

func (r *Relay) measureEgress(now units.Instant) {
	const weight = 0.4 // of each sample
	e, limit := &r.egress, r.config.Egress
	if limit == 0 {
		return
	}
	var sent units.Bytes
	for _, l := range r.loops {
		sent += l.counts.Feeds.Video + l.counts.Feeds.Repair
	}
	rate := (sent - e.sent).Over(now.Sub(e.at))
	for _, link := range r.links(now) {
		rate += link.Rate
	}
	e.rate += (rate - e.rate).Times(weight)
	e.sent, e.at, e.seated, e.excess = sent, now, r.seats.taken, 0
	if over := min(rate, e.rate); over > limit.Times(egressOver) {
		e.excess = min(int(math.Ceil(float64(over-limit.Times(egressFull))/e.perViewer())), e.seated)
	}
}

// perViewer returns what a viewer takes, in bits a second. One is taken to be on the top layer until there are enough to measure.
func (e *egress) perViewer() float64 {
	unmeasured := max(leastSample/4-e.seated, 0)
	return max(float64(e.rate+viewerRate.Times(float64(unmeasured)))/float64(e.seated+unmeasured), float64(viewerRate)/16)
}

// egressSeats returns how many more viewers the limit has room for.
func (r *Relay) egressSeats() int {
	e := &r.egress
	if r.config.Egress == 0 {
		return math.MaxInt
	}
	left := math.Ceil(float64(r.config.Egress.Times(egressFull)-e.rate) / e.perViewer())
	return max(int(left)-(r.seats.taken-e.seated), 0)
}
