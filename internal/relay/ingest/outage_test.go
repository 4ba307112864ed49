package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// chromium returns one that has published a layer for 12 s.
func chromium(t *testing.T) *browser {
	b := publish(t, &media.Camera{}, 1000)
	b.chromium, b.encoding = true, 10*ms
	b.run(12 * second)
	return b
}

// outage holds the uplink up for so long. The congestion window stops the encoder from 400 ms until 60 ms before the end.
func (b *browser) outage(d time.Duration) []received {
	e, size := b.encodings[0], b.encodings[0].size
	b.outUntil = b.now.Add(d)
	b.run(400 * ms)
	e.size = 0
	b.run(d - 460*ms)
	e.size, e.keyframe = size, true
	return b.run(60 * ms)[media.Base]
}

// checkDates fails unless every frame is dated no later than its capture, and no more than so much earlier.
func (b *browser) checkDates(frames []received, most time.Duration) {
	b.t.Helper()
	for _, f := range frames {
		if early := f.captured.Sub(f.Captured); early < 0 || early > most {
			b.t.Fatalf("at %v a frame is dated %v early; the round trip is taken for %v", f.captured.Sub(start), early, b.foreign.trip.most())
		}
	}
}

func TestTheFirstFreshFrameAfterAnOutageIsDatedAsFresh(t *testing.T) {
	for _, lasts := range []time.Duration{700 * ms, 1100 * ms, 2500 * ms, 6 * second, 12 * second} {
		for phase := time.Duration(0); phase < second; phase += 120 * ms {
			b := chromium(t)
			b.run(phase)
			for range 3 {
				b.outage(lasts)
				resumed := b.now.Add(-60 * ms)
				frames := b.run(3 * second)[media.Base]
				for len(frames) > 0 && frames[0].captured < resumed {
					frames = frames[1:]
				}
				if len(frames) < 74 || !frames[0].Keyframe {
					t.Fatalf("%d frames in the 3 s after an outage of %v", len(frames), lasts)
				}
				b.checkDates(frames, 60*ms)
			}
		}
	}
}

func TestAReportThatWasHeldUpIsNoSettingOfABrowsersClock(t *testing.T) {
	b := chromium(t)
	b.run(190 * ms) // until just before its report
	b.outUntil = b.now.Add(300 * ms)
	b.run(100 * ms)
	b.delay = 200 * ms
	b.run(3 * second)
	b.delay = 30 * ms
	b.run(4 * second)
	b.checkDates(b.run(second)[media.Base], 60*ms)
}

func TestASlowStartOfTheEncoderIsForgottenOnALinkThatOftenQueues(t *testing.T) {
	b := publish(t, &media.Camera{}, 1000)
	b.chromium, b.encoding = true, 100*ms
	b.run(3 * second)
	for b.encoding > 10*ms {
		b.encoding -= 10 * ms
		b.run(100 * ms)
	}
	for range 8 {
		b.delay = 90 * ms
		b.run(2 * second)
		b.delay = 30 * ms
		b.run(3 * second)
	}
	b.checkDates(b.run(second)[media.Base], 60*ms)
}

func TestABrowserIsAskedForAnEchoBeforeItForgetsThePacket(t *testing.T) {
	b := chromium(t)
	b.repeats = 0
	if b.run(10 * second); b.repeats < 9 || b.repeats > 10 {
		t.Errorf("%d echoes in 10 s, want one a second", b.repeats)
	}
}

// Timestamps that begin anew hide a delay that comes with them. Only echoes show it then.
func TestALongerWayIsCountedThoughItIsNoBacklog(t *testing.T) {
	for _, speed := range []float64{1, 0.9997, 1.0003} {
		b := publish(t, &media.Camera{}, 1000)
		b.chromium, b.encoding, b.speed = true, 10*ms, speed
		b.run(100 * second)
		b.later(0, func() { b.delay, b.encodings[0].origin = 120*ms, b.encodings[0].origin.Add(-time.Hour) })
		b.run(12 * second)
		frames := b.run(70 * second)[media.Base]
		if len(frames) < 1700 {
			t.Fatalf("speed %v: %d frames", speed, len(frames))
		}
		b.checkDates(frames, 200*ms)
	}
}

func TestWhatOverflowedAnOutagesQueueIsNotAskedForAgain(t *testing.T) {
	b := chromium(t)
	b.delay = 2 * second
	b.run(300 * ms)
	b.lose = func(int) bool { return true } // the queue overflows
	b.run(2100 * ms)
	b.delay, b.lose, b.repeats = 30*ms, nil, 0
	b.run(100 * ms)
	if frames := b.run(second)[media.Base]; b.repeats > 3 || len(frames) < 15 {
		t.Errorf("%d packets were repeated, and %d frames came in the next second", b.repeats, len(frames))
	}
}

func TestABrowserThatStaysLateIsNoLongerStalled(t *testing.T) {
	b := chromium(t)
	b.delay = 600 * ms
	if b.run(longestStall + second); b.stalled(b.now, &b.streams[0]) {
		t.Error("a delayed picture would lose every packet that is overtaken")
	}
}
