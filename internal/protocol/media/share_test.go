package media

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
)

func TestASharedCameraNeverChangesUnderItsReader(t *testing.T) {
	for _, tc := range []struct {
		source    string
		gap, late time.Duration
	}{{"usual", 3 * time.Millisecond, 0}, {"late", 3 * time.Millisecond, time.Second}, {"too fast", 10 * time.Microsecond, 0}} {
		var c Camera
		var copies []Camera
		track, now, random := &c.Tracks[0], units.Instant(time.Hour), rand.New(rand.NewPCG(1, 1))
		intact := func() {
			for _, shared := range copies {
				for read, i := &shared.Tracks[0], shared.Tracks[0].Head()-1; read.At(i) != nil; i-- {
					if got := Index(binary.BigEndian.Uint64(read.At(i).Payload)); got != i {
						t.Fatalf("%s: packet %d has become %d", tc.source, i, got)
					}
				}
			}
		}
		for i := range 30_000 {
			now = now.Add(tc.gap)
			track.Append(now, Packet{Captured: now.Add(-tc.late), Payload: binary.BigEndian.AppendUint64(nil, uint64(track.Head()))})
			if young := min(Index(Deadline/tc.gap), maxSlots-1); tc.late == 0 && i%10_000 > int(young) && track.At(track.Head()-young) == nil {
				t.Fatalf("%s: a packet that may still be sent is gone", tc.source)
			}
			if i/2500%2 == 1 && random.IntN(50) == 0 {
				copies = append(copies, c.Share(now))
			}
			if i < 5_000 && i%40 == 0 {
				intact()
				copies = nil
				c.Reclaim()
			}
			if i == 5_000 && tc.gap > time.Millisecond && len(track.slots) > 256 {
				t.Errorf("%s: though it is reclaimed, the ring has grown to %d", tc.source, len(track.slots))
			}
			if i%10_000 == 9_999 {
				track.Clear()
			}
		}
		if len(track.slots) > 2*maxSlots {
			t.Errorf("%s: the ring has grown to %d", tc.source, len(track.slots))
		}
		intact()
	}
}
