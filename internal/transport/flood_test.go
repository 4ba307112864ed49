package transport

import (
	"testing"
	"time"
)

func TestTheSieveIsAsFineAsTheFloodNeeds(t *testing.T) {
	var f flood
	now, junk := Now(), 0.0
	// endure returns how much junk the loop had to read.
	endure := func(perSecond float64, length time.Duration) (read float64) {
		for range length / time.Millisecond {
			passed := perSecond / 1000
			if f.on {
				passed *= f.sample
			}
			now, junk, read = now.Add(time.Millisecond), junk+passed, read+passed
			f.review(now, uint64(junk))
		}
		return read
	}
	if read := endure(10_000, time.Second); read != 10_000 {
		t.Errorf("a trickle was sifted: %v were read", read)
	}
	if read := endure(1e6, 50*time.Millisecond); read > 15_000 {
		t.Errorf("%v were read in a flood's first 50 ms", read)
	}
	if read := endure(1e6, time.Second); read < 10_000 || read > 30_000 {
		t.Errorf("%v were read in a second of flood: newcomers need a sample, and the loop its time", read)
	}
	if endure(0, time.Second); f.on {
		t.Error("the sieve outlasted the flood")
	}
}
