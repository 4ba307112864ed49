package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/scenario"
)

var rivalStories = flag.Uint64("rivals", 16, "how many random stories of publishers with one name to run")

// rivalry is a story of publishers with one name. Each began after those with lower numbers.
type rivalry struct {
	*story
	t   *testing.T
	log []string
}

// newRivalry gives the publishers and the relays clocks that are hours apart, and run at different speeds.
func newRivalry(t *testing.T, seed uint64, relays int, faults ...string) *rivalry {
	text := fmt.Sprintf(`
duration: 10m
relays: %d
relay_clock_error: [-30s, 30s]
links:
  mast: {capacity: 8Mbps, delay: [5ms, 50ms]}
  office: {capacity: 10Mbps, delay: [5ms, 40ms]}
cameras:
  - {name: first, path: [mast], layers: [100kbps], clock: {offset: 3h, drift_ppm: -100}}
  - {name: second, path: [mast], layers: [100kbps], clock: {offset: -5h, drift_ppm: 100}}
  - {name: third, path: [mast], layers: [100kbps]}
viewers:
  - {name: crew, count: 3, path: [office], watch: {cameras: first}, join: {at: 0s, over: 3s}}
faults: [%s]
`, relays, strings.Join(faults, ", "))
	return &rivalry{story: newStory(t, seed, text), t: t, log: slices.Clone(faults)}
}

func (r *rivalry) did(format string, args ...any) {
	r.log = append(r.log, fmt.Sprintf("%v: ", r.world.Now())+fmt.Sprintf(format, args...))
}

func (r *rivalry) errorf(format string, args ...any) {
	r.t.Helper()
	r.t.Errorf("%s\n\t%s", fmt.Sprintf(format, args...), strings.Join(r.log, "\n\t"))
}

// shows runs the world for d. From settle into that, every viewer must be shown that publisher and
// no other. At the end those before it, if they are sending, must know that they are displaced.
func (r *rivalry) shows(publisher int, settle, d time.Duration) {
	r.t.Helper()
	began := r.world.Now()
	r.until(began + d)
	for viewer := range r.scenario.Viewers {
		frames := r.shown[viewer]
		if i := slices.IndexFunc(frames, func(f shown) bool { return f.at > began+settle && f.of.Camera != publisher }); i >= 0 {
			r.errorf("at %v relay %d showed viewer %d publisher %d, not %d", frames[i].at, frames[i].relay, viewer, frames[i].of.Camera, publisher)
			return
		}
		soon := func(f shown) bool { return f.at > began && f.at <= began+settle && f.of.Camera == publisher }
		if settle > 0 && !slices.ContainsFunc(frames, soon) || r.longestGap(viewer, began+d-time.Second) >= time.Second {
			r.errorf("viewer %d had no picture of publisher %d by %v, or none at %v", viewer, publisher, began+settle, began+d)
			return
		}
	}
	for i, encoder := range r.encoders {
		if h := r.hosts[i]; h.machine != nil && h.cuts == nil && encoder.Stats().Displaced != (i != publisher) {
			r.errorf("at %v publisher %d has the name, and %d says %+v", began+d, publisher, i, encoder.Stats())
		}
	}
}

// silence cuts a publisher off, or with false ends that.
func (r *rivalry) silence(publisher int, cut bool) {
	r.did("publisher %d is cut off: %v", publisher, cut)
	if r.hosts[publisher].cuts = nil; cut {
		r.hosts[publisher].cuts = []*scenario.Fault{{Do: scenario.Isolate, From: scenario.All, Direction: scenario.Both}}
	}
}

// elsewhere returns the last relay that a publisher has no session on, or else its standby's.
func (r *rivalry) elsewhere(publisher int) session.Address {
	stats := r.encoders[publisher].Stats()
	for _, relay := range slices.Backward(r.addresses) {
		if relay != stats.Relay && relay != stats.Standby {
			return relay
		}
	}
	return stats.Standby
}

func TestTheLaterPublisherKeepsTheNameUntilItHasGone(t *testing.T) {
	const second, soon = time.Second, 3 * time.Second
	for seed := uint64(1); seed <= *rivalStories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 26))
			between := func(least, most time.Duration) time.Duration {
				return (least + time.Duration(random.Int64N(int64(most-least)))).Round(time.Millisecond)
			}
			var faults []string
			if at := [...]time.Duration{0, 0, 5 * second, between(8*second, 60*second)}[seed%4]; at > 0 {
				faults = append(faults, fmt.Sprintf("{at: %v, do: control_down}", at))
			}
			for at := 20 * second; at < 60*second; at += 14 * second {
				do := [...]string{"kill", "drain", "pause", "isolate", "isolate, from: cameras", "isolate, from: cluster"}[random.IntN(6)]
				relay := [...]string{"camera:first-0", "camera:first-0", "busiest", "random"}[random.IntN(4)]
				faults = append(faults, fmt.Sprintf("{at: %v, do: %s, relay: %q, for: %v}", at+between(0, second), do, relay, between(second/4, 6*second)))
			}
			r := newRivalry(t, seed, 3+random.IntN(3), faults...)
			join := func(publisher int) {
				var relays []session.Address
				if random.IntN(2) == 0 {
					relays = append(relays, r.elsewhere(publisher-1))
				}
				r.did("publisher %d begins, knowing %v", publisher, relays)
				r.film(publisher, relays...)
			}
			r.film(0)
			r.until(between(8*second, 9*second))
			join(1)
			r.shows(1, soon, 5*second)
			last := 1 + random.IntN(2)
			if last == 2 {
				join(2)
				r.shows(2, soon, 5*second)
			}
			r.shows(last, 0, 64*second-r.world.Now())

			// The earlier is away, and then the later.
			r.silence(last-1, true)
			r.until(r.world.Now() + between(second/2, 8*second))
			r.silence(last-1, false)
			r.shows(last, 0, 8*second)
			r.silence(last, true)
			if random.IntN(2) == 0 {
				r.until(r.world.Now() + between(second/4, 3*second))
			} else {
				r.shows(last-1, soon, between(5*second, 15*second))
			}
			r.silence(last, false)
			r.shows(last, soon+second, 8*second)

			for ; last > 0; last-- {
				r.did("publisher %d stops", last)
				[...]func(int){r.quit, r.unplug}[random.IntN(2)](last)
				r.shows(last-1, soon, 6*second)
			}
		})
	}
}

// Which of them is the later cannot be told to better than an offer's delay, so relays may judge differently at first.
func TestOfPublishersThatBeginTogetherOneKeepsTheName(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			faults := []string{`{at: 15s, do: kill, relay: "camera:first-0", for: 3s}`, `{at: 27s, do: drain, relay: "camera:first-0", for: 3s}`}
			if seed%2 == 0 {
				faults = append(faults, "{at: 1s, do: control_down}")
			}
			r := newRivalry(t, seed, 4, faults...)
			r.until(4 * time.Second)
			for publisher := range 2 + int(seed/2%2) {
				r.film(publisher, r.addresses[publisher])
				r.until(r.world.Now() + time.Duration(seed%5)*10*time.Millisecond)
			}
			r.until(10 * time.Second)
			frames := r.shown[0]
			if len(frames) == 0 {
				t.Fatal("nobody has the name")
			}
			r.shows(frames[len(frames)-1].of.Camera, 0, 30*time.Second)
		})
	}
}

func TestRelaysThatCannotReachEachOtherShowOnePublisher(t *testing.T) {
	r := newRivalry(t, 1, 2, "{at: 8s, do: isolate, from: cluster, relay: 0}")
	r.film(0)
	r.until(12 * time.Second)
	r.film(1, r.elsewhere(0))
	r.shows(1, 3*time.Second, 10*time.Second)
}

// The publishers' standbys are all that joins the two sides.
func TestOnePublisherHasTheNameThroughACutAndAfterIt(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			faults := []string{`{at: 8s, do: isolate, from: cluster, relay: "camera:first-0", for: 25s}`}
			if seed%2 == 0 {
				faults = append(faults, "{at: 5s, do: control_down}")
			}
			r := newRivalry(t, seed, 2+int(seed/2%4), faults...)
			r.film(0)
			r.until(12 * time.Second)
			r.film(1, r.elsewhere(0))
			r.shows(1, 3*time.Second, 8*time.Second)
			r.silence(1, true)
			r.shows(0, 3*time.Second, 5*time.Second)
			r.silence(1, false)
			r.shows(1, 4*time.Second, 15*time.Second)
		})
	}
}

// It was never told, and comes back on a session that has not carried its video before.
func TestAPublisherThatWasAwayForTheTakeoverIsFoundOutWithoutTheBus(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories/2; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRivalry(t, seed, 3+int(seed%3), "{at: 20s, do: control_down}")
			r.film(0)
			r.until(5 * time.Second)
			r.silence(0, true)
			r.until(10 * time.Second)
			r.film(1, r.elsewhere(0))
			r.shows(1, 3*time.Second, time.Duration(20+seed%2*50)*time.Second) // its sessions last a minute
			r.silence(0, false)
			r.shows(1, 0, 10*time.Second)
		})
	}
}

func TestASlowCameraHasItsNameBackWithinThreeSeconds(t *testing.T) {
	r := newRivalry(t, 1, 3)
	for i := range r.scenario.Cameras {
		r.scenario.Cameras[i].FPS = 1
	}
	r.film(0)
	r.until(10 * time.Second)
	r.film(1)
	r.until(20 * time.Second)
	r.unplug(1)
	r.shows(0, 3*time.Second, 3*time.Second)
}

// How soon depends on when the next frame is due, and on whether the new clock is ahead of the old.
func TestASlowCameraHasItsNameBackInTimeOnAnySeed(t *testing.T) {
	for seed := uint64(1); seed <= *rivalStories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRivalry(t, seed, 3)
			for i := range r.scenario.Cameras {
				r.scenario.Cameras[i].FPS = [...]float64{1, 2, 1, 10}[seed%4]
			}
			r.film(0)
			r.until(10 * time.Second)
			r.film(1, r.elsewhere(0))
			r.until(15*time.Second + time.Duration(seed)*137*time.Millisecond%time.Second)
			r.unplug(1)
			gone := r.world.Now()
			r.until(gone + 3*time.Second)
			for viewer := range r.scenario.Viewers { // shows would take the second between two frames for a freeze
				if !slices.ContainsFunc(r.shown[viewer], func(f shown) bool { return f.at > gone && f.of.Camera == 0 }) {
					t.Errorf("viewer %d had no picture within 3 s", viewer)
				}
			}
			r.until(gone + 6*time.Second)
			for viewer := range r.scenario.Viewers {
				if last := r.shown[viewer][len(r.shown[viewer])-1]; last.at < gone+4*time.Second || last.of.Camera != 0 || r.encoders[0].Stats().Displaced {
					t.Errorf("viewer %d was last shown publisher %d, at %v; the earlier says %+v", viewer, last.of.Camera, last.at, r.encoders[0].Stats())
				}
			}
		})
	}
}
