package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/wire"
)

// ffmpeg works out both of a report's times from the time of day.
func TestATimeOfDayThatIsSetNeitherAddsToAnEncodersAgeNorTakesFromIt(t *testing.T) {
	for _, encoding := range []time.Duration{10 * ms, 900 * ms} {
		for _, set := range []time.Duration{500 * ms, 3 * second, time.Hour, -700 * ms, -time.Hour} {
			b := publish(t, new(media.Camera), 500)
			b.encoding, b.lose = encoding, func(int) bool { return b.now.Sub(start)%second == 200*ms } // its own reports
			for at := 1300 * ms; at < time.Minute; at += 5 * second {
				b.later(at, func() {
					e, day := b.encodings[0], b.now.Add(min(at/(15*second), 2)*set)
					b.transmit(wire.SenderReport{SSRC: e.ssrc, Timestamp: b.stamp(e, day), NTP: uint64((day.Sub(0) + 9*time.Hour).Seconds() * (1 << 32))}.Append(nil))
				})
			}
			b.run(10 * second)
			if fresh, stale := b.watch(40*second, true); stale > 0 || encoding < media.Deadline && fresh < 990 {
				t.Errorf("it takes %v to encode, and is twice set by %v: %d frames of 1000 are fresh, and %d late ones pass for that", encoding, set, fresh, stale)
			}
		}
	}
}
