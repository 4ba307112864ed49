package encode

import (
	"testing"
	"time"
)

// waitsOf gives a rush 600 pictures that come in segments, and counts those that may wait for an encoder. Each that does costs so long.
func waitsOf(perSegment int, cost time.Duration, delayed bool) (waits int, lastAge time.Duration) {
	const interval, fetching, decoding = time.Second / 30, 150 * time.Millisecond, time.Millisecond
	r := rush{interval: interval}
	var now time.Duration
	for n := range 600 {
		segmentEnd := time.Duration(n/perSegment+1) * time.Duration(perSegment) * interval
		now = max(now, segmentEnd+fetching) + decoding
		lastAge = now - time.Duration(n)*interval
		waited := time.Duration(0)
		if r.has(lastAge, delayed) {
			waits, waited = waits+1, cost
		}
		now, r.waited = now+waited, waited
	}
	return waits, lastAge
}

func TestEveryPictureOfASegmentWaitsForAnEncoderThatKeepsUp(t *testing.T) {
	for _, perSegment := range []int{15, 30, 60, 180} {
		for _, cost := range []time.Duration{2 * time.Millisecond, 8 * time.Millisecond, 20 * time.Millisecond} {
			if waits, _ := waitsOf(perSegment, cost, true); waits != 600 {
				t.Errorf("in segments of %d, at %v a picture, %d of 600 may wait", perSegment, cost, waits)
			}
		}
	}
}

func TestAnEncoderThatIsTooSlowForSegmentsLetsNoBacklogGrow(t *testing.T) {
	for _, cost := range []time.Duration{40 * time.Millisecond, 150 * time.Millisecond} {
		if _, age := waitsOf(30, cost, true); age > 5*time.Second {
			t.Errorf("at %v a picture, the last is %v old", cost, age)
		}
	}
}

func TestALivePictureWaitsForNoEncoderUnlessSomebodyWatchesDelayed(t *testing.T) {
	r := rush{interval: time.Second / 30}
	r.has(time.Second, false)
	if r.has(200*time.Millisecond, false) {
		t.Error("it waits")
	}
}
