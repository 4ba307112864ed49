package ingest

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// docs/guides/cameras.md: "The estimate sees through a queue or a backlog". Each of these
// senders is first seen on time, so its timestamps show all that it then falls behind.
func TestAStrangerIsLateForAsLongAsItIsBehind(t *testing.T) {
	step := func(size time.Duration) func(time.Duration) time.Duration {
		return func(time.Duration) time.Duration { return size }
	}
	for _, tc := range []struct {
		rule    string
		repeats bool                              // a packet when asked
		queue   func(time.Duration) time.Duration // on its uplink, by the time since it formed
	}{
		{"a queue of 1.2 s before a browser", true, step(1200 * ms)},
		{"a queue of 600 ms before an encoder that repeats nothing", false, step(600 * ms)},
		{"a queue that grows by 1%", false, func(since time.Duration) time.Duration { return since / 100 }},
		{"a queue of 4 s is no leap of its timestamps", true, step(4 * second)},
	} {
		t.Run(tc.rule, func(t *testing.T) {
			b := publish(t, new(media.Camera), 500)
			b.run(5 * second)
			formed := b.now
			var passed int
			var first units.Instant
			var oldest, given time.Duration
			b.lose = func(int) bool { // it delays only what the sender sends
				b.delay = 30*ms + tc.queue(b.now.Sub(formed))
				return false
			}
			for end := b.now.Add(3 * time.Minute); b.now < end; {
				if b.delay = 30 * ms; !tc.repeats {
					clear(b.encodings[0].history)
				}
				for _, f := range b.run(ms)[media.Base] {
					if age := b.now.Sub(f.captured); age > media.Deadline && b.now.Sub(f.Captured) < media.Deadline {
						if passed++; passed == 1 {
							first = b.now
						}
						if age > oldest {
							oldest, given = age, b.now.Sub(f.Captured)
						}
					}
				}
			}
			if passed > 0 {
				t.Errorf("%d late frames passed for fresh, from %v after the queue formed; the oldest was %v old, and dated %v",
					passed, first.Sub(formed), oldest, given.Round(ms))
			}
		})
	}
}

// An echo that takes longer than the wait between two of them is never matched.
func TestAFarStrangersRoundTripIsCounted(t *testing.T) {
	b := publish(t, new(media.Camera), 500)
	b.delay = 600 * ms
	b.run(10 * second)
	for _, f := range b.run(5 * second)[media.Base] {
		if age, given := b.delay+b.encoding, b.delay+b.encoding-f.Captured.Sub(f.captured); given < media.Deadline {
			t.Fatalf("a frame that arrived %v old is dated %v old", age, given.Round(ms))
		}
	}
}
