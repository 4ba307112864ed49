package check_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/netem"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

const (
	s  = time.Second
	ms = time.Millisecond

	none, low, mid, top = check.NoPicture, 0, 1, 2

	frameTime = 40 * ms // 25 frames a second, so that times are round
	toRelay   = 20 * ms // from capture to the relay's send
	toViewer  = 40 * ms // from capture to delivery
)

// script is a made-up run. Left alone it is a perfect one: a viewer on a
// 6 Mbps link gets every frame of the top layer from relay 0. A test says only
// how its run differs. Its times are those of capture, unless it says otherwise.
type script struct {
	duration time.Duration // default 60 s
	link     string        // the viewers' link, as in a scenario
	trace    *netem.Trace  // in place of its capacity
	uplink   string
	backbone string
	camera   string // more keys for the camera
	viewers  int    // default 1
	scenario string // the whole of it, in place of the above

	layers  plan                            // of every viewer
	layerOf func(int) plan                  // or of each
	relays  plan                            // which one sends
	homes   plan                            // which one the camera publishes to; default: the one that sends
	hops    plan                            // which camera is watched
	delays  map[time.Duration]time.Duration // added to one frame's delivery; later ones queue behind it
	faults  []record.Fault
	drops   []record.Drop
	damage  func(*events)
}

// plan is a number that changes at given times.
type plan map[time.Duration]int

func (p plan) at(t time.Duration, value int) int {
	latest := time.Duration(-1)
	for from, v := range p {
		if from <= t && from > latest {
			latest, value = from, v
		}
	}
	return value
}

func fault(do record.Action, relay int, at, lasts time.Duration) []record.Fault {
	return []record.Fault{{At: at, Relay: relay, Do: do}, {At: at + lasts, Relay: relay, Do: do, Over: true}}
}

// events is a record in memory, for a test to damage.
type events struct {
	captures   []record.Capture
	carries    []record.Carry
	sends      []record.Send
	watches    []record.Watch
	deliveries []record.Delivery
	draws      []record.Draw
}

func stamp(captured time.Duration) uint32 { return uint32(captured / frameTime) }

func (e *events) capture(at time.Duration, camera, layer int) *record.Capture {
	return &e.captures[(int(stamp(at))*cameras+camera)*3+layer]
}

func (e *events) delivery(captured time.Duration) *record.Delivery {
	return &e.deliveries[slices.IndexFunc(e.deliveries, func(d record.Delivery) bool { return d.Stamp == stamp(captured) })]
}

func (e *events) send(at time.Duration, relay int, kind record.Kind, captured time.Duration) {
	e.sends = append(e.sends, record.Send{At: at, Relay: relay, Kind: kind, Stamp: stamp(captured), Size: 100})
}

const cameras = 2

func (sc script) resolve(t *testing.T) *scenario.Scenario {
	t.Helper()
	text := fmt.Sprintf(`
name: test
duration: %gs
relays: 4
backbone: {%s}
links:
  down: {%s}
  up: {%s}
cameras:
  - {name: cam, count: 2, path: [up], fps: 25, %s}
viewers:
  - {name: v, count: %d, path: [down], watch: {cameras: cam}, join: {at: 0s, over: 0s}}
`, cmp.Or(sc.duration, 60*s).Seconds(), sc.backbone, cmp.Or(sc.link, "capacity: 6Mbps"), cmp.Or(sc.uplink, "capacity: 100Mbps"),
		cmp.Or(sc.camera, "keyframe_every: 10s"), max(1, sc.viewers))
	resolved, err := scenario.Parse("test.yaml", []byte(cmp.Or(sc.scenario, text)), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	if sc.trace != nil {
		resolved.Links[resolved.Viewers[0].Path[0]].Spec = netem.Spec{Lane: netem.Lane{Trace: sc.trace}}
	}
	return resolved
}

func (sc script) play(resolved *scenario.Scenario) *events {
	e := &events{}
	for at := time.Duration(0); at < resolved.Duration; at += frameTime {
		for camera := range cameras {
			for layer, rate := range resolved.Cameras[camera].Layers {
				e.captures = append(e.captures, record.Capture{At: at, Camera: camera, Layer: layer, Stamp: stamp(at),
					Size: rate.In(frameTime), Digest: uint32(len(e.captures))})
			}
			edge := sc.relays.at(at, 0)
			home := sc.homes.at(at, edge)
			e.carries = append(e.carries, record.Carry{At: at, Camera: camera, From: record.NoRelay, To: home, Stamp: stamp(at), Size: 1000})
			if home != edge {
				e.carries = append(e.carries, record.Carry{At: at, Camera: camera, From: home, To: edge, Stamp: stamp(at), Size: 100})
			}
		}
	}
	for v := range resolved.Viewers {
		layers, join := sc.layers, resolved.Viewers[v].Watches[0].At
		if sc.layerOf != nil {
			layers = sc.layerOf(v)
		}
		e.watches = append(e.watches, record.Watch{At: join, Viewer: v})
		for at, camera := range sc.hops {
			e.watches = append(e.watches, record.Watch{At: at, Viewer: v, Camera: camera})
		}
		var last [3]int
		var arrived time.Duration
		for at := join; at+toViewer <= resolved.Viewers[v].Leave; at += frameTime {
			camera, layer, relay := sc.hops.at(at, 0), layers.at(at, top), sc.relays.at(at, 0)
			if sc.hops.at(at+toViewer, 0) != camera {
				layer = none
			}
			if layer != none && int(stamp(at))%resolved.Cameras[camera].Stride(layer) != 0 {
				continue
			}
			fresh := at == join || last != [3]int{camera, layer, relay}
			if last = [3]int{camera, layer, relay}; layer == none {
				continue
			}
			c := e.capture(at, camera, layer)
			c.Keyframe = c.Keyframe || fresh
			arrived = max(arrived, at+toViewer+sc.delays[at])
			e.sends = append(e.sends, record.Send{At: at + toRelay, Viewer: v, Relay: relay, Camera: camera, Stamp: c.Stamp, Size: c.Size})
			e.deliveries = append(e.deliveries, record.Delivery{At: arrived, Viewer: v, Relay: relay, Stamp: c.Stamp, Size: c.Size, Digest: c.Digest})
		}
	}
	return e
}

func (sc script) judge(t *testing.T) *check.Result {
	t.Helper()
	resolved := sc.resolve(t)
	e := sc.play(resolved)
	if sc.damage != nil {
		sc.damage(e)
	}
	e.captures = slices.DeleteFunc(e.captures, func(c record.Capture) bool { return int(c.Stamp)%resolved.Cameras[c.Camera].Stride(c.Layer) != 0 })
	checker := check.New(resolved)
	var all []timed
	all = schedule(all, e.captures, func(e record.Capture) time.Duration { return e.At }, checker.Capture)
	all = schedule(all, e.watches, func(e record.Watch) time.Duration { return e.At }, checker.Watch)
	all = schedule(all, e.carries, func(e record.Carry) time.Duration { return e.At }, checker.Carry)
	all = schedule(all, e.sends, func(e record.Send) time.Duration { return e.At }, checker.Send)
	all = schedule(all, e.deliveries, func(e record.Delivery) time.Duration { return e.At }, checker.Deliver)
	all = schedule(all, e.draws, func(e record.Draw) time.Duration { return e.At }, checker.Draw)
	all = schedule(all, sc.drops, func(e record.Drop) time.Duration { return e.At }, checker.Drop)
	all = schedule(all, sc.faults, func(e record.Fault) time.Duration { return e.At }, checker.Fault)
	slices.SortFunc(all, func(a, b timed) int { return cmp.Or(cmp.Compare(a.at, b.at), a.order-b.order) })
	for _, event := range all {
		event.tell()
	}
	return checker.Finish()
}

type timed struct {
	at    time.Duration
	order int
	tell  func()
}

func schedule[E any](all []timed, events []E, at func(E) time.Duration, tell func(E)) []timed {
	for _, e := range events {
		all = append(all, timed{at(e), len(all), func() { tell(e) }})
	}
	return all
}

// rule is a script, and the keys of exactly the promises that it breaks.
// A key with a plus is for what only the stricter reading finds.
type rule struct {
	rule   string
	script script
	breaks string
}

func holdRules(t *testing.T, rules []rule) {
	t.Parallel()
	for _, r := range rules {
		t.Run(r.rule, func(t *testing.T) {
			t.Parallel()
			result := r.script.judge(t)
			var broken []string
			var seen []check.Violation
			for _, p := range result.Broken() {
				tally := result.Promises[p.String()]
				if tally.Violations > 0 {
					broken = append(broken, p.String())
				}
				if tally.Stricter > 0 {
					broken = append(broken, "+"+p.String())
				}
				seen = append(seen, tally.Examples[0])
			}
			if got := strings.Join(broken, " "); got != r.breaks {
				t.Errorf("broke %q, want %q; saw %v", got, r.breaks, seen)
			}
		})
	}
}

func resize(e *events, captured time.Duration, layer int, size units.Bytes) {
	e.capture(captured, 0, layer).Size, e.delivery(captured).Size = size, size
}
