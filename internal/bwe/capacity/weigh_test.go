package capacity

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
)

// link shows Bounds made-up packets, one to a report.
type link struct {
	Bounds
	flow
	gauge path.Gauge
	id    path.TrainID
}

func newLink(noise time.Duration) *link {
	return &link{flow: flow{now: units.Instant(time.Hour)}, gauge: path.Gauge{Noise: noise}}
}

func (l *link) take(s *path.Sample) { l.Observe(l.now, []path.Sample{*s}, &l.gauge) }

// probe sends a cluster, which gains delay with that slope once a bucket has let it by for so long.
func (l *link) probe(rate units.Bitrate, length time.Duration, slope float64, bucket time.Duration) Estimate {
	l.id++
	queue := func(d time.Duration) time.Duration { return time.Duration(slope * float64(max(0, d-bucket))) }
	l.send(rate, length, path.Sample{Sent: path.Sent{Train: l.id}}, queue, l.take)
	return l.Estimate(l.now)
}

func (l *link) rest(d time.Duration) { l.now = l.now.Add(d) }

func near(got, want units.Bitrate) bool { return got > want.Times(0.93) && got < want.Times(1.07) }

func TestVideoThatMeetsNoQueueDisprovesALimit(t *testing.T) {
	l := newLink(ms)
	l.Resume(l.now, Estimate{High: 200 * units.Kbps, Searched: Unbounded})
	l.send(units.Mbps, 1400*ms, path.Sample{}, noQueue, l.take)
	if e := l.Estimate(l.now); e.High != Unbounded || !near(e.Low, 950*units.Kbps) {
		t.Errorf("%+v, want 95%% of the video's rate proved", e)
	}
}

func TestClustersInARowProveMoreThanOne(t *testing.T) {
	l := newLink(12 * ms)
	one := l.probe(2*units.Mbps, 300*ms, 0, 0)
	l.rest(100 * ms)
	if two := l.probe(2*units.Mbps, 300*ms, 0, 0); two.Low <= one.Low.Times(1.01) {
		t.Errorf("one proves %v, and two %v", one.Low, two.Low)
	}
}

func TestASlowClusterIsReadByWhatAFastOneShowedOfTheWholeLink(t *testing.T) {
	// Of 8 Mbps, others leave 2.
	l := newLink(ms / 2)
	l.probe(16*units.Mbps, 30*ms, 14.0/8, 0)
	l.rest(2 * time.Second)
	if e := l.probe(3*units.Mbps, 300*ms, 1.0/8, 0); e.High > 2400*units.Kbps || e.High < 2*units.Mbps {
		t.Errorf("the upper bound is %v, though the cluster alone would say 2.7 Mbps", e.High)
	}
}

func TestARoughReadingAddsLittleToAGoodOne(t *testing.T) {
	var b Bounds
	b.limit(1, 2*units.Mbps, 0.01)
	b.before = b.known
	if b.limit(2, 1700*units.Kbps, 0.12); !near(b.known.Likely, 2*units.Mbps) {
		t.Errorf("the likely rate is %v, want about 2 Mbps", b.known.Likely)
	}
}

func TestABucketIsCountedAcrossTheClustersThatEmptyIt(t *testing.T) {
	// A shaper of 4 Mbps lets 40 kB through ahead of its rate. The first cluster takes half of them.
	l := newLink(ms / 2)
	l.probe(8*units.Mbps, 40*ms, 0, 0)
	if e := l.probe(8*units.Mbps, 80*ms, 1, 40*ms); e.Bucket < 32_000 || e.Bucket > 48_000 {
		t.Errorf("a bucket of %d bytes, want about 40,000", e.Bucket)
	}
}

func TestABucketThatIsNotSeenAgainIsGivenUpSlowly(t *testing.T) {
	l := newLink(ms / 2)
	was := l.probe(8*units.Mbps, 120*ms, 1, 80*ms).Bucket
	l.rest(2 * time.Second)
	if got := l.probe(8*units.Mbps, 40*ms, 1, 0).Bucket; got > was*9/10 || got < was/2 {
		t.Errorf("the bucket went from %d bytes to %d", was, got)
	}
}

func TestUnderCoDelTCPIsKnownByAQueueThatKeepsRising(t *testing.T) {
	for noise, want := range map[time.Duration]bool{ms: true, 5 * ms: false} {
		f, o, g := flow{now: units.Instant(time.Hour)}, elastic{}, path.NewGauge()
		teeth := func(d time.Duration) time.Duration { return min(d%time.Second/50, (time.Second-d%time.Second)/3) }
		f.send(units.Mbps, 8*time.Second, path.Sample{}, teeth, func(s *path.Sample) {
			g.Take(f.now, f.now, []path.Sample{*s})
		})
		// No queue stands now, and under jitter the rises alone may have been chance.
		g.Noise = noise
		if f.send(units.Mbps, 2*step, path.Sample{}, noQueue, func(s *path.Sample) { o.add(s, units.Mbps, 5*units.Mbps, &g) }); o.found != want {
			t.Errorf("noise of %v: found = %v", noise, o.found)
		}
	}
}

func TestABucketThatHasHadTimeToFillAndDoesNotShowIsGivenUp(t *testing.T) {
	const served, bucket = units.Mbps, 8000
	for idle, want := range map[time.Duration]units.Bytes{50 * ms: bucket, 200 * ms: bucket / 2} {
		b := Bounds{before: Estimate{Limiter: Queue, Bucket: bucket}, video: served / 2, cluster: cluster{idle: idle}}
		if got := b.bucket(served, 0); got != want {
			t.Errorf("after a pause of %v it is taken to hold %v, want %v", idle, got, want)
		}
	}
}

func TestAQueueThatOneSearchSawThroughJitterLapses(t *testing.T) {
	for _, tc := range []struct {
		rule     string
		noise    time.Duration
		searches int
		want     Limiter
	}{
		{"it may have been a lump", 3 * ms, 1, Unknown},
		{"not if another search saw it too", 3 * ms, 2, Queue},
		{"nor on a smooth link", ms, 1, Queue},
	} {
		l := newLink(tc.noise)
		for range tc.searches {
			l.rest(2 * time.Second)
			if e := l.probe(9*units.Mbps, 300*ms, 0.12, 0); e.Limiter != Queue {
				t.Fatalf("%s: %+v, want a queue", tc.rule, e)
			}
		}
		l.send(3500*units.Kbps, 8*time.Second, path.Sample{}, noQueue, l.take)
		if e := l.Estimate(l.now); e.Limiter != tc.want || (e.Searched < 4*units.Mbps) != (tc.want == Unknown) {
			t.Errorf("%s: %+v", tc.rule, e)
		}
	}
}

func TestALinkThatEndsWithinAnEdgesBandIsStillAsked(t *testing.T) {
	const k = units.Kbps
	for likely, want := range map[units.Bitrate]bool{1485 * k: true, 1450 * k: false} {
		e := Estimate{Low: 1405 * k, Likely: likely, High: 1495 * k, Limited: true, Limiter: Queue}
		if e.Straddles(Edge{From: 1470 * k, To: 1500 * k}) != want {
			t.Errorf("likely %v: Straddles = %v", likely, !want)
		}
	}
}
