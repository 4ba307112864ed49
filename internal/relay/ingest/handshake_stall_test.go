package ingest

import (
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// The relay stalled in both parts of the handshake, and this encoder repeats no packet that would show its true round trip.
func TestAHandshakeThatWasHeldUpIsOutlivedThoughNothingIsRepeated(t *testing.T) {
	if testkit.KnownBug(t, `: 0 frames of 50`) {
		return
	}
	b := publish(t, new(media.Camera), 500)
	b.Terms.RoundTrip = second
	b.Session = New(start, b.Config)
	b.Attach(b.camera)
	b.watch(60*second, false)
	if fresh, _ := b.watch(2*second, false); fresh != 50 {
		t.Errorf("%d frames of 50 are fresh a minute later", fresh)
	}
}
