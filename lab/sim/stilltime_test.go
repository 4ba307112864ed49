package sim

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/send/scavenge"
)

// A minute of stills of 1080p goes at the relay's pace, as datagrams that the viewer ignores. About one seed in seven breaks.
func TestAStillCrossesAThinLossyLinkInTime(t *testing.T) {
	const size, first, last, seeds = 60_000, 20 * time.Second, 79 * time.Second, 100
	if testing.Short() {
		t.Skip("it takes many seeds")
	}
	if testkit.KnownBug(t, `a still took [1-5]\ds`) {
		return
	}
	for seed := uint64(1); seed <= seeds; seed++ {
		s := newStory(t, seed, `
duration: 2m
relays: 1
links: {van: {capacity: 500kbps, delay: 20ms, loss: {rate: 1%}}}
cameras: [{name: drone}]
viewers: [{name: crew, path: [van], watch: {cameras: drone}, join: {at: 1s}}]
`)
		s.film(0)
		s.until(first)
		var pacer scavenge.Pacer
		r, left, began, longest := s.relays[0], units.Bytes(size), first, time.Duration(0)
		for ; s.world.Now() < last; s.until(s.world.Now() + 5*time.Millisecond) {
			for id := range session.ID(len(r.ends)) {
				if room, fed := r.process.ViewerRoom(r.now(), id); !fed {
					continue
				} else if n, _ := pacer.Take(r.now(), room, left); n > 0 {
					r.Send(id, make([]byte, n), nil)
					left -= n
				}
			}
			if longest = max(longest, s.world.Now()-began); left == 0 {
				left, began = size, s.world.Now()
			}
		}
		if longest > 10*time.Second {
			t.Fatalf("seed %d: a still took %v", seed, longest.Round(time.Second))
		}
	}
}
