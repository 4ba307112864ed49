package ingest

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A plain WHIP encoder is on time, then falls behind and stays there. Its timestamps run on, so the relay has
// all that it needs to see the delay: docs/guides/cameras.md excepts only "a delay that never changes".
func TestAStrangerThatFallsBehindStaysLate(t *testing.T) {
	for _, behind := range []time.Duration{second, 5 * second} {
		b := publish(t, new(media.Camera), 500)
		e, from := b.encodings[0], start.Add(5*second)
		b.run(5 * second)
		e.size = 0 // from here on, the test does the encoding
		for captured := from; captured < from.Add(60*second); captured = captured.Add(frameTime) {
			b.later(behind+captured.Sub(from)+b.encoding, func() { b.encode(e, captured) })
		}
		for _, f := range b.run(60 * second)[media.Base] {
			if hidden := f.Captured.Sub(f.captured); hidden > media.Deadline {
				t.Errorf("%v behind: the frame captured %v after it fell behind is dated %v too young", behind, f.captured.Sub(from), hidden)
				break
			}
		}
	}
}

// The way grows longer for good, so no report shows any more how long frames take to leave.
func TestALongerRouteAddsToAStrangersAgeOnlyOnce(t *testing.T) {
	for _, speed := range []float64{0.9998, 1.0002} {
		b := publish(t, new(media.Camera), 500)
		b.speed = speed
		b.run(90 * second)
		b.delay += 100 * ms
		b.run(30 * second)
		atFirst := b.camera.ArrivalAge
		b.run(8 * time.Minute)
		if age := b.camera.ArrivalAge; (age - atFirst).Abs() > 10*ms {
			t.Errorf("at a speed of %v, frames were %v old and are now %v", speed, atFirst, age)
		}
	}
}

// A stock encoder cannot be told that it is dark, so only somebody who knows why can bring it back.
func TestPeopleAreToldWhyAStrangerIsLate(t *testing.T) {
	for _, tc := range []struct {
		cause       string
		fault, mend func(*browser)
	}{
		{"timestamps are 1s behind", // its clock stood still
			func(b *browser) {
				b.encodings[0].origin -= 90_000
				b.encodings[0].size = 0
				b.run(second)
				b.encodings[0].size = 500
			},
			func(b *browser) { b.encodings[0].origin += 90_000 }},
		{"has a round trip", func(b *browser) { b.delay = 300 * ms }, func(b *browser) { b.delay = 30 * ms }},
	} {
		b := publish(t, new(media.Camera), 500)
		b.run(5 * second)
		tc.fault(b)
		b.run(20 * second)
		delay := b.camera.Delay(b.now)
		if cause, _ := delay.Explain(); !delay.Late() || !strings.Contains(cause, tc.cause) {
			t.Errorf("the camera says %+v, and not that it %s", delay, tc.cause)
		}
		tc.mend(b)
		if b.run(4 * second); b.camera.Delay(b.now).Late() {
			t.Errorf("it no longer %s, and the camera says %+v", tc.cause, b.camera.Delay(b.now))
		}
	}
}
