package sim_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/bwe"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/internal/send/feed"
	"github.com/steadycast/steadycast/lab/baseline"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
	"github.com/steadycast/steadycast/lab/sim"
)

// witness keeps what went to viewers, and a digest of each source's events.
type witness struct {
	mu         sync.Mutex
	digests    map[string]uint32
	sends      []record.Send
	drops      []record.Drop
	deliveries []record.Delivery
	faults     []record.Fault
}

func (w *witness) saw(event any, source ...any) {
	key := fmt.Sprint(source...)
	w.digests[key] = crc32.Update(w.digests[key], crc32.IEEETable, fmt.Append(nil, event))
}

func (w *witness) locked(f func()) { w.mu.Lock(); defer w.mu.Unlock(); f() }

func (w *witness) Capture(record.Capture) {}
func (w *witness) Watch(record.Watch)     {}
func (w *witness) Draw(record.Draw)       {}
func (w *witness) Status(record.Status)   {}
func (w *witness) Drop(e record.Drop)     { w.locked(func() { w.drops = append(w.drops, e) }) }
func (w *witness) Fault(e record.Fault)   { w.locked(func() { w.faults = append(w.faults, e) }) }
func (w *witness) Carry(e record.Carry)   { w.locked(func() { w.saw(e, "carry", e.Camera, e.From) }) }

func (w *witness) Send(e record.Send) {
	w.locked(func() { w.saw(e, "relay", e.Relay); w.sends = append(w.sends, e) })
}

func (w *witness) Deliver(e record.Delivery) {
	w.locked(func() { w.saw(e, "viewer", e.Viewer); w.deliveries = append(w.deliveries, e) })
}

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse("test.yaml", []byte(text), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func run(t *testing.T, text string, o sim.Options) (*witness, *check.Result) {
	t.Helper()
	s := parse(t, text)
	w, checker := &witness{digests: map[string]uint32{}}, check.New(s)
	if err := sim.Run(t.Context(), s, record.Tee(w, checker), o); err != nil {
		t.Fatal(err)
	}
	return w, checker.Finish()
}

// tangle has every way in which islands can meet, and every fault.
const tangle = `
duration: 24s
relays: 4
backbone: {delay: 2ms, capacity: 100Mbps, loss: {rate: 0.1%}}
links:
  up: {capacity: 3Mbps, delay: 10ms, jitter: 3ms, reverse: {loss: {rate: 1%}}}
  mast: {shared: true, capacity: 5Mbps}
  both: {shared: true, capacity: 20Mbps, delay: 3ms, queue: {kind: fq_codel}, cross: [{kind: tcp}]}
  carrier: {shared: true, delay: 5ms}
  radio: {capacity: [500kbps, 3Mbps], jitter: 2ms, batch: 5ms, reorder: 1%, duplicate: 1%, loss: {rate: 1%}}
cameras:
  - {name: own, count: 2, path: [up], layers: [100kbps, 400kbps], clock: {offset: [-9s, 9s], drift_ppm: 80}}
  - {name: mast, count: 2, path: [up, mast], layers: [100kbps], encode_delay: 20ms}
  - {name: inside, path: [both], layers: [100kbps]}
viewers:
  - {name: phones, count: 6, path: [carrier, radio], watch: {cameras: own}, hop_every: 8s, rebind_every: 8s}
  - {name: inside, count: 3, path: [both, radio], watch: {cameras: mast}, leave: {at: 20s, over: 3s}}
  - {name: direct, watch: {cameras: inside}}
faults:
  - {at: 5s, do: kill, relay: busiest, for: 2s}
  - {at: 8s, do: pause, relay: "camera:own-0", for: 2s}
  - {at: 11s, do: isolate, relay: busiest, from: cameras, direction: inbound, for: 2s}
  - {at: 14s, do: stall, relay: random, count: 2, for: 3s, each: 100ms, every: 700ms}
  - {at: 15s, do: kill, relay: random, for: 1s}
  - {at: 17s, do: slow_feedback, relay: busiest, for: 2s, lag: 200ms}
  - {at: 18s, do: control_down, for: 2s}
  - {at: 20s, do: drain, relay: busiest, for: 1s}
`

func TestASeedGivesOneResultOnAnyNumberOfCores(t *testing.T) {
	t.Parallel()
	outcome := func(text string, workers int) (map[string]uint32, string) {
		w, result := run(t, text, sim.Options{Workers: workers})
		report, err := json.Marshal(result)
		if err != nil || len(w.deliveries) == 0 {
			t.Fatalf("%d frames were delivered; %v", len(w.deliveries), err)
		}
		return w.digests, string(report)
	}
	events, report := outcome(tangle, 1)
	if again, reportAgain := outcome(tangle, 4); !maps.Equal(events, again) || report != reportAgain {
		t.Error("four cores gave another result than one")
	}
	if other, _ := outcome("seed: 2"+tangle, 1); maps.Equal(events, other) {
		t.Error("another seed gave the same result")
	}
}

const calm = `
duration: 45s
links: {up: {capacity: 5Mbps, delay: 10ms}, home: {capacity: 3Mbps, delay: 40ms}}
cameras: [{name: cam, path: [up], layers: [300kbps, 1.2Mbps]}]
viewers: [{name: home, path: [home], watch: {cameras: cam}, join: {at: 1s, over: 0s}}]
`

// mute is a policy that never sends anything.
type mute struct{ feed.Policy }

func newMute(random *rand.Rand) feed.Policy { return mute{bwe.NewPolicy(random)} }

func (mute) Decide(now units.Instant, _ *bwe.View) bwe.Decision {
	return bwe.Decision{Layer: media.NoLayer, Next: now.Add(time.Second)}
}

func TestOnlyASystemThatDoesItsJobPasses(t *testing.T) {
	t.Parallel()
	baseOnly, err := baseline.Named("base-only")
	if err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		system, text string
		options      sim.Options
		breaks       []check.Promise
	}{
		{"ours", calm, sim.Options{}, nil},
		{"base only", calm, sim.Options{Policy: baseOnly}, []check.Promise{check.RightLayer}},
		{"one that sends nothing", calm, sim.Options{Policy: newMute}, []check.Promise{check.BaseFlows, check.RightLayer}},
	} {
		_, result := run(t, tc.text, tc.options)
		broken := result.Broken()
		if result.Held() != (tc.breaks == nil) || slices.ContainsFunc(tc.breaks, func(p check.Promise) bool { return !slices.Contains(broken, p) }) {
			t.Errorf("%s broke %v, want %v", tc.system, broken, tc.breaks)
		}
	}
}

func TestDropsAreRecordedWithTheirOwnerAndCause(t *testing.T) {
	t.Parallel()
	w, _ := run(t, `
duration: 10s
relays: 3
backbone: {loss: {rate: 5%}}
links:
  lossy: {loss: {rate: 5%}}
  backward: {reverse: {loss: {rate: 5%}}}
  dark: {outages: [{at: 5s, for: 1s}]}
cameras: [{name: clean, path: [backward], layers: [300kbps]}, {name: lossy, path: [lossy], layers: [300kbps]}]
viewers:
  - {name: lossy, path: [lossy], watch: {cameras: clean}, join: {at: 1s, over: 0s}}
  - {name: dark, path: [dark], watch: {cameras: clean}, join: {at: 1s, over: 0s}}
  - {name: clean, count: 4, path: [backward], watch: {cameras: clean}, join: {at: 1s, over: 0s}}
faults: [{at: 3s, do: isolate, relay: busiest, from: viewers}]
`, sim.Options{})
	got := map[record.Drop]bool{}
	for _, d := range w.drops {
		d.At, d.To = 0, min(d.To, 0) // whichever relay pulled
		got[d] = true
	}
	if want := map[record.Drop]bool{
		{Viewer: 0, Camera: record.NoCamera, To: record.NoRelay, Random: true}: true,
		{Viewer: 1, Camera: record.NoCamera, To: record.NoRelay}:               true,
		{Viewer: record.NoViewer, Camera: 1, To: record.NoRelay, Random: true}: true,
		{Viewer: record.NoViewer, Camera: 0, Random: true}:                     true,
	}; !maps.Equal(got, want) {
		t.Errorf("recorded %+v, want %+v", got, want)
	}
}

func TestAnEncodersDelayIsPartOfAFramesAge(t *testing.T) {
	t.Parallel()
	_, result := run(t, strings.NewReplacer("45s", "5s", "1.2Mbps]", "1.2Mbps], encode_delay: 150ms").Replace(calm), sim.Options{})
	if age := result.Latency; age.P50 < 150+10+40 {
		t.Errorf("ages are %+v, less than the encoder and the links take", age)
	}
}

func TestAJoinPaysForEveryRoundTrip(t *testing.T) {
	t.Parallel()
	const roundTrip = 80 * time.Millisecond
	w, _ := run(t, strings.Replace(calm, "45s", "4s", 1), sim.Options{})
	// TCP, TLS, HTTP, ICE with the ClientHello, and the Finished with the Ping that starts the feed.
	if took := w.deliveries[0].At - time.Second; took < 5*roundTrip || took > 7*roundTrip {
		t.Errorf("the first frame took %v, at %v a round trip", took, roundTrip)
	}
}

func TestAHandshakeGetsThroughAQueueSmallerThanItsFlights(t *testing.T) {
	t.Parallel()
	w, _ := run(t, strings.NewReplacer("45s", "4s", "3Mbps", "400kbps, queue: {size: 1ms}").Replace(calm), sim.Options{})
	if len(w.sends) == 0 || w.sends[0].At > 2500*time.Millisecond {
		t.Error("the session took over 1.5 s to open, though only one segment had to be sent again")
	}
}

func TestFaultsDoWhatTheySay(t *testing.T) {
	t.Parallel()
	const from, until, inFlight = 5 * time.Second, 7 * time.Second, 150 * time.Millisecond
	for _, tc := range []struct {
		fault           string
		sends, delivers bool // during it
		noted           int
	}{
		{"kill", false, false, 2},
		{"pause", false, false, 2},
		{"isolate, from: viewers, direction: outbound", true, false, 2},
		{"isolate, from: cameras, direction: inbound", true, false, 2},
		{"isolate, from: cluster", true, true, 2},
		{"stall, each: 50ms, every: 500ms", true, true, 8},
		{"slow_feedback, lag: 100ms", true, true, 2},
	} {
		text := strings.Replace(calm, "45s", "14s", 1) + "faults: [{at: 5s, for: 2s, relay: 0, do: " + tc.fault + "}]"
		w, _ := run(t, text, sim.Options{})
		delivered := func(from, until time.Duration) bool {
			return slices.ContainsFunc(w.deliveries, func(d record.Delivery) bool { return from <= d.At && d.At < until })
		}
		// The viewer shows its frame in hand late, so that one is excused: the
		// first after those in flight, if it left the relay before the fault and is still fresh.
		during := slices.DeleteFunc(slices.Clone(w.deliveries), func(d record.Delivery) bool { return d.At < from+inFlight || d.At >= until })
		if len(during) > 0 && during[0].At < from+400*time.Millisecond &&
			slices.ContainsFunc(w.sends, func(s record.Send) bool { return s.Stamp == during[0].Stamp && s.At < from }) {
			during = during[1:]
		}
		delivers := len(during) > 0
		sent := slices.ContainsFunc(w.sends, func(s record.Send) bool { return from <= s.At && s.At < until })
		if sent && !tc.sends || delivers != tc.delivers || len(w.faults) != tc.noted {
			t.Errorf("%s: sent %v, delivered %v, and noted %v", tc.fault, sent, delivers, w.faults)
		}
		if !delivered(0, from) || !delivered(13*time.Second, time.Hour) {
			t.Errorf("%s: there was no picture before it, or none after", tc.fault)
		}
	}
}

func TestADiaryTellsOfAFreeze(t *testing.T) {
	t.Parallel()
	s := parse(t, strings.Replace(calm, "45s", "9s", 1)+"faults: [{at: 4s, do: pause, relay: 0, for: 1s}]")
	if _, err := sim.NewDiary(s, "home-1"); err == nil {
		t.Error("it found a viewer that is not there")
	}
	diary, err := sim.NewDiary(s, "home-0")
	if err = errors.Join(err, sim.Run(t.Context(), s, diary, sim.Options{Observe: diary.Observe})); err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	diary.Print(&text)
	rest := text.String()
	for _, want := range []string{"asks for cam-0", "LAYER 0 from relay 0", "| relay 0 layer 0", "pause of relay 0 ends", "FROZEN for"} {
		var found bool
		if _, rest, found = strings.Cut(rest, want); !found {
			t.Fatalf("%q is missing, or out of order, in\n%s", want, &text)
		}
	}
}

func TestARunCanBeStopped(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	s := parse(t, calm)
	err := sim.Run(ctx, s, check.New(s), sim.Options{Progress: func(_, _ time.Duration) { stop() }})
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
