package scenario

import (
	"encoding/json"
	"errors"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/lab/netem"
)

const everyKey = "testdata/every-key.yaml"

func mustParse(t *testing.T, text string) *Scenario {
	t.Helper()
	s, err := Parse("test.yaml", []byte(text), Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func mustLoad(t *testing.T, o Options) *Scenario {
	t.Helper()
	s, err := Load(everyKey, o)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestEveryKeyHasItsMeaning(t *testing.T) {
	s := mustLoad(t, Options{})
	camera, viewer := s.Cameras[1], s.Viewers[0]
	site, radio := s.Links[viewer.Path[0]].Spec, s.Links[viewer.Path[1]].Spec
	const ms, second = time.Millisecond, time.Second
	for _, tc := range []struct{ got, want any }{
		{[]any{s.Name, s.Seed, s.Duration, s.Relays, s.RelayCapacity}, []any{"every-key", uint64(3), 90 * second, 3, 50}},
		{s.Backbone.Delay, 4 * ms},
		{[]any{site.Capacity, site.Steps, site.Delay, site.Outages}, []any{40 * units.Mbps,
			[]netem.Step{{At: time.Minute, Capacity: 20 * units.Mbps}}, 12 * ms, []netem.Outage{{At: 70 * second, For: second}}}},
		{site.Queue, netem.Queue{Kind: netem.FQCoDel, Size: 80 * ms}},
		{site.Cross, []netem.Cross{
			{Kind: netem.CBR, Rate: units.Mbps, From: 10 * second, Until: 20 * second},
			{Kind: netem.OnOff, Rate: 2 * units.Mbps, Burst: second, Idle: 4 * second},
			{Kind: netem.TCP, Flows: 2}}},
		{[]any{site.Reverse.Capacity, site.Reverse.Loss}, []any{5 * units.Mbps, netem.Loss{Rate: 0.01, Burst: 1}}},
		{[]any{radio.Jitter, radio.Batch, radio.Loss, radio.Reorder, radio.Duplicate}, []any{2 * ms, 6 * ms, netem.Loss{Rate: 0.005, Burst: 2}, 0.002, 0.001}},
		{[]any{camera.Name, camera.Layers, camera.FPS, camera.FrameSpread, camera.KeyframeRatio},
			[]any{"mast-1", []units.Bitrate{250 * units.Kbps, 1500 * units.Kbps}, 25.0, 0.1, 3.0}},
		{[]any{camera.Motion(4 * second), camera.Motion(5 * second), camera.Motion(15 * second), camera.DeclaresLayers}, []any{1.0, 0.2, 1.0, true}},
		{[]any{camera.KeyframeEvery, camera.KeyframesOnRequest, camera.EncodeDelay, camera.Clock}, []any{2 * second, false, 20 * ms, Clock{-3 * second, 50}}},
		{[]any{viewer.ReportsPerSecond, viewer.Watches[0].At, viewer.Leave}, []any{10, second, 80 * second}},
		{[]any{s.Faults[0].Relay.Rule, s.Faults[0].Relay.Index, s.Faults[1].Relay.Count}, []any{OfCamera, 1, 2}},
		{[]any{s.Faults[2].From, s.Faults[2].Direction, s.Faults[3].Each, s.Faults[3].Every, s.Faults[4].Lag}, []any{Viewers, Inbound, 100 * ms, second, 200 * ms}},
	} {
		if !reflect.DeepEqual(tc.got, tc.want) {
			t.Errorf("got %v, want %v", tc.got, tc.want)
		}
	}
}

func TestTheNearestLinkDecidesTheAddress(t *testing.T) {
	s := mustParse(t, `
duration: 1m
links: {nat: {shared: true}, campus: {shared: true, nat: false}, own: {}}
cameras: [{name: c}]
viewers:
  - {name: nat, count: 3, path: [nat, own], watch: {cameras: c}}
  - {name: campus, count: 3, path: [campus, nat], watch: {cameras: c}}
  - {name: own, count: 3, path: [own], watch: {cameras: c}}`)
	hosts, sockets := map[string]int{}, map[string]bool{}
	for _, v := range s.Viewers {
		hosts[v.Address.Addr().String()]++
		sockets[v.Address.String()] = true
	}
	if len(hosts) != 1+3+3 || hosts[s.Viewers[0].Address.Addr().String()] != 3 || len(sockets) != 9 {
		t.Errorf("addresses are %v", sockets)
	}
	if a, b := s.Viewers[0].Path, s.Viewers[1].Path; a[0] != b[0] || a[1] == b[1] {
		t.Errorf("paths %v and %v must share the first link and not the second", a, b)
	}
}

const crowd = `
duration: 10m
links: {home: {capacity: [2Mbps, 8Mbps], delay: [10ms, 50ms]}}
cameras: [{name: c, count: 4}]
viewers:
  - {name: v, count: 2000, path: [home], watch: {cameras: c, zipf: 1}, hop_every: 1m}`

func TestDrawsFollowTheirDistributions(t *testing.T) {
	s := mustParse(t, crowd)
	var capacity, both, first, hops float64
	for _, v := range s.Viewers {
		link := s.Links[v.Path[0]].Spec
		capacity += float64(link.Capacity) / float64(units.Mbps)
		if link.Capacity > 5*units.Mbps && link.Delay > 30*time.Millisecond {
			both++
		}
		if v.Watches[0].Camera == 0 {
			first++
		}
		for i, hop := range v.Watches[1:] {
			if hops++; hop.Camera == v.Watches[i].Camera {
				t.Fatalf("%s hops to the camera that it is watching", v.Name)
			}
		}
	}
	for rule, sumAndMean := range map[string][2]float64{
		"a range is uniform": {capacity, 5}, "ranges are independent": {both, 0.25},
		"camera 0 has its Zipf share": {first, 12.0 / 25}, "hops come at their mean": {hops, 10},
	} {
		if got, want := sumAndMean[0]/2000, sumAndMean[1]; math.Abs(got/want-1) > 0.1 {
			t.Errorf("%s: got %.3f, want %.3f", rule, got, want)
		}
	}
}

func TestDrawsDependOnTheSeedAndNotOnOtherGroups(t *testing.T) {
	drawn := func(text string) []any {
		s := mustParse(t, text)
		v := s.Viewers[len(s.Viewers)-1]
		return []any{s.Links[v.Path[0]], v.Watches, v.Seed}
	}
	more := strings.Replace(crowd, "viewers:", "viewers:\n  - {name: new, path: [home], watch: {cameras: c}}", 1)
	if !reflect.DeepEqual(drawn(crowd), drawn(more)) {
		t.Error("a new group changed another's draws")
	}
	if reflect.DeepEqual(drawn(crowd), drawn("seed: 2"+crowd)) {
		t.Error("a new seed changed nothing")
	}
}

func TestAnchorsAndMergesWork(t *testing.T) {
	s := mustParse(t, "duration: 1m30s\nlinks:\n  a: &a {capacity: 1Mbps, delay: 5ms}\n  b: {delay: 9ms, <<: *a}\ncameras: [{name: c, path: [b]}]")
	if got := s.Links[0].Spec; got.Capacity != units.Mbps || got.Delay != 9*time.Millisecond || s.Duration != 90*time.Second {
		t.Errorf("got %+v for %v", got, s.Duration)
	}
}

func TestMistakesNameTheFileLineAndKey(t *testing.T) {
	const good = "duration: 1m\ncameras: [{name: cam}]\n"
	for text, want := range map[string]string{
		"":                                      "test.yaml:1: duration: is missing",
		good + "relay: 2":                       "test.yaml:3: relay: unknown key",
		good + "relays: 1.5":                    `test.yaml:3: relays: "1.5" is not a whole number`,
		good + "relay_cpu: 0%":                  "test.yaml:3: relay_cpu:",
		good + "relay_cpu: 40%\nrelay_loops: 2": "relay_cpu: is for relays of one loop",
		good + "duration: 2m":                   "test.yaml:3: this is not valid YAML",
		good + "links: [":                       "test.yaml:3: this is not valid YAML",
		good + "links: &a [*a]":                 "does an alias refer to itself?",
		good + "links:\n  wifi:\n    capacity: 20":           `test.yaml:5: links.wifi.capacity: "20" has no unit`,
		good + "links: {a: {capacity: 20ms}}":                `links.a.capacity: "20ms" is not a rate`,
		good + "links: {a: {delay: [9ms, 1ms]}}":             "links.a.delay: the range runs backward; write [1ms, 9ms]",
		good + "links: {a: {loss: {rate: 101%}}}":            `links.a.loss.rate: "101%" is out of range`,
		good + "links: {a: {queue: {kind: red}}}":            `links.a.queue.kind: "red" is not one of`,
		good + "links: {a: {cross: [{kind: tcp, rate: 1}]}}": "links.a.cross[0].rate: unknown key",
		good + "links: {a: {queue: {burst: 9ms}}}":           "links.a.queue.burst: only a shaper has a burst",
		good + "links: {a: {jitter_reorders: 9ms}}":          `links.a.jitter_reorders: "9ms" is not one of`,
		good + "links: {a: {trace: gone.down}}":              "links.a.trace: there is no gone.down",
		good + "viewers: [{name: v, watch: {cameras: x}}]":   `viewers[0].watch.cameras: there is no camera group "x"; the groups are cam`,
		good + "faults: [{at: 1s, do: kill, relay: 1}]":      `faults[0].relay: "1" is no relay`,
		good + "faults: [{at: [1s, 2s], do: control_down}]":  "faults[0].at: must be one value",
		good + "faults: [{at: 1s, do: stall, relay: 0}]":     "faults[0].each: is missing",
		"duration: 1m\ncameras: [{name: c, path: [up]}]":     `test.yaml:2: cameras[0].path[0]: there is no link "up"`,
		"duration: 1m\ncameras: [{name: c, layers: []}]":     "cameras[0].layers: has 0 rates",
		"duration: 1m\ncameras:\n  - name: c\n  - name: c":   `test.yaml:4: cameras[1].name: "c" already names the group on line 3`,
	} {
		if _, err := Parse("test.yaml", []byte(text), Options{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestKeysForRealNetworks(t *testing.T) {
	const ms = time.Millisecond
	link, err := ParseLink("hotel", []byte(`{capacity: 5Mbps, delay: 100ms, reverse: {delay: [50ms, 50ms]},
  queue: {kind: shaper, size: 200ms, burst: [40ms, 40ms]}, jitter: 10ms, jitter_reorders: true,
  loss: {rate: 2%, lasts: [30ms, 30ms]}, cross: [{kind: tcp, flavour: cubic}, {kind: tcp, flavour: bbr}]}`), 1)
	want := netem.Lane{
		Capacity: 5 * units.Mbps, Queue: netem.Queue{Kind: netem.Shaper, Size: 200 * ms, Burst: 40 * ms},
		Jitter: 10 * ms, JitterReorders: true, Loss: netem.Loss{Rate: 0.02, Burst: 1, Lasts: 30 * ms},
		Cross: []netem.Cross{{Kind: netem.TCP, Flows: 1, Flavour: netem.CUBIC}, {Kind: netem.TCP, Flows: 1, Flavour: netem.BBR}},
	}
	if err != nil || !reflect.DeepEqual(link.Spec.Lane, want) || link.Spec.ReverseDelay() != 50*ms {
		t.Errorf("got %+v, %v", link.Spec, err)
	}
	for text, want := range map[string]string{
		"loss: {rate: 1%, burst: 2, lasts: 9ms}": "loss.lasts: is a burst's length in time",
		"cross: [{kind: tcp, flavour: vegas}]":   `cross[0].flavour: "vegas" is not one of "reno" "cubic" "bbr"`,
	} {
		if _, err := ParseLink("hotel", []byte(text), 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestTheWayBackTakesTheSameDrawOfDelayUnlessItHasItsOwn(t *testing.T) {
	link, err := ParseLink("far", []byte("{delay: [10ms, 90ms], reverse: {capacity: 1Mbps}}"), 1)
	if err != nil || link.Spec.ReverseDelay() != link.Spec.Delay {
		t.Errorf("got %+v, %v", link.Spec, err)
	}
}

func TestAScenarioSurvivesJSON(t *testing.T) {
	s, back := mustLoad(t, Options{Traces: "testdata"}), new(Scenario)
	text, err := json.Marshal(s)
	if err = errors.Join(err, json.Unmarshal(text, back)); err != nil || !reflect.DeepEqual(s, back) {
		t.Errorf("it came back different: %v", err)
	}
}

func TestFaultsHitDistinctLiveRelays(t *testing.T) {
	relays := []RelayState{{Live: true, Viewers: 5}, {Viewers: 99}, {Live: true, Viewers: 9}, {Live: true, Source: true}}
	for _, tc := range []struct {
		target Target
		want   []int
	}{
		{Target{Rule: Busiest, Count: 2}, []int{0, 2}},
		{Target{Rule: OfCamera, Count: 1}, []int{3}},
		{Target{Rule: Numbered, Index: 0, Count: 1}, []int{0}},
		{Target{Rule: Numbered, Index: 1, Count: 1}, nil},
		{Target{Rule: Random, Count: 4}, []int{0, 2, 3}},
	} {
		got := (&Fault{Relay: tc.target}).Victims(relays)
		if slices.Sort(got); !slices.Equal(got, tc.want) {
			t.Errorf("%+v hits %v, want %v", tc.target, got, tc.want)
		}
	}
}

func TestAClockCanBeReadBackward(t *testing.T) {
	for _, c := range []Clock{{}, {time.Hour, 50}, {-time.Minute, -333}} {
		for reading := time.Duration(0); reading < 9*time.Hour; reading += 7777777777 {
			if at := c.When(reading); c.Read(at) < reading || c.Read(at-1) >= reading {
				t.Fatalf("%+v does not first read %v at %v", c, reading, at)
			}
		}
	}
}

func TestShippedScenariosResolve(t *testing.T) {
	top, _ := filepath.Glob("../../scenarios/*.yaml")
	nested, _ := filepath.Glob("../../scenarios/*/*.yaml")
	for _, file := range append(top, nested...) {
		// Traces come under their own licence, and are not in the repository.
		if _, err := Load(file, Options{}); err != nil && !strings.Contains(err.Error(), "--traces") {
			t.Error(err)
		}
	}
}

func FuzzParse(f *testing.F) {
	text, err := os.ReadFile(everyKey)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(text)
	f.Add([]byte("duration: 1m\nlinks: {a: &a {delay: 1ms}, b: {<<: *a}}\ncameras: [{name: c, path: [b]}]"))
	f.Fuzz(func(t *testing.T, text []byte) {
		_, err := Parse(everyKey, text, Options{Traces: "testdata"})
		if _, placed := errors.AsType[*Error](err); err != nil && !placed {
			t.Errorf("%v does not say where", err)
		}
	})
}

func TestOnlySomeGroupsNeedOnlyTheirOwnTraces(t *testing.T) {
	const text = `
duration: 1m
links: {van: {trace: nowhere.down}}
cameras: [{name: cam}]
viewers:
  - {name: desk-go, watch: {cameras: cam}}
  - {name: desk-browser, client: firefox, watch: {cameras: cam}}
  - {name: van, path: [van], watch: {cameras: cam}}`
	if s, err := Parse("test.yaml", []byte(text), Options{Only: []string{"desk-*"}}); err != nil || len(s.Viewers) != 2 || s.Browsers() != 1 {
		t.Errorf("got %+v, %v; want both desks, and one a browser", s, err)
	}
	for want, only := range map[string][]string{"there is no nowhere.down": {"van"}, `no viewer group "bus*"`: {"van", "bus*"}} {
		if _, err := Parse("test.yaml", []byte(text), Options{Only: only}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
