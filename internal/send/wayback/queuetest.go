package wayback

import (
	"cmp"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const (
	// window is the least time over which the queue's level is read, before a burst and after it.
	window = 100 * time.Millisecond
	// The first burst takes 64 ms at 300 kbps, and the largest makes a queue of 20 ms
	// at 50 Mbps.
	firstBurst, largestBurst = units.Bytes(2400), units.Bytes(120_000)
	// Each burst is sized to raise aim times the queue that can just be seen, within these bounds.
	aim, leastGrowth, mostGrowth = 1.3, 1.5, 10
	// A burst has overflowed when it loses more than burstLoss. If it has raised no queue by
	// then, leastBucket must have got through: a policer takes that much, and a full queue does not.
	burstLoss, leastBucket = 1.0 / 8, units.Bytes(20_000)
	// With more than busiest of the link taken by our own video, a burst drains too slowly to tell.
	busiest = 0.6
	// A hold takes holdShare of the room that the narrowest link seems to have, up to fastestHold,
	// and may lose holdLoss. That is twice the random loss under which a link is still steady.
	holdShare, fastestHold, holdLoss = 0.5, 12 * units.Mbps, 0.04
	// A test that fails is repeated after firstRetry, and then half as often each time.
	firstRetry, lastRetry = 500 * time.Millisecond, 32 * time.Second
	// mostDoubts bounds how long a link that was full must prove that it no longer is.
	mostDoubts = 3
	// patience ends a test whose reports do not come.
	patience = 2 * time.Second
	// restartFor is how long a test may keep starting again: ten long round trips, for TCP's window to open.
	restartFor = 4 * time.Second
)

// queueTest finds out whether a queue stands on the path, by adding to it.
//
// First come bursts, which grow until one raises a queue that stands out from the jitter.
// A link with room works that off at once. On a link that others keep full the delay stays
// up, until they have given way a round trip later; or the queue is at its limit, and the
// burst is lost.
//
// A burst shows only the narrowest link, and a faster one may be full. So next comes a hold: a
// rate that the narrowest link has room for, kept up for a round trip. It must raise no queue.
type queueTest struct {
	running   bool
	began     units.Instant
	noise     time.Duration // the link's, which the bursts must not add to
	beside    units.Bitrate // the video and the markers
	load      load
	markers   markers
	marked    int
	markAt    units.Instant
	calm      units.Instant // since when the last burst has been gone
	queueless bool          // no burst raised a queue
	holds     int

	reported units.Instant // when the newest packet that was reported left
	retryAt  units.Instant
	retry    time.Duration
	fastest  units.Bitrate // that a hold may be, once one has overflowed
	// doubts is how many more holds must pass, for those that raised a queue. A test that
	// is repeated often enough would otherwise pass by chance.
	doubts int
}

// outcome is how a step of the test stands.
type outcome uint8

const (
	pending outcome = iota
	passed
	failed
)

// visible returns the least queue that stands out from a link's noise.
func visible(noise time.Duration) time.Duration { return 8*time.Millisecond + 4*noise }

func (t *queueTest) begin(now units.Instant, noise time.Duration, video units.Bitrate) {
	if !t.running && now >= t.retryAt {
		t.running, t.noise, t.beside = true, noise, video+markerSize.Over(markerEvery)
		t.began, t.load = now, burst(now.Add(window), firstBurst)
	}
}

func (t *queueTest) restart(now units.Instant) {
	switch {
	case !t.running:
	case now.Sub(t.began) > restartFor:
		t.end(now, failed)
	default:
		t.markers, t.load = nil, burst(now.Add(window), firstBurst)
	}
}

func (t *queueTest) end(now units.Instant, how outcome) {
	retry := min(max(2*t.retry, firstRetry), lastRetry)
	if *t = (queueTest{fastest: t.fastest, doubts: t.doubts}); how == failed {
		t.retry, t.retryAt = retry, now.Add(retry)
	}
}

// send sends the padding that is due, and returns when more will be.
func (t *queueTest) send(now units.Instant, pad func(units.Bytes)) units.Instant {
	if t.running && now.Sub(t.load.until) > patience {
		t.end(now, failed)
	}
	if !t.running {
		return units.Never
	}
	if now >= t.markAt {
		pad(markerSize)
		if count, size := t.load.packets(); t.load.due(now) {
			for range count {
				pad(size)
			}
		}
		t.marked, t.markAt = t.marked+1, now.Add(markerGap(t.marked))
	}
	return t.markAt
}

// take learns from a packet, and reports whether it was part of a burst or waited behind one.
func (t *queueTest) take(s *path.Sample) bool {
	if !t.running {
		return false
	}
	switch t.reported = max(t.reported, s.At); {
	case s.Stream != 0:
	case units.Bytes(s.Size) > markerSize:
		t.load.take(s)
	case !s.Lost:
		t.markers = append(t.markers, marker{s.At, delay(s)})
	}
	since := s.At.Sub(t.load.from)
	return t.load.begun && t.load.isBurst() && since >= 0 && (since == 0 || since <= 2*t.load.rise())
}

// judge takes the next step once enough of this one has been reported, and reports whether
// the test has passed. A delay over highest is known to hold a queue.
func (t *queueTest) judge(now units.Instant, g *path.Gauge, highest time.Duration) bool {
	if !t.running || !t.load.begun || t.reported <= t.load.until {
		return false
	}
	t.noise = min(t.noise, g.Noise)
	how := pending
	if t.load.isBurst() {
		how = t.judgeBurst(now, g.RTT, highest)
	} else {
		how = t.judgeHold(now)
	}
	if how != pending {
		t.end(now, how)
	}
	return how == passed
}

func (t *queueTest) judgeBurst(now units.Instant, rtt, highest time.Duration) outcome {
	b := &t.load
	before, ok := t.markers.level(b.from.Add(-window), b.from)
	rise, overflowed := b.rise(), b.lostOver(burstLoss)
	seen := b.raised(visible(t.noise), before)
	switch {
	case !ok || before > highest || len(b.delays) < 2, !seen && overflowed && b.through() < leastBucket:
		return failed
	case !seen && !overflowed && b.clump < largestBurst:
		more := min(max(aim*float64(visible(t.noise))/float64(max(rise, 1)), leastGrowth), mostGrowth)
		*b = burst(now, min(units.Bytes(more*float64(b.clump)), largestBurst))
		return pending
	}

	holdFor, room, drains := max(rtt, 2*window), cmp.Or(t.fastest, fastestHold), rise
	if seen {
		ours := float64(t.beside) / float64(b.served())
		if ours > busiest {
			return failed
		}
		room, drains = min(room, (b.served()-t.beside).Times(holdShare)), time.Duration(float64(rise)/(1-ours))
	} else if overflowed {
		room = b.through().Over(holdFor).Times(holdShare) // a policer's rate is unknown, but not its bucket
	}

	// The queue must be gone as soon as our own video allows, and so before others' TCP has
	// given way. And it must stay so, or it was falling by itself.
	gone := b.from.Add(drains)
	soon := gone.Add(min(max(rtt/2-drains, 6*markerEvery), window))
	if t.reported < soon.Add(window) {
		return pending
	}
	doubt := max(rise/3, t.leastDoubt())
	if !t.markers.within(doubt, before, gone, soon) || !t.markers.within(doubt, before, soon, soon.Add(window)) {
		return failed
	}
	t.queueless = !seen
	t.calm, *b = soon, hold(now, room, holdFor)
	return pending
}

func (t *queueTest) judgeHold(now units.Instant) outcome {
	h := &t.load
	before, heard := t.markers.level(t.calm, h.from)
	during, heardDuring := t.markers.level(h.from.Add(h.until.Sub(h.from)/2), h.until)
	switch rise := during - before; {
	case !heard || !heardDuring || rise.Abs() > t.leastDoubt():
		t.doubts = min(t.doubts+1, mostDoubts)
		return failed
	case h.lostOver(holdLoss):
		if t.queueless { // a policer with a deep bucket passes any burst, and shows its rate only now
			t.fastest = h.through().Over(h.until.Sub(h.from)).Times(holdShare)
		}
		return failed
	case rise > t.leastDoubt()/2: // too close to call
	case t.doubts > 0:
		t.doubts--
	default:
		return passed
	}
	if t.holds++; t.holds > 2*mostDoubts {
		return failed
	}
	t.calm, t.markers, t.load = now, nil, h.again(now.Add(2*window))
	return pending
}

// leastDoubt is how far two levels can differ by jitter alone.
func (t *queueTest) leastDoubt() time.Duration { return time.Millisecond + t.noise*3/4 }
