package dating

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestPicturesThatAreDatedByTheirArrivalAreOlderForAStall(t *testing.T) {
	const ms, from, stall = time.Millisecond, 3 * time.Second, 600 * time.Millisecond
	for _, tc := range []struct {
		rule           string
		work           time.Duration // for each picture
		ours, isAPause bool
	}{
		{"the decoder stalls", 2 * ms, true, false},
		{"it then barely gains", 30 * ms, true, false},
		{"the link stalls", 2 * ms, false, false},
		{"the camera pauses", 2 * ms, false, true},
	} {
		for _, multipart := range []bool{false, true} {
			d, zero := Dater{source: &decode.Decoder{Link: new(tap.Tap), Counter: decode.Counter{ByArrival: true}}, interval: frameTime}, time.Unix(1e9, 0)
			d.source.Untimed.Store(true)
			d.source.Multipart.Store(multipart)
			var out, idle time.Duration
			for taken := time.Duration(0); taken < 12*time.Second; taken += frameTime {
				begun := max(taken, out)
				stalled := begun >= from && begun < from+stall
				if stalled && tc.isAPause {
					continue
				} else if stalled {
					begun = from + stall
				}
				if begun > out && !(stalled && tc.ours) {
					idle = begun
				}
				out = begun + tc.work
				p := decode.Picture{Arrived: zero.Add(out), SinceIdle: out - idle}
				d.source.Counter.Restamp(&p)
				dated := d.Date(&p)
				mayFollowAPause := stalled && multipart && !tc.ours
				if short := p.Captured.Sub(zero) - taken; dated && short > tc.work && !mayFollowAPause {
					t.Fatalf("%s: the picture of %v is given as %v too young", tc.rule, taken, short)
				} else if begun == taken && taken > from+stall+frameTime && (!dated || short < -3*frameTime) {
					t.Fatalf("%s: the picture of %v met no queue, and is given as %v too old", tc.rule, taken, -short)
				}
			}
		}
	}
}
