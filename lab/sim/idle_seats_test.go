package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
)

// A scenario's viewers are given every relay. These are given one, as a person gives one, so they
// know only the relays that they are told of. Those that lose a race for a seat must hear of another.
func TestViewersThatWereGivenOneRelayFillEverySeat(t *testing.T) {
	for seed := range uint64(20) {
		s := newStory(t, seed, `
duration: 1m
relays: 4
relay_capacity: 3
links:
  mast: {capacity: 8Mbps, delay: 20ms}
  van: {capacity: 10Mbps, delay: 20ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
viewers:
  - {name: crew, count: 12, path: [van], watch: {cameras: drone}, join: {at: 50s, over: 1s}}
`)
		s.film(0)
		s.until(3 * time.Second)
		random, hosts := rand.New(rand.NewPCG(seed, 0)), s.hosts[1:]
		shown := make([]time.Duration, len(hosts))
		for i, h := range hosts {
			given := s.addresses[random.IntN(len(s.addresses))]
			h.machine = viewer.New(viewer.Config{
				Camera: s.scenario.Cameras[0].Name, Relays: []session.Address{given}, Rand: rand.New(rand.NewPCG(seed, uint64(i))),
				Deliver: func(units.Instant, media.Frame, viewer.Source) bool { shown[i] = h.Now(); return true },
			}, h)
			h.touch()
			s.until(s.world.Now() + time.Duration(random.Int64N(int64(100*time.Millisecond))))
		}
		s.until(10 * time.Second)
		for i, last := range shown {
			if last < 9*time.Second {
				t.Errorf("seed %d: viewer %d has no picture, though there is a seat for everybody", seed, i)
			}
		}
	}
}
