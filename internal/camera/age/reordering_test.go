package age

import (
	"testing"
	"time"
)

func TestASmallStepBackIsNotTakenForBFrames(t *testing.T) {
	const step = 40 * time.Millisecond
	var r Reordering
	for n := range time.Duration(100) {
		dts := n*step - n/50*600*time.Millisecond
		if got := r.Observe(dts, dts+step); got > 1 {
			t.Fatalf("at picture %d, %d are held", n, got)
		}
	}
}
