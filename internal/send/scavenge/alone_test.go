package scavenge

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
)

// sharedLink is a bottleneck that carries others' video.
type sharedLink struct {
	capacity, video units.Bitrate
	trip, jitter    time.Duration
	proxied         bool                              // a proxy beside the sender acknowledges all at once
	others          func(time.Duration) time.Duration // a queue that is not the transfer's
}

// cross returns how long a transfer takes, and the longest that it has the video wait.
func (l sharedLink) cross(a *Alone, size units.Bytes) (took, longest time.Duration) {
	const step = time.Millisecond
	random, began := rand.New(rand.NewPCG(1, 2)), units.Instant(time.Hour)
	var written, acknowledged int64
	var acks []write
	var queue time.Duration
	for next := began; acknowledged < int64(size); took += step {
		now := began.Add(took)
		queue = max(0, queue-step+step*time.Duration(l.video)/time.Duration(l.capacity))
		for ; len(acks) > 0 && acks[0].at <= now; acks = acks[1:] {
			acknowledged = acks[0].end
		}
		for now >= next && written < int64(size) {
			n, wait := a.Take(now, written, acknowledged, size-units.Bytes(written))
			if next = now.Add(wait); n > 0 {
				written, queue = written+int64(n), queue+l.capacity.TimeFor(n+n*overhead/segment)
				delay := l.trip + queue + time.Duration(random.Int64N(int64(l.jitter)+1))
				if l.others != nil {
					delay += l.others(took)
				} else if l.proxied {
					delay = 0
				}
				acks, longest = append(acks, write{written, now.Add(delay)}), max(longest, queue)
			}
		}
	}
	return took, longest
}

func TestATransferWithNoReportsKeepsTheQueueShortAndTakesMuchOfTheRest(t *testing.T) {
	const size, ms = 1_000_000, time.Millisecond
	for _, l := range []sharedLink{
		{capacity: units.Mbps, video: 350 * units.Kbps, trip: 20 * ms},
		{capacity: units.Mbps, video: 700 * units.Kbps, trip: 100 * ms},
		{capacity: 5 * units.Mbps, video: 3700 * units.Kbps, trip: 150 * ms},
		{capacity: 5 * units.Mbps, video: 1300 * units.Kbps, trip: 80 * ms, jitter: 30 * ms},
	} {
		took, longest := l.cross(new(Alone), size)
		if longest > 150*ms || took > 2*(l.capacity-l.video).TimeFor(size)+3*time.Second {
			t.Errorf("on %+v it takes %v, and the video waits for %v", l, took, longest)
		}
	}
}

func TestATransferWithNoReportsKeepsTheQueueShortBehindAProxy(t *testing.T) {
	if testkit.KnownBug(t, `the video waits for [1-6]\.\d+s`) {
		return
	}
	l := sharedLink{capacity: units.Mbps, video: 350 * units.Kbps, proxied: true}
	if _, longest := l.cross(new(Alone), 1_000_000); longest > 150*time.Millisecond {
		t.Errorf("the video waits for %v", longest)
	}
}

func TestATransferWithNoReportsKeepsItsFloorBesideADownload(t *testing.T) {
	const size, floor = 4_000_000, 400 * units.Kbps
	l := sharedLink{capacity: 10 * units.Mbps, trip: 50 * time.Millisecond, others: func(at time.Duration) time.Duration { return at % (5 * time.Second) / 5 }}
	if took, _ := l.cross(&Alone{Floor: floor}, size); took > payload(floor).TimeFor(size)+2*time.Second {
		t.Errorf("it takes %v", took)
	}
}

func TestATransferOnALinkWithNoVideoDoesNotGiveWayToADownload(t *testing.T) {
	l := sharedLink{capacity: 2500 * units.Kbps, trip: 20 * time.Millisecond, others: func(at time.Duration) time.Duration { return at % (3 * time.Second) / 10 }}
	if took, _ := l.cross(&Alone{Unwatched: true}, 650_000); took > 6*time.Second {
		t.Errorf("it takes %v", took)
	}
}
