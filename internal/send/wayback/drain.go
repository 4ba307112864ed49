package wayback

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
)

const (
	// Markers are small packets at an even pace, which sample the queue: 130 kbps in all.
	markerSize, markerEvery = units.Bytes(80), 5 * time.Millisecond
	// The queue's level is read over a window of markers, before a burst and after it.
	window = 100 * time.Millisecond
	// A burst is counted in full packets. The first takes 64 ms at 450 kbps, and the
	// largest makes a queue of 10 ms at 200 Mbps. Each is at most growth times the last.
	burstPacket              = units.Bytes(1200)
	firstBurst, largestBurst = 3, 200
	growth                   = 8
	// leastOverflow is what must get through before a burst overflows, if it raises
	// no queue. A policer's bucket takes that much, and a queue that is full does not.
	leastOverflow = 20
	// passes is how many bursts in a row must drain. Others' traffic can ebb by chance once.
	passes = 2
	// A test that fails is repeated after firstRetry, and then half as often each time.
	firstRetry, lastRetry = time.Second, 30 * time.Second
	// giveUp ends a round whose reports do not come.
	giveUp = 2 * time.Second
)

// drainTest finds out whether a queue stands on the path, by adding to it.
//
// A link with room works a burst off at once, and the delay is back where it was. On
// a link that others keep full, the delay stays up by the burst's own time, until they
// have given way a round trip later; or the queue was at its limit, and the burst is
// lost. Bursts grow until they raise a queue that stands out from the jitter.
type drainTest struct {
	packets  int // in this round's burst; zero between tests
	passed   int
	floor    time.Duration // the least delay of the rounds that passed
	level    time.Duration // and the usual one, before the last
	retryAt  units.Instant
	retry    time.Duration
	markAt   units.Instant
	burstAt  units.Instant // when the burst is due, and then when it left
	sent     bool
	markers  []marker // at most giveUp's worth
	burst    burst
	reported units.Instant // when the newest packet that was reported left
}

type marker struct {
	sent  units.Instant
	delay time.Duration
}

// burst is what became of one.
type burst struct {
	arrived, lost int
	least, most   time.Duration // of its packets' delays
	spoilt        bool          // the sender was held up
}

func (t *drainTest) running() bool { return t.packets != 0 }

func (t *drainTest) begin(now units.Instant) {
	if !t.running() && now >= t.retryAt {
		t.passed, t.markers = 0, nil
		t.round(now.Add(window), firstBurst)
	}
}

func (t *drainTest) round(at units.Instant, packets int) {
	t.packets, t.burstAt, t.sent, t.burst = packets, at, false, burst{}
	t.markers = slices.DeleteFunc(t.markers, func(m marker) bool { return m.sent < at.Add(-window) })
}

func (t *drainTest) fail(now units.Instant) {
	t.retry = min(max(2*t.retry, firstRetry), lastRetry)
	t.packets, t.markers, t.retryAt = 0, nil, now.Add(t.retry)
}

func (t *drainTest) padding(now units.Instant) (count int, size units.Bytes, next units.Instant) {
	switch {
	case !t.running():
		return 0, 0, units.Never
	case now.Sub(t.burstAt) > giveUp:
		t.fail(now)
		return 0, 0, units.Never
	case !t.sent && now >= t.burstAt:
		t.sent, t.burstAt, t.markAt = true, now, now.Add(markerEvery)
		return t.packets, burstPacket, t.markAt
	case now >= t.markAt:
		t.markAt = now.Add(markerEvery)
		return 1, markerSize, t.markAt
	}
	return 0, 0, t.markAt
}

// take reports whether the packet was part of the burst, or waited behind it.
func (t *drainTest) take(s *path.Sample) bool {
	if !t.running() {
		return false
	}
	t.reported = max(t.reported, s.At)
	b := &t.burst
	switch size := units.Bytes(s.Size); {
	case s.Video:
	case size <= markerSize && !s.Lost && !s.Doubtful:
		t.markers = append(t.markers, marker{s.At, delay(s)})
	case !t.sent || s.At != t.burstAt || size <= markerSize:
	case s.Lost:
		b.lost++
	case s.Doubtful:
		b.spoilt = true
	case b.arrived == 0:
		b.arrived, b.least, b.most = 1, delay(s), delay(s)
	default:
		b.arrived, b.least, b.most = b.arrived+1, min(b.least, delay(s)), max(b.most, delay(s))
	}
	return t.sent && s.At >= t.burstAt && s.At.Sub(t.burstAt) <= 2*(b.most-b.least)+markerEvery
}

// judge ends a round once enough of it has been reported, and reports whether the test has passed.
func (t *drainTest) judge(now units.Instant, g *path.Gauge) bool {
	if !t.running() || !t.sent || t.reported <= t.burstAt {
		return false
	}
	before, ok := t.levelBetween(-window, 0)
	if !ok || t.burst.arrived == 0 || t.burst.spoilt {
		t.fail(now)
		return false
	}
	b := &t.burst
	rise, visible := min(b.most-before, b.most-b.least+(b.most-b.least)/time.Duration(b.arrived)), 8*time.Millisecond+4*g.Noise
	overflowed := b.lost > 2+t.packets/8
	switch {
	case rise >= visible, t.passed > 0 && !overflowed:
	case overflowed && b.arrived < leastOverflow:
		t.fail(now)
		return false
	case !overflowed && t.packets < largestBurst:
		aim := float64(t.packets) * float64(visible*4/3) / float64(max(rise, 1))
		t.round(now, int(min(aim+1, float64(growth*t.packets), largestBurst)))
		return false
	}

	// Others' TCP gives way to the burst after a round trip of its own, which is no shorter than its queue.
	soon := min(max(g.RTT/2, 2*rise), 2*rise+window)
	if t.reported.Sub(t.burstAt) < soon+window {
		return false
	}
	early, heard := t.levelBetween(max(rise, soon/2), soon+markerEvery)
	late, heardLate := t.levelBetween(soon, soon+window)
	doubt := time.Millisecond + g.Noise*2/3
	drained := heard && early-before <= max(rise/3, doubt)
	steady := heardLate && (late-before).Abs() <= max(rise/4, doubt) && (t.passed == 0 || (before-t.level).Abs() <= max(rise/4, doubt))
	if !drained || !steady {
		t.fail(now)
		return false
	}

	if t.passed == 0 {
		t.floor = before
	}
	for _, m := range t.markers {
		t.floor = min(t.floor, m.delay)
	}
	if t.passed, t.level = t.passed+1, before; t.passed < passes {
		t.round(now, t.packets)
		return false
	}
	t.packets, t.markers, t.retry = 0, nil, 0
	return true
}

// levelBetween returns the delay of the markers sent within a span of the burst. It is
// their lower quartile, since some wait behind frames. It is false if too few arrived.
func (t *drainTest) levelBetween(from, until time.Duration) (time.Duration, bool) {
	var delays []time.Duration
	for _, m := range t.markers {
		if since := m.sent.Sub(t.burstAt); since >= from && since < until {
			delays = append(delays, m.delay)
		}
	}
	if len(delays) == 0 || len(delays) < int((until-from)/markerEvery/2) {
		return 0, false
	}
	slices.Sort(delays)
	return delays[len(delays)/4], true
}
