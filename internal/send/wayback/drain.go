package wayback

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/path"
	"github.com/steadycast/steadycast/internal/units"
	"github.com/steadycast/steadycast/internal/wire"
)

const (
	// Markers are small packets at an even pace, which sample the queue: under 100 kbps in all.
	markerSize, markerEvery = units.Bytes(68), 6 * time.Millisecond
	// The queue's level is read over a window of markers, before a burst and after it.
	window = 100 * time.Millisecond
	// The first burst takes 64 ms at 300 kbps, and the largest makes a queue of 10 ms
	// at 200 Mbps. Each is at most growth times the last, in at least leastPackets.
	firstBurst, largestBurst = units.Bytes(2400), units.Bytes(240_000)
	growth, leastPackets     = 10, 6
	// leastOverflow is what must get through before a burst overflows, if it raises
	// no queue. A policer's bucket takes that much, and a queue that is full does not.
	leastOverflow = units.Bytes(24_000)
	// With more than busiest of the link taken by our own video, a burst drains too slowly to tell.
	busiest = 0.6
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
	size    units.Bytes   // of this round's burst; zero between tests
	noise   time.Duration // the link's, which the bursts must not add to
	load    units.Bitrate // what we send beside them
	passed  int
	level   time.Duration // the delay before the last burst that drained
	retryAt units.Instant
	retry   time.Duration

	markAt   units.Instant
	markers  []marker      // at most giveUp's worth
	burstAt  units.Instant // when the burst is due, and then when it left
	sent     bool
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

// visible returns the least queue that stands out from a link's noise.
func visible(noise time.Duration) time.Duration { return 8*time.Millisecond + 4*noise }

func (t *drainTest) running() bool { return t.size != 0 }

func (t *drainTest) packets() int { return max(leastPackets, int(t.size/wire.MaxPayload)) }

func (t *drainTest) begin(now units.Instant, noise time.Duration, video units.Bitrate) {
	if !t.running() && now >= t.retryAt {
		t.passed, t.noise, t.load = 0, noise, video+markerSize.Over(markerEvery)
		t.round(now.Add(window), firstBurst)
	}
}

func (t *drainTest) round(at units.Instant, size units.Bytes) {
	t.size, t.burstAt, t.sent, t.burst = size, at, false, burst{}
	t.markers = slices.DeleteFunc(t.markers, func(m marker) bool { return m.sent < at.Add(-window) })
}

func (t *drainTest) fail(now units.Instant) {
	t.retry = min(max(2*t.retry, firstRetry), lastRetry)
	t.size, t.markers, t.retryAt = 0, nil, now.Add(t.retry)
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
		return t.packets(), t.size / units.Bytes(t.packets()), t.markAt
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

// judge ends a round once enough of it has been reported, and reports whether the test
// has passed. A delay over highest is known to hold a queue.
func (t *drainTest) judge(now units.Instant, g *path.Gauge, highest time.Duration) (passed bool) {
	if !t.running() || !t.sent || t.reported <= t.burstAt {
		return false
	}
	b := &t.burst
	before, heard := t.levelBetween(-window, 0)
	if !heard || before > highest || b.arrived < 2 || b.spoilt {
		t.fail(now)
		return false
	}
	t.noise = min(t.noise, g.Noise)
	through := t.size * units.Bytes(b.arrived) / units.Bytes(t.packets())
	rise := (b.most - b.least) * time.Duration(b.arrived) / time.Duration(b.arrived-1)
	ours := float64(t.load.In(rise)) / float64(through)
	switch overflowed := b.lost > 2+t.packets()/8; {
	case ours > busiest && rise >= visible(t.noise), overflowed && rise < visible(t.noise) && through < leastOverflow:
		t.fail(now)
		return false
	case rise < visible(t.noise) && !overflowed && t.size < largestBurst && t.passed == 0:
		more := min(growth, 1.3*float64(visible(t.noise))/float64(max(rise, 1)))
		t.round(now, min(units.Bytes(more*float64(t.size)), largestBurst))
		return false
	}

	// The queue must be gone soon after our own video allows, and so before others' TCP has given way.
	drains := time.Duration(float64(rise) / (1 - min(ours, busiest)))
	soon := drains + min(max(g.RTT/2-drains, 6*markerEvery), window)
	if t.reported.Sub(t.burstAt) < soon+window {
		return false
	}
	doubt := max(rise/3, time.Millisecond+t.noise*2/3)
	asBefore := func(level time.Duration, heard bool) bool { return heard && (level-before).Abs() <= doubt }
	if !asBefore(t.levelBetween(drains, soon)) || !asBefore(t.levelBetween(soon, soon+window)) || t.passed > 0 && !asBefore(t.level, true) {
		t.fail(now)
		return false
	}
	if t.passed, t.level = t.passed+1, before; t.passed < passes {
		t.round(now, t.size)
		return false
	}
	t.size, t.markers, t.retry = 0, nil, 0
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
