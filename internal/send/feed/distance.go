package feed

import (
	"math"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/selector"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/media"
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
func (f *Feed) transit() time.Duration {
	if !f.Steered {
		return f.Gauge.RTT - f.Asymmetry.Back(f.Gauge.RTT)
	}
	transit := f.Gauge.RTT - min(f.credited, f.Gauge.RTT/2)
	if f.told > 0 { // its bound is from before the way back filled, and the round trip is all that this session has seen
		return min(transit, f.told)
	}
	return transit
}

// mayCredit reports whether the path's queue can be tested. Behind a proxy it cannot: the
// proxy's window would spread a burst out, so that a full link could pass for a narrow one with room.
// Nor can it on subflows, where some arrival times are guesses.
func (f *Feed) mayCredit() bool {
	return f.wayBack != nil && f.hasRTX() && !f.proxied() && f.carrier != f.subflows
}

func (f *Feed) proxied() bool {
	return f.carrier.lingers() && f.Gauge.RTT > f.connection.state.RoundTrip+proxyGap
}

// watchConnection keeps our own TCP from doing the same. A test counts only while each of its packets
// leaves at once and only once, as a datagram would.
func (f *Feed) watchConnection(now units.Instant) {
	if f.wayBack != nil && f.wayBack.Testing() && f.carrier.lingers() {
		f.connection.describe(now)
	}
}

// creditWayBack returns how long a Ping surely took to come, and notes what the viewer has been credited so far.
func (f *Feed) creditWayBack(now, arrived units.Instant, ping control.Ping) (credit time.Duration) {
	most := time.Duration(math.MaxInt64)
	if f.wayBack != nil && f.carrier.lingers() {
		most = f.Asymmetry.Back(f.connection.describe(now).RoundTrip) // what lies beyond a near proxy is untested
	}
	if f.mayCredit() {
		credit = min(f.wayBack.Credit(arrived, ping.Sent), most)
	}
	f.noteCredit(ping.WayBack, credit)
	return credit
}

// noteCredit takes what the viewer holds, which may be from another relay, and what this one gives it.
func (f *Feed) noteCredit(held, given time.Duration) {
	f.credited = max(held, given)
	f.waning = f.mayCredit() && given == 0 && held > 0
	f.retesting = f.retesting && f.waning
}

// testWayBack sends the padding that earns a credit, where frames are short of
// time. It returns when to call it again.
func (f *Feed) testWayBack(now units.Instant) units.Instant {
	if !f.mayCredit() {
		return units.Never
	}
	if f.needsWayBack(now) && f.decision.Train.ID == 0 {
		f.wayBack.Test(now, &f.Gauge, f.sending())
	}
	next := f.wayBack.Send(now, func(size units.Bytes) {
		f.Counts.Padding += f.counted(now, f.SendPadding(now, &f.repairs.Stream, size, f.stream.last, false))
	})
	if next != units.Never && f.carrier.lingers() {
		return min(next, now.Add(unsentRetry)) // for watchConnection
	}
	return next
}

// needsWayBack reports whether a credit would be of use, and the picture, if there is one, can bear the test.
func (f *Feed) needsWayBack(now units.Instant) bool {
	return f.wantsCredit() && f.bearsTest(now)
}

func (f *Feed) wantsCredit() bool {
	return f.decision.Why != control.NoCamera && f.view.Room < ampleRoom && f.lacksCredit()
}

func (f *Feed) lacksCredit() bool {
	return f.retesting || f.Asymmetry.Back(f.Gauge.RTT)-f.credited >= leastCredit
}

// sending returns the rate of the video and its parity.
func (f *Feed) sending() units.Bitrate {
	if f.decision.Layer == media.NoLayer {
		return 0
	}
	return selector.Wire(f.view.Ladder[f.decision.Layer]) + f.protection.rate
}
