package feed

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// deepQueue is an earlyDrop behind a download.
type deepQueue struct {
	earlyDrop
	now   units.Instant
	gauge path.Gauge
}

func newDeepQueue() *deepQueue {
	q := &deepQueue{now: units.Instant(time.Hour), gauge: path.Gauge{RTT: 50 * time.Millisecond, Queue: 280 * time.Millisecond}}
	q.spares = [3]time.Duration{time.Second, time.Second, time.Second}
	return q
}

// report takes reports of frames with so many milliseconds to spare, and returns whether a burst is then due.
func (q *deepQueue) report(spares ...time.Duration) bool {
	for _, spare := range spares {
		q.now = q.now.Add(50 * time.Millisecond)
		q.note(q.now, spare*time.Millisecond, &q.gauge, true)
	}
	return q.due
}

// send has a burst meet a queue with so much room, which is then at after, and returns its size.
func (q *deepQueue) send(room units.Bytes, after time.Duration) units.Bytes {
	size, _ := q.begin(q.now, q.gauge.Queue, &media.Rung{Rate: units.Mbps})
	var samples []path.Sample
	for sent := units.Bytes(0); sent < size; sent += nudgePacket {
		samples = append(samples, path.Sample{Sent: path.Sent{At: q.now, Size: uint16(nudgePacket)}, Lost: sent >= room, Arrived: (6 * units.Mbps).TimeFor(sent)})
	}
	q.reported(append(samples, path.Sample{Sent: path.Sent{At: q.now.Add(time.Second), Stream: 1}, Queue: after}))
	q.now = q.now.Add(nudgeEvery)
	return size
}

func TestABurstIsDueOnlyAsADownloadIsAboutToMakeFramesLateAgain(t *testing.T) {
	for _, tc := range []struct {
		rule   string
		spares []time.Duration
		amend  func(*deepQueue)
		want   bool
	}{
		{"frames are just late", []time.Duration{20, 5, -5}, func(*deepQueue) {}, true},
		{"they have never been", []time.Duration{20, 10, 5}, func(*deepQueue) {}, false},
		{"they were, and are about to be again", []time.Duration{-5, 120, 40, 40, 40}, func(*deepQueue) {}, true},
		{"one frame was slow to encode", []time.Duration{-5, 120, 120, 10}, func(*deepQueue) {}, false},
		{"the link has collapsed", []time.Duration{-5, 120, 20, -40, -100}, func(*deepQueue) {}, false},
		{"the source makes them late", []time.Duration{20, 5, -5}, func(q *deepQueue) { q.gauge.Queue = 100 * time.Millisecond }, false},
		{"the queue was lately empty, as BBR's is", []time.Duration{20, 5, -5}, func(q *deepQueue) {
			q.note(q.now, time.Second, &path.Gauge{RTT: q.gauge.RTT}, true)
		}, false},
	} {
		q := newDeepQueue()
		tc.amend(q)
		if got := q.report(tc.spares...); got != tc.want {
			t.Errorf("%s: due is %v", tc.rule, got)
		}
	}
}

func TestABurstIsSizedByTheRoomThatTheLastOneFound(t *testing.T) {
	const room = 100_000
	q := newDeepQueue()
	for i, want := range []units.Bytes{40_000, 80_000, 160_000, 120_000, 120_000} {
		if !q.report(20, 5, -5) {
			t.Fatalf("burst %d is not due", i)
		}
		if got := q.send(room, q.gauge.Queue/2); got != want {
			t.Errorf("burst %d is %v, want %v", i, got, want)
		}
	}
}

func TestTrafficThatDoesNotGiveWayIsSentFewBursts(t *testing.T) {
	q, bursts := newDeepQueue(), 0
	for end := q.now.Add(5 * time.Minute); q.now < end; {
		if q.report(-5) {
			q.send(20_000, q.gauge.Queue)
			bursts++
		}
	}
	if bursts < 2 || bursts > 10 {
		t.Errorf("it was sent %d in five minutes", bursts)
	}
}
