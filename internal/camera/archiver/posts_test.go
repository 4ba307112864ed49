package archiver

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/camera/ingest"
)

func TestTelemetryIsLookedUpByTheTimeThatAFrameIsRecordedWith(t *testing.T) {
	const step, pause = 40 * ms, 3 * time.Second
	var c cutter
	for n := range 300 {
		stamp := time.Duration(n) * step
		at := stamp + time.Duration(min(n/100, 1))*pause
		c.add(unit{Unit: ingest.Unit{Codec: ingest.MJPEG, Key: true, NoDTS: true, Unqueued: true, Data: numbered(n), PTS: stamp, Arrived: dusk.Add(at + time.Second), Held: time.Second}, arrived: at, epoch: dusk})
		if d := c.open; len(c.doubted) == 0 && !d.zero.Add(d.pending[len(d.pending)-1].At).Equal(dusk.Add(at)) {
			t.Fatalf("frame %d was taken at %v, and is looked up at %v", n, at, d.zero.Add(d.pending[len(d.pending)-1].At).Sub(dusk))
		}
	}
}
