package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
)

// A browser stops its top layer for as long as its uplink is thin, and an encoder
// may send nothing all night on a session that it keeps.
func TestAStreamMayPauseForHours(t *testing.T) {
	for _, pause := range []time.Duration{6 * time.Hour, 7 * time.Hour} {
		b := publish(t, &media.Camera{}, 100, 400, 900)
		if got := b.ranks(2 * second); got != "012" {
			t.Fatalf("at first the layers carry %q", got)
		}
		b.encodings[2].size = 0
		for end := b.now.Add(pause); b.now < end; { // the lower two go on, in snatches to save time
			b.run(second)
			b.now = b.now.Add(10 * time.Minute)
		}
		if got := b.ranks(3 * second); got != "01-" {
			t.Fatalf("with the top one paused for %v, the layers carry %q", pause, got)
		}
		b.encodings[2].size, b.encodings[2].keyframe = 900, true
		if got := b.ranks(time.Minute); got != "012" {
			t.Errorf("a minute after the top layer came back from %v, the layers carry %q", pause, got)
		}
	}
}
