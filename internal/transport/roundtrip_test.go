package transport

import (
	"testing"
	"time"
)

// A plain WHIP publisher that repeats no packet is dated by it.
func TestTheHandshakeBoundsTheRoundTrip(t *testing.T) {
	const way = 60 * time.Millisecond
	far := newNAT(t, func(outward bool, _ []byte) bool {
		if outward {
			time.Sleep(way)
		}
		return true
	})
	began := time.Now()
	s := connect(t, startRelay(t), far.config())
	if got := s.atRelay.RoundTrip; got < way*9/10 || got > time.Since(began) {
		t.Errorf("the round trip is given as %v, over a way of %v", got, way)
	}
}
