package feed_test

import (
	"testing"
	"time"
)

func TestWhatAStallLeftUnwrittenIsRepairedUnasked(t *testing.T) {
	f := newFleet(6)
	for range 3 {
		f.play()
	}
	feed, counts := f.feeds[0], &f.counts
	resent := func(from, until time.Duration) bool {
		before := counts.Repair
		feed.Resend(f.now.Add(from), f.now.Add(until))
		f.now = f.now.Add(20 * time.Millisecond)
		feed.Advance(f.now)
		return counts.Repair > before
	}
	if resent(-time.Hour, -time.Second) {
		t.Error("packets from outside the span were sent again")
	}
	if !resent(-time.Second, 0) {
		t.Error("nothing was sent again")
	}
}
