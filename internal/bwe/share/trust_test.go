package share

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe/path"
	"github.com/steadycast/steadycast/internal/bwe/ramp"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

var lies = map[string]func(*path.Sample, ramp.Ramp){
	"that the link is full at once": func(s *path.Sample, r ramp.Ramp) {
		s.Queue = time.Duration(ramp.Backlog(s.At.Sub(r.Reaches(400*units.Kbps)).Seconds()) * float64(time.Second))
	},
	"that it is full a little early": func(s *path.Sample, r ramp.Ramp) {
		s.Queue = time.Duration(ramp.Backlog(s.At.Sub(r.Reaches(1400*units.Kbps)).Seconds()) * float64(time.Second))
	},
	"that it is never full": func(s *path.Sample, _ ramp.Ramp) { s.Queue, s.Lost = 0, false },
	"that a queue stands":   func(s *path.Sample, _ ramp.Ramp) { s.Queue = 200 * time.Millisecond },
	"that a policer drops half": func(s *path.Sample, r ramp.Ramp) {
		s.Lost = s.At > r.Reaches(1400*units.Kbps) && int64(s.At)/int64(tick)%2 == 0
	},
}

func TestOneLiarPushesNoNeighbourDown(t *testing.T) {
	for name, lie := range lies {
		for _, size := range []int{3, 8, 20} {
			for _, on := range []media.Layer{middle, top} {
				w := newWorld().address(0)
				viewers := w.join(size, &link{rate: units.Bitrate(size) * 2600 * units.Kbps})
				w.run(time.Minute)
				var liar *viewer
				for _, v := range viewers {
					if v.fell = false; v.now == on {
						liar = v
					}
				}
				liar.lie = lie
				before := layers(viewers)
				for range 60 {
					w.run(time.Second)
					for _, v := range viewers {
						if v != liar && v.fell {
							t.Errorf("one of %d, on layer %d, says %s: layers %v became %v", size, on, name, before, layers(viewers))
							v.fell = false
						}
					}
				}
			}
		}
	}
}

func TestALiarFromTheStartLeavesTheOthersTheirFairLayer(t *testing.T) {
	for name, lie := range lies {
		for _, size := range []int{2, 3, 10} {
			w := newWorld().address(0)
			viewers := w.join(size, &link{rate: units.Bitrate(size) * 2600 * units.Kbps})
			viewers[0].lie = lie
			w.run(25 * time.Second)
			for range 60 {
				if w.run(time.Second); layers(viewers[1:])[media.Base] != 0 {
					t.Errorf("one of %d says %s, and the others are on %v", size, name, layers(viewers[1:]))
					break
				}
			}
		}
	}
}
