package ingest

import (
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

type stopwatch time.Duration

func (s *stopwatch) Quickest() time.Duration { return time.Duration(*s) }

// The relay stalled in both parts of the handshake, and this encoder repeats no packet that would show its true round trip.
func TestAHandshakeThatWasHeldUpIsOutlivedThoughNothingIsRepeated(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	checks := stopwatch(second)
	b.Terms.RoundTrip, b.Terms.Stopwatch = second, &checks
	b.Session = New(start, b.Config)
	b.Attach(b.camera)
	if fresh, _ := b.watch(5*second, false); fresh > 0 {
		t.Errorf("%d frames are fresh, though it may be far", fresh)
	}
	checks = stopwatch(2 * b.delay)
	b.watch(2*second, false)
	if fresh, _ := b.watch(2*second, false); fresh != 50 {
		t.Errorf("%d frames of 50 are fresh once it has answered a check", fresh)
	}
}

// ffmpeg's -re makes up a late answer at a twentieth.
func TestAnEncoderThatIsStillCatchingUpIsSaidToBeBehind(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	b.lose = func(int) bool { return b.now.Sub(start)%second == 200*ms } // its reports
	for b.encoding = second; b.encoding > 10*ms; b.encoding -= frameTime / 20 {
		b.run(frameTime)
		if cause, _ := b.camera.Delay(b.now).Explain(); b.now.Sub(start) > 3*second && !strings.Contains(cause, "behind") {
			t.Fatalf("after %v, its viewers are told %q", b.now.Sub(start), cause)
		}
	}
	if b.run(3 * second); b.camera.Delay(b.now).Late() {
		t.Error("it has caught up, and is still said to be late")
	}
}
