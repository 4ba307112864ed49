package ingest

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// watch returns how many frames of the base layer passed for fresh as they came, and how many of those were not.
func (b *browser) watch(d time.Duration, repeats bool) (fresh, stale int) {
	for end := b.now.Add(d); b.now < end; {
		if !repeats {
			clear(b.encodings[0].history)
		}
		for _, f := range b.run(ms)[media.Base] {
			if b.now.Sub(f.Captured) < media.Deadline {
				if fresh++; b.now.Sub(f.captured) > media.Deadline {
					stale++
				}
			}
		}
	}
	return fresh, stale
}

func TestAHealthyStrangerDoesNotGoDark(t *testing.T) {
	for _, speed := range []float64{0.999, 0.9998, 1.002} {
		b := publish(t, new(media.Camera), 500)
		b.speed = speed
		b.run(8 * time.Minute)
		for _, f := range b.run(second)[media.Base] {
			if early := f.captured.Sub(f.Captured); early < 0 || early > 80*ms {
				t.Fatalf("at a speed of %v, a frame is dated %v early", speed, early)
			}
		}
		if fresh, _ := b.watch(2*second, true); fresh != 50 {
			t.Errorf("at a speed of %v, %d frames of 50 are fresh", speed, fresh)
		}
	}
}

func TestAStrangerWhoseFramesComeUnevenlyIsSoonShown(t *testing.T) {
	for _, tc := range []struct{ every, jitter, within time.Duration }{{frameTime, 150 * ms, second}, {4 * second, ms, 5 * second}} {
		for seed := range uint64(20) {
			b, random := publish(t, new(media.Camera), 500), rand.New(rand.NewPCG(seed, 9))
			e, leaves := b.encodings[0], time.Duration(0)
			e.size = 0 // the test does the encoding
			for at := time.Duration(0); at < tc.within; at += tc.every {
				leaves = max(leaves, at+b.encoding+time.Duration(random.Int64N(int64(tc.jitter))))
				b.later(leaves, func() { e.keyframe = true; b.encode(e, start.Add(at)) })
			}
			if fresh, _ := b.watch(tc.within, true); fresh == 0 {
				t.Errorf("seed %d: with a frame every %v and %v of jitter, none was shown in %v", seed, tc.every, tc.jitter, tc.within)
			}
		}
	}
}

func TestAStrangersQueueIsCountedOnceAndOnlyWhileItLasts(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	b.run(5 * second)
	for _, tc := range []struct {
		queue time.Duration
		want  int
	}{{200 * ms, 50}, {3 * second, 0}, {0, 50}} {
		b.lose = func(int) bool { // it delays only what the sender sends
			b.delay = 30*ms + tc.queue
			return false
		}
		var fresh, stale int
		for n := range 30_000 {
			b.delay = 30 * ms
			f, s := b.watch(ms, true)
			if stale += s; n >= 28_000 {
				fresh += f
			}
		}
		if fresh != tc.want || stale > 0 {
			t.Errorf("behind a queue of %v, %d of the last 50 frames are fresh, and %d late ones passed", tc.queue, fresh, stale)
		}
	}
}

// Its own frames have never come any sooner.
func TestALayerThatStartsBehindAQueueIsAsLateAsTheOthers(t *testing.T) {
	b := publish(t, new(media.Camera), 500, 0)
	b.run(5 * second)
	queue := second
	b.lose = func(int) bool { // it delays only what the sender sends
		b.delay = 30*ms + queue
		return false
	}
	fresh := 0
	for n := range 30_000 {
		if b.delay = 30 * ms; n == 3000 {
			b.encodings[1].size = 1000
		} else if n == 20_000 {
			queue = 0
		}
		for _, f := range b.run(ms)[1] {
			if given := b.now.Sub(f.Captured); given < media.Deadline {
				if fresh++; b.now.Sub(f.captured) > media.Deadline {
					t.Fatalf("a frame %v old is dated %v", b.now.Sub(f.captured), given)
				}
			}
		}
	}
	if fresh < 200 {
		t.Errorf("%d frames were fresh in the 10 s after the queue", fresh)
	}
}

func TestAFarStrangerIsDatedByItsHandshakeUntilItRepeatsAPacket(t *testing.T) {
	for _, repeats := range []bool{true, false} {
		b := publish(t, new(media.Camera), 500)
		b.delay, b.Terms.RoundTrip = 600*ms, 1200*ms
		b.Session = New(start, b.Config)
		b.Attach(b.camera)
		if _, stale := b.watch(10*second, repeats); stale > 0 {
			t.Errorf("repeats %v: %d late frames passed for fresh", repeats, stale)
		}
	}
}

func TestAHandshakeThatWasHeldUpIsOutlived(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	b.Terms.RoundTrip = second
	b.Session = New(start, b.Config)
	b.Attach(b.camera)
	b.run(3 * second)
	if fresh, _ := b.watch(2*second, true); fresh != 50 {
		t.Errorf("%d frames of 50 are fresh", fresh)
	}
}

func TestWhatAStrangersReportsOwnUpToIsCounted(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	b.encoding = 900 * ms
	b.run(2230 * ms) // its second report after a frame
	if _, stale := b.watch(10*second, true); stale > 0 {
		t.Errorf("%d late frames passed for fresh", stale)
	}
}

// GStreamer's do, when it does not know its stream's clock rate.
func TestReportsThatRunAheadCostNoPicture(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	b.lose = func(int) bool { return b.now.Sub(start)%second == 200*ms } // its true reports
	b.run(500 * ms)
	for range 12 {
		for range 2 {
			e := b.encodings[0]
			b.transmit(wire.SenderReport{SSRC: e.ssrc, Timestamp: b.stamp(e, b.now.Add(b.now.Sub(start)))}.Append(nil))
			b.run(10 * ms)
		}
		if fresh, _ := b.watch(980*ms, true); fresh < 24 {
			t.Fatalf("%v after the start, %d frames in a second are fresh", b.now.Sub(start), fresh)
		}
	}
}

func TestAStrangersClockThatWasLostIsSetAgain(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	b.run(2 * second)
	b.streams[0].stranger.timebase.last += 3600 * 90_000
	b.run(second)
	if fresh, _ := b.watch(2*second, true); fresh != 50 {
		t.Errorf("%d frames of 50 are fresh", fresh)
	}
}

// While no camera sends, a viewer's bound on the old clock runs on by its own quartz.
func TestAStrangerThatComesBackLaterIsNotDatedByTheOldClock(t *testing.T) {
	for _, away := range []time.Duration{3 * second, 20 * time.Minute} {
		var camera media.Camera
		first := publish(t, &camera, 4000)
		first.run(2 * second)
		viewer, slow := camera.Clock, func(now units.Instant) units.Instant { return now.Add(-now.Sub(first.now) / 10_000) }
		next := publish(t, &camera, 5000)
		next.now, next.read = first.now.Add(away), first.read
		for _, f := range next.run(2 * second)[media.Base] {
			arrived := f.captured.Add(next.encoding + next.delay)
			// A timestamp from the future makes it ask afresh.
			if given := viewer.Latest(slow(arrived)).Sub(f.Timestamp); given > -30*ms && given < arrived.Sub(f.Captured) {
				t.Fatalf("after %v, a viewer takes a frame that is %v old for %v", away, arrived.Sub(f.Captured), given)
			}
		}
	}
}
