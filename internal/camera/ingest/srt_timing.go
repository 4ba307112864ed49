package ingest

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	srt "github.com/datarhei/gosrt"

	"github.com/steadycast/steadycast/internal/base/units"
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
	// After that it is looked at less often, and out of step with any frame rate. The quickest packet is sought in each srtMoment.
	srtLookLater, srtMoment = 47 * time.Millisecond, time.Second
)

// srtTiming compares when packets reach the library with when it hands them on.
type srtTiming struct {
	agreed     atomic.Int64 // the latency
	roundTrip  atomic.Int64 // the library's average
	correction atomic.Int64 // for drift, in microseconds

	mu     sync.Mutex
	counts []srtCount // that include a packet which has not been handed on
	handed uint64
	clock  unwrapper
	// When the source's clock read zero, by the quickest packet to arrive, and to be handed on.
	byArrival, byDelivery time.Time

	// Once the library's clock has been moved for drift, the time that packets are held is measured over the last moments.
	drift                srtDrift
	began                time.Time
	firstDue             uint32 // how long after its timestamp the first packet was to be handed on, in microseconds
	moved                time.Duration
	arrivals, deliveries units.Least // as byArrival and byDelivery, since it began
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
	if n := len(t.counts); n == 0 || t.counts[n-1].packets != packets {
		t.counts = append(t.counts, srtCount{now, packets})
	}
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
	if t.began.IsZero() {
		t.began = now
	}
	since := now.Sub(t.began)
	t.arrivals.Add(units.Instant(1).Add(since), t.counts[0].at.Sub(t.began)-sent, srtMoment)
	t.deliveries.Add(units.Instant(1).Add(since), since-sent, srtMoment)
	t.correction.Store(t.drift.take(now, t.counts[0].at.Sub(t.began)-sent, time.Duration(t.roundTrip.Load())).Microseconds())
	early := since < srtWatched
	if zero := t.counts[0].at.Add(-sent); t.byArrival.IsZero() || zero.Before(t.byArrival) && early {
		t.byArrival = zero
	}
	if zero := now.Add(-sent); t.byDelivery.IsZero() || zero.Before(t.byDelivery) && early && t.moved == 0 {
		t.byDelivery = zero
	}
}

// due takes how long after its timestamp the library meant the next packet to be handed on.
func (t *srtTiming) due(micros uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.handed == 0 {
		t.firstDue = micros
	}
	t.moved = time.Duration(int32(micros-t.firstDue)) * time.Microsecond
}

// shift returns how much of the library's move has changed the time that packets are held. The rest was true drift.
func (t *srtTiming) shift() time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	longer := t.deliveries.Value() - t.arrivals.Value() - t.byDelivery.Sub(t.byArrival)
	return min(max(longer, min(t.moved, 0)), max(t.moved, 0))
}

// note brings the link's latency up to date.
func (t *srtTiming) note(link *tap.Tap) {
	link.Note(func(h *tap.Heard) { h.Latency = max(0, time.Duration(t.agreed.Load())+t.shift()) })
}

// srtRoundTrip bounds the least round trip by the library's average, which moves an eighth of the way to each sample.
type srtRoundTrip struct{ average, least time.Duration }

// take goes by the average while that falls, and by the sample while it rises. Neither is less than the sample.
func (r *srtRoundTrip) take(average time.Duration) {
	if last := cmp.Or(r.average, srtGuess); average != last {
		most := max(average, last+8*(average-last))
		r.average, r.least = average, min(cmp.Or(r.least, most), most)
	}
}

// watch keeps the link's figures. As a queue drains, the round trip falls by just what packets are then held for longer.
func (t *srtTiming) watch(life context.Context, conn srt.Conn, link *tap.Tap) {
	var stats srt.Statistics
	var roundTrip srtRoundTrip
	var sampled time.Time // since when the round trip has been
	tick := time.NewTicker(srtLookEvery)
	defer tick.Stop()
	for ; life.Err() == nil; <-tick.C {
		conn.Stats(&stats)
		now := time.Now()
		held := t.arrived(now, stats.Accumulated.PktRecvUnique)
		latency := time.Duration(stats.Instantaneous.MsRecvTsbPdDelay) * time.Millisecond
		average := time.Duration(stats.Instantaneous.MsRTT * float64(time.Millisecond))
		t.agreed.Store(int64(latency))
		t.roundTrip.Store(int64(average))
		if t.note(link); !sampled.IsZero() && now.Sub(sampled) > srtWatched {
			tick.Reset(srtLookLater)
			continue
		}
		if roundTrip.take(average); sampled.IsZero() && roundTrip.least > 0 {
			sampled = now
		}
		if !sampled.IsZero() && now.Sub(sampled) >= srtSettles {
			link.Note(func(h *tap.Heard) { h.RoundTrip, h.Pending = roundTrip.least+max(0, held-latency), false })
		}
	}
}
