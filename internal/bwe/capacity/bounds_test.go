package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

const ms = time.Millisecond

// flow makes up the samples of an even stream of packets.
type flow struct{ now units.Instant }

// send passes on the packets of so long at one rate. Each is like the model, and meets the queue for its time since the first.
func (f *flow) send(rate units.Bitrate, length time.Duration, model path.Sample, queue func(time.Duration) time.Duration, take func(*path.Sample)) {
	const size = 1000
	for from := f.now; f.now.Sub(from) < length; f.now = f.now.Add(rate.TimeFor(size)) {
		s := model
		s.At, s.Size, s.Queue = f.now, size, queue(f.now.Sub(from))
		s.Arrived = time.Duration(f.now) + s.Queue
		take(&s)
	}
}

func noQueue(time.Duration) time.Duration { return 0 }

func TestPaddingIsNoPartOfTheUsualRate(t *testing.T) {
	for name, padding := range map[string]path.Sample{"a probe": {Sent: path.Sent{Train: 1}}, "a crowd's ramp": {Sent: path.Sent{Doubtful: true}}} {
		f, u := flow{now: 1}, usual{}
		f.send(units.Mbps, 5*time.Second, path.Sample{}, noQueue, u.add)
		f.send(4*units.Mbps, time.Second, padding, noQueue, u.add)
		if got := u.rate(); got < 970*units.Kbps || got > 1030*units.Kbps {
			t.Errorf("after %s the usual rate is %v, want 1 Mbps", name, got)
		}
	}
}

func TestWhichQueueIsTakenForTCP(t *testing.T) {
	const video = units.Mbps
	draining := func(d time.Duration) time.Duration { return 120*ms - d/70 }
	rising := func(d time.Duration) time.Duration { return 120*ms + d/70 }
	for _, tc := range []struct {
		rule   string
		queue  func(time.Duration) time.Duration
		widest units.Bitrate
		want   bool
	}{
		{"what our probe left is ours, however slowly it drains", draining, 5 * video, false},
		{"a rise after it is not", rising, 5 * video, true},
		{"unless the video all but fills the link", rising, video.Times(1.2), false},
	} {
		f, o, g := flow{now: 1}, elastic{}, path.Gauge{Noise: ms}
		take := func(s *path.Sample) { o.add(s, video, tc.widest, &g) }
		f.send(video, time.Second, path.Sample{}, noQueue, take)
		f.send(4*video, 240*ms, path.Sample{Sent: path.Sent{Train: 1}}, func(d time.Duration) time.Duration { return d / 2 }, take)
		if f.send(video, 5*time.Second, path.Sample{}, tc.queue, take); o.found != tc.want {
			t.Errorf("%s: found = %v", tc.rule, o.found)
		}
	}
}

func TestALostReportIsNoTokenBucket(t *testing.T) {
	const link = 4 * units.Mbps
	f, b, g := flow{now: units.Instant(time.Hour)}, Bounds{}, path.Gauge{Noise: ms / 2}
	skipped := units.Bytes(30_000)
	f.send(2*link, 40*ms, path.Sample{Sent: path.Sent{Train: 1}}, func(d time.Duration) time.Duration { return d }, func(s *path.Sample) {
		s.Skipped, skipped = skipped, 0
		b.Observe(f.now, []path.Sample{*s}, &g)
	})
	if e := b.Estimate(f.now); e.Limiter != Queue || e.Bucket != 0 {
		t.Errorf("%+v, want a queue with no bucket", e)
	}
}
