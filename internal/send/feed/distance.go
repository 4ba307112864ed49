package feed

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

const (
	// With ampleRoom to cross the link, a frame has time for its keyframe and a repair, and needs no credit.
	ampleRoom = 250 * time.Millisecond
	// leastCredit is the least that is worth a test.
	leastCredit = 10 * time.Millisecond
	// A connection ends at a proxy if the viewer's round trip is longer than its own by over proxyGap.
	proxyGap = 20 * time.Millisecond
)

// transit returns what the viewer adds to a frame's age for its own path, with
// empty queues: the whole round trip (see media.Clock), less the credit that it holds.
//
// A stock player keeps no deadline, and marks nothing as live. So for it the operator's word needs no test.
func (ln *link) transit() time.Duration {
	if !ln.Steered {
		return ln.Gauge.RTT - ln.Asymmetry.Back(ln.Gauge.RTT)
	}
	transit := ln.Gauge.RTT - min(ln.credited, ln.Gauge.RTT/2)
	if ln.told > 0 { // its bound is from before the way back filled, and the round trip is all that this session has seen
		return min(transit, ln.told)
	}
	return transit
}

// mayCredit reports whether the path's queue can be tested. Behind a proxy it cannot: the
// proxy's window would spread a burst out, so that a full link could pass for a narrow one with room.
// Nor can it on subflows, where some arrival times are guesses.
func (ln *link) mayCredit() bool {
	if ln.wayBack == nil {
		return false
	}
	onSubflows := ln.carrier.lingers() && !ln.carrier.ordered()
	return ln.hasRTX() && !ln.proxied() && !onSubflows
}

func (ln *link) proxied() bool {
	return ln.carrier.lingers() && ln.Gauge.RTT > ln.kernel.RoundTrip+proxyGap
}

// watchConnection keeps our own TCP from doing the same. A test counts only while each of its packets
// leaves at once and only once, as a datagram would.
func (ln *link) watchConnection(now units.Instant) {
	if ln.wayBack != nil && ln.wayBack.Testing() && ln.carrier.lingers() {
		ln.describeConnection(now)
	}
}

// creditWayBack returns how long a Ping surely took to come, and notes what the viewer has been credited so far.
func (ln *link) creditWayBack(now, arrived units.Instant, ping control.Ping) (credit time.Duration) {
	most := time.Duration(math.MaxInt64)
	if ln.wayBack != nil && ln.carrier.lingers() {
		most = ln.Asymmetry.Back(ln.describeConnection(now).RoundTrip) // what lies beyond a near proxy is untested
	}
	if ln.mayCredit() {
		credit = min(ln.wayBack.Credit(arrived, ping.Sent), most)
	}
	ln.noteCredit(ping.WayBack, credit)
	return credit
}

// noteCredit takes what the viewer holds, which may be from another relay, and what this one gives it.
func (ln *link) noteCredit(held, given time.Duration) {
	ln.credited = max(held, given)
	ln.waning = ln.mayCredit() && given == 0 && held > 0
	ln.retesting = ln.retesting && ln.waning
}

func (ln *link) lacksCredit() bool {
	return ln.retesting || ln.Asymmetry.Back(ln.Gauge.RTT)-ln.credited >= leastCredit
}

// describeConnection is the only reader of the kernel's state, since a shell tells of each wait once, and a test of the way back must hear of it.
func (ln *link) describeConnection(now units.Instant) *session.Connection {
	before := ln.kernel
	ln.kernel = ln.TCP.Connection(ln.Session)
	switch {
	case ln.wayBack == nil:
	case ln.kernel.Resent != before.Resent:
		ln.wayBack.Lost(now)
	case ln.kernel.Waiting:
		ln.wayBack.Held(now)
	}
	return &ln.kernel
}
