package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/clients/viewer"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/vtime"
)

// pauseCase is a cluster, and what else happens to it about the time that some of its relays are paused.
// The camera publishes to the first relay, and the viewers take turns to join each.
type pauseCase struct {
	name   string
	relays int
	stock  bool
	event  func(*story)
}

func killOrigin(s *story)  { s.relays[0].kill() }
func killLast(s *story)    { s.relays[len(s.relays)-1].kill() }
func drainOrigin(s *story) { s.relays[0].drain() }
func drainLast(s *story)   { s.relays[len(s.relays)-1].drain() }

func redialCamera(s *story) {
	for _, e := range s.hosts[0].ends {
		if e != nil && e.state == open {
			e.forget()
		}
	}
}

// Each seed draws the paths, which relays stand still with their clocks, when, for how long, and how often.
func TestNoPauseOfARelayUnderstatesAnAge(t *testing.T) {
	t.Parallel()
	seeds := uint64(60)
	if testing.Short() {
		seeds = 2
	}
	for _, c := range []pauseCase{
		{name: "one relay", relays: 1},
		{name: "pulls", relays: 3},
		{name: "the camera dials again", relays: 1, event: redialCamera},
		{name: "the camera fails over", relays: 3, event: killOrigin},
		{name: "viewers fail over", relays: 3, event: killLast},
		{name: "the camera is handed over", relays: 3, event: drainOrigin},
		{name: "viewers are handed over", relays: 3, event: drainLast},
		{name: "a stock encoder", relays: 1, stock: true},
		{name: "a stock encoder and pulls", relays: 3, stock: true},
		{name: "a stock encoder's viewers fail over", relays: 3, stock: true, event: killLast},
		{name: "a stock encoder's viewers are handed over", relays: 3, stock: true, event: drainLast},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range seeds {
				c.run(t, seed)
			}
		})
	}
}

func (c pauseCase) run(t *testing.T, seed uint64) {
	const began, ms = 4 * time.Second, time.Millisecond
	dice := rand.New(rand.NewPCG(seed, 1))
	upTo := func(d time.Duration) time.Duration { return time.Duration(dice.Int64N(int64(d))) }
	oneOf := func(d ...time.Duration) time.Duration { return d[dice.IntN(len(d))] * ms }
	// Short paths leave a bound no slack in which a pause could hide. Losses have frames sent again after one.
	s := newStory(t, seed, fmt.Sprintf(`
duration: 1m
relays: %d
backbone: {delay: %v}
links:
  mast: {capacity: 8Mbps, delay: %v}
  van: {capacity: 2Mbps, delay: [1ms, %v], loss: {rate: %d%%}}
cameras:
  - {name: drone, path: [mast], layers: [300kbps], encode_delay: %v}
viewers:
  - {name: crew, count: 18, path: [van], watch: {cameras: drone}, join: {at: 50s}}
`, c.relays, oneOf(1, 1, 20), oneOf(2, 15, 40), oneOf(5, 30), 3*dice.IntN(2), oneOf(10, 60, 150)))

	// An age is measured from capture, or for a stock encoder from when its relay had the frame.
	truth := func(f media.Frame) time.Duration { return s.captured[record.Digest(f.Data)].At }
	if c.stock {
		reached := s.filmAsStock(0, s.relays[0])
		truth = func(f media.Frame) time.Duration { return reached[s.captured[record.Digest(f.Data)].Stamp] }
	} else {
		s.shells = map[int]session.Shell{0: insistent{s.hosts[0]}}
		s.film(0, s.addresses[0])
	}
	var understated int
	var worst time.Duration
	lastShown := make([]time.Duration, len(s.scenario.Viewers))
	for v := range s.scenario.Viewers {
		joins := began - 200*ms + upTo(1200*ms)
		if v < 3 {
			joins = upTo(2 * time.Second)
		}
		h := s.hosts[1+v]
		s.watchAt(joins, v, func(f media.Frame) {
			if short := h.clock.When(f.Captured.Sub(boot)) - truth(f); short > 0 {
				understated, worst = understated+1, max(worst, short)
			}
			lastShown[v] = h.Now()
		})
	}

	if c.event != nil {
		s.at(began-400*ms+upTo(time.Second), func() { c.event(s) })
	}
	s.until(began)
	for range 1 + dice.IntN(3) {
		s.until(s.world.Now() + upTo(300*ms))
		var paused []*relay
		for i, set := 0, 1+dice.IntN(1<<c.relays-1); i < c.relays; i++ {
			if set>>i&1 != 0 {
				paused = append(paused, s.relays[i])
			}
		}
		s.suspendTogether(oneOf(8, 25, 60, 90, 150, 200, 350, 700), paused...)
	}
	s.until(s.world.Now() + 8*time.Second)

	if understated > 0 {
		t.Errorf("seed %d: the ages of %d frames were understated, by up to %v", seed, understated, worst)
	}
	for v, at := range lastShown {
		if s.world.Now()-at > time.Second {
			t.Errorf("seed %d: viewer %d has had no frame since %v, and it is %v", seed, v, at, s.world.Now())
		}
	}
}

// insistent is the shell of a client that stays with the relay that it dials.
type insistent struct{ *host }

func (i insistent) Dial(relay session.Address, request session.Request) session.ID {
	request.Insist = true
	return i.host.Dial(relay, request)
}

// watchAt has one of the scenario's viewers join the relay whose turn it is, whether or not the camera is there.
// It learns of the others a second later, in case that one is dead.
func (s *story) watchAt(at time.Duration, v int, show func(media.Frame)) {
	h := s.hosts[len(s.scenario.Cameras)+v]
	machine := viewer.New(viewer.Config{
		Camera: s.scenario.Cameras[0].Name, Relays: []session.Address{s.addresses[v%len(s.addresses)]},
		Rand: rand.New(rand.NewPCG(s.scenario.Viewers[v].Seed, 0)),
		Deliver: func(_ units.Instant, frame media.Frame, _ viewer.Source) bool {
			show(frame)
			return true
		},
	}, insistent{h})
	h.Post(h.Island, at, vtime.Func(func() {
		h.machine = machine
		h.touch()
	}))
	h.Post(h.Island, at+time.Second, vtime.Func(func() {
		machine.Learn(slices.Clone(s.addresses))
		h.touch()
	}))
}
