package sim

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/clients/publisher"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/synthetic"
	"github.com/steadycast/steadycast/lab/vtime"
)

// story is a run in which the test starts and stops the encoders, as no scenario
// can. Each of the scenario's cameras is one run of an encoder. All of them
// publish under the first one's name, which is the one that viewers watch.
type story struct {
	*sim
	hosts    []*host
	encoders map[int]*publisher.Publisher
	shells   map[int]session.Shell // of encoders that do not dial through their hosts alone
	bases    map[int]media.Basis
	captured map[uint32]record.Capture // by digest
	shown    map[int][]shown           // by viewer
}

// shown is a frame that a viewer was given.
type shown struct {
	at    time.Duration
	relay int
	of    record.Capture
}

func (s *story) Capture(e record.Capture) { s.captured[e.Digest] = e }
func (s *story) Deliver(e record.Delivery) {
	s.shown[e.Viewer] = append(s.shown[e.Viewer], shown{e.At, e.Relay, s.captured[e.Digest]})
}
func (*story) Carry(record.Carry)   {}
func (*story) Send(record.Send)     {}
func (*story) Drop(record.Drop)     {}
func (*story) Watch(record.Watch)   {}
func (*story) Draw(record.Draw)     {}
func (*story) Fault(record.Fault)   {}
func (*story) Status(record.Status) {}

// newStory lays out a scenario, and runs it up to time zero with no encoder started.
func newStory(t testing.TB, seed uint64, text string) *story {
	plan, err := scenario.Parse("story.yaml", []byte(text), scenario.Options{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	if strings.HasPrefix(t.Name(), onlyByNATS) {
		return stageOnlyByNATS(t, plan)
	}
	return stage(plan)
}

// stage is newStory for a scenario that has been resolved.
func stage(plan *scenario.Scenario) *story { return stageWith(plan, Options{}) }

func stageWith(plan *scenario.Scenario, o Options) *story {
	*plan = *plan.Redrawn(testkit.Must(Salt()))
	s := &story{encoders: map[int]*publisher.Publisher{}, captured: map[uint32]record.Capture{}, shown: map[int][]shown{}}
	m := &sim{
		Options: o, scenario: plan, sink: s, window: longestNotice, world: vtime.NewWorld(relaysStart, 1), stocks: newStocks(1),
		byAddress: map[session.Address]*relay{}, cameras: map[string]int{},
	}
	s.sim = m
	for i := range plan.Relays {
		m.addRelay(i)
	}
	m.bus = newBus(m)
	for _, r := range m.relays {
		r.start()
	}
	s.hosts = m.lay()
	for i := range plan.Viewers {
		startViewer(s.hosts[len(plan.Cameras)+i], &plan.Viewers[i])
	}
	for i := range plan.Faults {
		m.at(plan.Faults[i].At, func() { m.strike(&plan.Faults[i]) })
	}
	s.until(0)
	return s
}

// until runs the world.
func (s *story) until(end time.Duration) {
	for s.world.Now() < end {
		s.keepAppointments()
		s.world.Run(min(end, s.nextAppointment()), s.window)
	}
}

// film starts an encoder, which knows of the given relays, or else of all.
func (s *story) film(camera int, relays ...session.Address) { s.filmAs(0, camera, relays...) }

// filmAs is film under the name of another of the scenario's cameras.
func (s *story) filmAs(name, camera int, relays ...session.Address) {
	h, spec := s.hosts[camera], &s.scenario.Cameras[camera]
	encoder := synthetic.New(spec)
	encoder.Advance(h.Now(), func(synthetic.Frame) {})
	for l := range spec.Layers {
		encoder.RequestKeyframe(media.Layer(l))
	}
	if relays == nil {
		relays = slices.Clone(s.addresses)
	}
	machine := publisher.New(publisher.Config{
		Camera: s.scenario.Cameras[name].Name, Codec: media.VP8, Layers: len(spec.Layers), Rates: spec.Declared(), Relays: relays,
		Basis: s.bases[camera], RequestKeyframe: encoder.RequestKeyframe, MayRest: spec.MayRest(), Pause: encoder.Pause, Rand: rand.New(rand.NewPCG(spec.Seed, 0)),
	}, cmp.Or(s.shells[camera], session.Shell(h)))
	h.machine, s.encoders[camera] = machine, machine
	var shutter *vtime.Timer
	shutter = h.Timer(func() {
		if h.machine != machine {
			return
		}
		shutter.Set(encoder.Advance(h.Now(), func(f synthetic.Frame) {
			s.sink.Capture(f.Capture(camera))
			f.Captured = h.instant(f.At)
			machine.WriteFrame(h.now(), f.Frame)
			h.touch()
		}))
	})
	shutter.Set(h.Now())
}

// quit stops an encoder, which says goodbye.
func (s *story) quit(camera int) {
	s.encoders[camera].Close()
	s.hosts[camera].machine = nil
}

// unplug stops an encoder without a word.
func (s *story) unplug(camera int) {
	h := s.hosts[camera]
	for _, e := range h.ends {
		if e != nil {
			e.forget()
		}
	}
	h.machine = nil
}

// longestGap returns the longest that a viewer went without a frame, between from and now.
func (s *story) longestGap(viewer int, from time.Duration) (longest time.Duration) {
	for _, f := range s.shown[viewer] {
		if f.at > from {
			longest, from = max(longest, f.at-from), f.at
		}
	}
	return max(longest, s.world.Now()-from).Round(time.Millisecond)
}

func TestThePictureComesBackWhenAnEncoderRestarts(t *testing.T) {
	for how, stop := range map[string]func(*story, int){"quit": (*story).quit, "was unplugged": (*story).unplug} {
		s := newStory(t, 1, `
duration: 1m
links:
  mast: {capacity: 8Mbps, delay: 20ms}
  van: {capacity: 10Mbps, delay: 10ms}
cameras:
  - {name: drone, path: [mast], layers: [300kbps]}
  - {name: again, path: [mast], layers: [300kbps]}
viewers:
  - {name: crew, path: [van], watch: {cameras: drone}, join: {at: 1s, over: 1s}}
`)
		s.film(0)
		s.until(5 * time.Second)
		stop(s, 0)
		s.until(6 * time.Second)
		s.film(1)
		s.until(10 * time.Second)
		if gap := s.longestGap(0, 4*time.Second); gap < 900*time.Millisecond || gap > 3*time.Second {
			t.Errorf("an encoder %s, and another started 1 s later: the gap was %v", how, gap)
		}
	}
}
