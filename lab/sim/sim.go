// Package sim runs a scenario in virtual time, packet by packet.
//
// It is a shell for package session, as package transport is: the relays,
// viewers and publishers in it are the ones that ship, and exchange real RTP
// and RTCP over package netem's links. Only encryption, handshakes and NATS are
// stood in for, by packets of their size that cross the same links.
package sim

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/steadycast/steadycast/internal/base/prefetch"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/session"
	relays "github.com/steadycast/steadycast/internal/relay"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/internal/send/wayback"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/vtime"
)

// Options is how to run a scenario.
type Options struct {
	Policy feed.NewPolicy // nil, except for a baseline
	// Asymmetry is the relays' --max-asymmetry.
	Asymmetry wayback.Asymmetry
	// Egress is the --egress of some relays, by their numbers.
	Egress map[int]units.Bitrate
	// Heedless has relays.Config.Heedless for some relays, by their numbers.
	Heedless map[int]bool
	// Stolen has relays.Config.Stolen for some relays, by their numbers. It slows nothing: faults must do that.
	Stolen map[int]func() float64
	// Behind has [synthetic.Camera.Behind] for some groups of cameras.
	Behind map[string]func(at time.Duration) time.Duration
	// Screen, if set, makes every viewer like the page, which does not draw a frame that would be too old at the screen.
	Screen *Screen
	// Busy has every relay measure a load at which it acts as a busy one, though nothing is late. STEADYCAST_BUSY=1 sets it for all runs.
	Busy bool
	// Overloaded, if set, says when busy relays measure that they are saturated and behind, though still nothing is late.
	Overloaded func(at time.Duration) bool
	// Workers is the most cores to use. It changes nothing but the speed. Zero
	// picks a number that suits the scenario's size.
	Workers int
	// Progress, if set, is told the virtual time once every second of it.
	Progress func(at, of time.Duration)
	// Observe, if set, is told what a relay thinks of each of its viewers, four
	// times a second. It may be called from several goroutines at once.
	Observe func(at time.Duration, viewer, relay int, state relays.ViewerState)
	// Census, if set, is told where everybody is, once every second of virtual time.
	Census func(Census)
}

// Screen is what lies between a viewer and its inspector.
type Screen struct {
	Lead time.Duration // that a frame takes to be decoded and shown
	// Drawn is told of each frame that is. It may be called from several goroutines at once.
	Drawn func(at time.Duration, viewer int)
}

// Before time zero the cluster forms and the cameras connect, as they would
// have long before anybody came to watch.
const (
	relaysStart  = -6 * time.Second
	camerasStart = -2 * time.Second
)

// The stages of a window follow the video, so that only the way back, which
// seldom has jitter, limits the window's length.
const (
	cameraStage = iota
	relayStage
	viewerStage
)

// sim is one run.
type sim struct {
	Options
	scenario *scenario.Scenario
	sink     record.Sink
	world    *vtime.World
	stocks   []stock // by worker
	window   time.Duration

	hasDelayed bool // some viewer has a delayed picture

	relays    []*relay
	addresses []session.Address // of the relays
	byAddress map[session.Address]*relay
	cameras   map[string]int
	clients   clients
	bus       *bus
	agenda    []appointment
	noMesh    bool // relays refuse direct sessions; only tests set it
	edges     map[scenario.Place]edge
	splits    []*scenario.Fault // those in force
}

// Run plays a scenario and tells sink what happened. The same scenario gives
// the same events from each source, in the same order. It fails only if ctx ends,
// or the [Salt] is bad.
func Run(ctx context.Context, s *scenario.Scenario, sink record.Sink, o Options) error {
	salt, err := Salt()
	if err != nil {
		return err
	}
	s = s.Redrawn(salt)
	o.Busy = o.Busy || os.Getenv("STEADYCAST_BUSY") == "1"
	workers := cmp.Or(o.Workers, workersFor(s))
	m := &sim{
		Options: o, scenario: s, sink: sink, window: longestNotice,
		world: vtime.NewWorld(relaysStart, workers), stocks: newStocks(workers),
		byAddress: map[session.Address]*relay{}, cameras: map[string]int{},
	}
	m.populate()
	for now := relaysStart; now < s.Duration; now = m.world.Now() {
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("stopped at %v of %v: %w", now, s.Duration, err)
		}
		m.keepAppointments()
		second := now.Truncate(time.Second) + time.Second
		m.world.Run(min(second, s.Duration, m.nextAppointment()), m.window)
		if o.Progress != nil && m.world.Now() == second && second > 0 {
			o.Progress(second, s.Duration)
		}
		if o.Census != nil && m.world.Now() == second && second > 0 {
			o.Census(m.census())
		}
	}
	return nil
}

// Prepare readies the process's memory for so many runs of s at once. It is
// optional, and makes them faster.
func Prepare(s *scenario.Scenario, runs int) {
	const perCamera, perViewer, most = 3 << 20, 512 << 10, 16 << 30
	prefetch.HugePages(min(most, runs*(perCamera*len(s.Cameras)+perViewer*len(s.Viewers))))
}

// workersFor gives each core enough clients to outweigh the cost of waking it
// three times a window. A run of many minutes is worth four, though they wait more.
func workersFor(s *scenario.Scenario) int {
	const clientsPerWorker, forALongRun = 400, 4
	busy := (len(s.Cameras) + len(s.Viewers)) / clientsPerWorker
	if busy == 0 {
		return 1
	}
	return min(runtime.GOMAXPROCS(0), max(busy, forALongRun))
}

func (m *sim) populate() {
	s := m.scenario
	for i := range s.Relays {
		m.addRelay(i)
	}
	m.bus = newBus(m)
	for _, r := range m.relays {
		if from := s.ZoneOf(r.index).From; from > 0 {
			m.at(from, r.start)
		} else {
			r.start()
		}
	}
	hosts := m.lay()
	for i := range s.Cameras {
		m.cameras[s.Cameras[i].Name] = i
		startCamera(hosts[i], &s.Cameras[i])
	}
	for i := range s.Viewers {
		startViewer(hosts[len(s.Cameras)+i], &s.Viewers[i])
	}
	for i := range s.Faults {
		m.at(s.Faults[i].At, func() { m.strike(&s.Faults[i]) })
	}
}
