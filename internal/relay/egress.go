package relay

import (
	"math"
	"slices"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// Shares of Config.Egress. The rest is for keyframes and probes. A relay has no free seat from egressFull.
// Past egressOver, as when its viewers have climbed, it hands some on until it is only full.
// Past egressCap that is too slow, or no peer has room, so it lowers layers. It gives them back while it is not full.
const egressFull, egressOver, egressCap = 0.75, 0.85, 0.95

// In each sample it takes egressShed layers from each viewer on average, or gives back egressRestore or more. A climb takes four samples to show.
// While it is full, it hands on egressHandOn of its viewers at a time for each layer that it has taken.
const egressShed, egressRestore, egressHandOn = 0.3, 0.05, 0.1

// egress is the video that a relay sends to viewers and to other relays. It is measured only if the operator has stated a limit.
type egress struct {
	rate    units.Bitrate // smoothed
	sent    units.Bytes   // to viewers, by at
	at      units.Instant
	seated  int     // then
	carried [6]int  // at each of the last samples
	excess  int     // viewers to hand on
	depth   float64 // layers that it has taken from each, on average
	needed  bool    // some peer, of any region, is not serving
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
	copy(e.carried[1:], e.carried[:])
	e.carried[0] = e.seated
	if over := min(rate, e.rate); over > limit.Times(egressOver) {
		e.excess = min(int(math.Ceil(float64(over-limit.Times(egressFull))/e.perViewer())), e.seated)
	}
	r.capEgress(now, rate)
	if e.depth > 0 { // or newcomers would pass those seats on, and hold the layers down for good
		e.carried = [len(e.carried)]int{}
	}
}

// capEgress takes the rate of the last sample.
func (r *Relay) capEgress(now units.Instant, rate units.Bitrate) {
	e, before := &r.egress, r.egress.depth
	limit := r.config.Egress
	left := egressFull - float64(max(rate, e.rate))/float64(limit)
	switch {
	case rate > limit.Times(egressCap) && e.rate > limit.Times(egressOver):
		e.depth = min(e.depth+egressShed, deepest)
	case left > 0:
		e.depth = max(e.depth-max(egressRestore, left/2), 0)
	}
	e.needed = slices.ContainsFunc(r.Relays(now), func(peer session.Address) bool { return peer != r.config.Address && !r.serves(now, peer) })
	if left <= 0 {
		e.excess = max(e.excess, int(math.Ceil(egressHandOn*e.depth*float64(e.seated))))
	}
	if before == 0 && e.depth == 0 {
		return
	}
	for _, c := range r.cameras {
		for _, w := range c.watchers {
			if w.feed != nil {
				w.feed.SpareRelay(w.r.strain.overload.ceiling(w))
			}
		}
	}
}

// lendsEgress reports whether the relay seats viewers past its limit, and lowers layers to carry them. A lower layer for many is better
// than no picture for some. So it does for a viewer who is failing over, whatever is believed of that one's relay, and for all while a peer is away.
func (r *Relay) lendsEgress(failingOver bool) bool {
	return r.egress.depth < deepest && (failingOver || r.egress.needed || r.lag.now < r.exodus.until)
}

// perViewer returns what a viewer takes, in bits a second. One is taken to be on the top layer until there are enough to measure.
func (e *egress) perViewer() float64 {
	unmeasured := max(leastSample/4-e.seated, 0)
	return max(float64(e.rate+viewerRate.Times(float64(unmeasured)))/float64(e.seated+unmeasured), float64(viewerRate)/16)
}

// perNewcomer returns what one who comes may take. A few viewers say little of that, so some of the top layer are always counted with them.
func (e *egress) perNewcomer() float64 {
	const presumed = leastSample / 4
	return max(float64(e.rate+viewerRate.Times(presumed))/float64(e.seated+presumed), e.perViewer())
}

// vacatedSeats returns how many viewers have left in the last few seconds. They may be back, as after a hop, and the relay was carrying them with no layer lowered.
func (m *machine) vacatedSeats() int { return slices.Max(m.egress.carried[:]) - m.seats.taken }

// egressSeats returns how many more viewers the limit has room for.
func (m *machine) egressSeats() int {
	e := &m.egress
	if m.config.Egress == 0 {
		return math.MaxInt
	} else if e.depth > 0 {
		return 0
	}
	left := math.Ceil(float64(m.config.Egress.Times(egressFull)-e.rate) / e.perNewcomer())
	return max(int(left)-(m.seats.taken-e.seated), 0)
}
