package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/record"
)

// The question goes to the camera beside the request for a keyframe, through a pull too, and is answered first.
func TestAJoinsKeyframeDoesNotWaitForTheCamerasClock(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, toCamera := range []time.Duration{10 * ms, 100 * ms} {
		s := newStory(t, 1, fmt.Sprintf(`
duration: 1m
relays: 3
links:
  mast: {capacity: 8Mbps, delay: %v}
  van: {capacity: 8Mbps, delay: 15ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps], encode_delay: 20ms, keyframe_every: 1m}
viewers:
  - {name: crew, count: 12, path: [van], watch: {cameras: drone}, join: {at: 50s}}
`, toCamera))
		s.film(0)
		first := make([]time.Duration, len(s.scenario.Viewers)) // the age of each one's first frame
		took := make([]time.Duration, len(first))
		for v := range first {
			joins, h := 3*time.Second+time.Duration(v)*1370*ms, s.hosts[1+v]
			s.watchAt(joins, v, func(f media.Frame) {
				if first[v] == 0 {
					first[v], took[v] = h.Now()-s.captured[record.Digest(f.Data)].At, h.Now()-joins
				}
			})
		}
		s.until(22 * time.Second)
		// The way, the encoder and the keyframe's pacing. A join adds six round trips to the relay, the request's way, and the wait for a frame.
		oldest := toCamera + 15*ms + 20*ms + 100*ms
		longest := oldest + 6*30*ms + toCamera + 50*ms
		for v, age := range first {
			if age == 0 || age > oldest || took[v] > longest {
				t.Errorf("with the camera %v away, viewer %d's first frame came after %v, %v old; want at most %v and %v", toCamera, v, took[v], age, longest, oldest)
			}
		}
	}
}
