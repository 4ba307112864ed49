package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/camera/tap"
)

// SRT hands each packet on a fixed time after it was sent, by a clock that is set as the first one arrives. If that met a
// queue, every later one is held for so much longer than the agreed latency. So the time that they are held is measured.

const (
	srtLookEvery = 5 * time.Millisecond
	// The library's round trip is a moving average that starts from a guess. It gets up to a hundred samples a second.
	srtGuess, srtSettles = 100 * time.Millisecond, 600 * time.Millisecond
	// srtWatched is how long a queue that the first packet met has to drain, and be seen to.
	srtWatched = 30 * time.Second
)

// srtTiming compares when packets reach the library with when it hands them on.
type srtTiming struct {
	mu     sync.Mutex
	counts []srtCount // that include a packet which has not been handed on
	handed uint64
	clock  unwrapper
	// When the source's clock read zero, by the quickest packet to arrive, and to be handed on.
	byArrival, byDelivery time.Time
}

// srtCount says that so many packets had arrived by then.
type srtCount struct {
	at      time.Time
	packets uint64
}

// arrived takes a count, and returns how long the quickest packet was held.
func (t *srtTiming) arrived(now time.Time, packets uint64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts = append(t.counts, srtCount{now, packets})
	return t.byDelivery.Sub(t.byArrival)
}

// delivered takes the next packet's timestamp.
func (t *srtTiming) delivered(now time.Time, micros uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.handed++
	if t.counts = slices.DeleteFunc(t.counts, func(c srtCount) bool { return c.packets < t.handed }); len(t.counts) == 0 {
		return
	}
	sent := time.Duration(t.clock.unwrap(int64(micros), 32)) * time.Microsecond
	if zero := t.counts[0].at.Add(-sent); t.byArrival.IsZero() || zero.Before(t.byArrival) {
		t.byArrival = zero
	}
	if zero := now.Add(-sent); t.byDelivery.IsZero() || zero.Before(t.byDelivery) {
		t.byDelivery = zero
	}
}

// watch keeps the link's figures. As a queue drains, the round trip falls by just what packets are then held for longer.
func (t *srtTiming) watch(life context.Context, conn srt.Conn, link *tap.Tap) {
	var stats srt.Statistics
	var least time.Duration
	var sampled time.Time // since when the round trip has been
	for tick, end := time.Tick(srtLookEvery), time.Now().Add(srtWatched); life.Err() == nil && time.Now().Before(end); <-tick {
		conn.Stats(&stats)
		now := time.Now()
		held := t.arrived(now, stats.Accumulated.PktRecvUnique)
		latency := time.Duration(stats.Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
		roundTrip := time.Duration(stats.Instantaneous.MsRTT * float64(time.Millisecond))
		link.Note(func(h *tap.Heard) { h.Latency = latency })
		if sampled.IsZero() && roundTrip != srtGuess {
			sampled = now
		}
		if !sampled.IsZero() && now.Sub(sampled) >= srtSettles {
			least = min(cmp.Or(least, roundTrip), roundTrip)
			link.Note(func(h *tap.Heard) { h.RoundTrip, h.Pending = least+max(0, held-latency), false })
		}
	}
}
