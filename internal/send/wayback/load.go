package wayback

import (
	"slices"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// load is the padding that one step of a test adds to the link, and what became of it.
// It goes in clumps, each behind a marker. A burst is one clump, and a hold is many.
type load struct {
	clump       units.Bytes
	from, until units.Instant // the first clump and the last; of a burst, the same
	begun       bool

	delays []time.Duration // of the packets that arrived
	lost   int
}

func burst(at units.Instant, size units.Bytes) load { return load{clump: size, from: at, until: at} }

func hold(at units.Instant, rate units.Bitrate, length time.Duration) load {
	return load{clump: max(rate.In(markerEvery), 2*markerSize), from: at, until: at.Add(length)}
}

// again returns the same load, for a later time.
func (l *load) again(at units.Instant) load {
	return load{clump: l.clump, from: at, until: at.Add(l.until.Sub(l.from))}
}

func (l *load) isBurst() bool { return l.from == l.until }

// packets returns how a clump is cut up. A burst must be enough packets to time.
func (l *load) packets() (count int, size units.Bytes) {
	const leastInBurst = 6
	if count = int((l.clump + wire.MaxPayload - 1) / wire.MaxPayload); l.isBurst() {
		count = max(count, leastInBurst)
	}
	return count, l.clump / units.Bytes(count)
}

// due reports whether a clump goes with the marker that leaves now.
func (l *load) due(now units.Instant) bool {
	if !l.begun && now >= l.from {
		l.begun, l.from, l.until = true, now, now.Add(l.until.Sub(l.from))
	}
	return l.begun && now <= l.until
}

// take notes the fate of a packet that is no video and no marker.
func (l *load) take(s *path.Sample) {
	switch _, size := l.packets(); {
	case !l.begun || s.At < l.from || s.At > l.until || units.Bytes(s.Size) != size:
	case s.Lost:
		l.lost++
	default:
		if l.delays = append(l.delays, delay(s)); s.Doubtful {
			l.lost = max(0, l.lost-1) // it may have been reported lost, and only overtaken
		}
	}
}

// through returns how much of it arrived.
func (l *load) through() units.Bytes {
	_, size := l.packets()
	return size * units.Bytes(len(l.delays))
}

// lostOver reports whether more than a share of it was lost, beyond what one run of chance losses takes.
func (l *load) lostOver(share float64) bool {
	const run = 3
	return float64(l.lost-run) > share*float64(l.lost+len(l.delays))
}

// rise returns the queue that a burst made: the time over which its packets arrived.
func (l *load) rise() time.Duration {
	n := time.Duration(len(l.delays))
	if n < 2 {
		return 0
	}
	return (slices.Max(l.delays) - slices.Min(l.delays)) * n / (n - 1)
}

// raised reports whether a burst's packets met a queue of their own, over the level before it.
// Jitter that reorders spreads them out too, but does not delay so many by so much.
func (l *load) raised(queue, before time.Duration) bool {
	return l.rise() >= queue && slices.Sorted(slices.Values(l.delays))[len(l.delays)*3/4]-before >= queue/2
}

// served returns the rate of the narrowest link, from the second half of a burst's rise.
// A shaper lets the start of a burst through at once.
func (l *load) served() units.Bitrate {
	_, size := l.packets()
	half, last := l.rise()/2, slices.Max(l.delays)
	var late units.Bytes
	for _, d := range l.delays {
		if last-d < half {
			late += size
		}
	}
	return late.Over(half)
}
