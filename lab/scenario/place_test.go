package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestMistakesInPlacesAndPathsAreNamed(t *testing.T) {
	const two, cam = "zones: [{name: eu/a}, {name: us/a}]\n", "cameras: [{name: c, in: eu}]\n"
	for text, want := range map[string]string{
		"zones: [{name: eu}]":                               `3: zones[0].name: "eu" is not REGION/ZONE`,
		"zones: [{name: eu/a}, {name: eu/a}]":               `3: zones[1].name: "eu/a" already`,
		"zones: [{name: eu/a, size: 2}]":                    "3: zones[0].size: unknown key",
		"zones: [{name: eu/a, from: 1s}]":                   "3: zones: some zone",
		"zones: []":                                         "3: zones: some zone",
		"zones: [{name: eu/a, behind: x}]":                  `3: zones[0].behind: there is no link "x"`,
		"zones: [{name: eu/a, inbound: false}]":             "3: zones[0].inbound: only an edge",
		"zones: [{name: eu/a, relays: 1000}, {name: eu/b}]": "3: zones[1].relays: that makes over 1000",
		"zones: [{name: eu/a}, {name: s/in, behind: l}]\ncameras: [{name: c, path: [l]}]":  `4: cameras[0].path[0]: the shared link "l" is that of s/in`,
		two + "cameras: [{name: c, in: office}]":                                           `4: cameras[0].in: "office" is not one of`,
		two + "relays: 2":                                                                  "4: relays: zones stands in",
		two + "distances: [{between: [eu]}]":                                               "4: distances[0].between: must name two",
		two + "distances: [{between: [eu, eu]}]":                                           "4: distances[0].between: must name two different",
		two + "distances: [{between: [eu/a, us]}]":                                         `4: distances[0].between[0]: "eu/a" is a zone`,
		two + "distances: [{between: [eu, ap]}]":                                           `4: distances[0].between[1]: "ap" is not one of`,
		two + "distances: [{between: [eu, us]}, {between: [us, eu]}]":                      "4: distances[1].between: the distance between eu and us is given twice",
		two + "cameras: [{name: c}]":                                                       "4: cameras[0].in: is missing",
		cam:                                                                                "3: cameras[0].in: there are no places",
		two + cam + "faults: [{at: 1s, do: split}]":                                        "5: faults[0].zone: is missing",
		two + cam + "faults: [{at: 1s, do: split, zone: eu, from: viewers}]":               `5: faults[0].from: "viewers" is not one of`,
		two + cam + "faults: [{at: 1s, do: kill, zone: eu, relay: 0}]":                     "5: faults[0].zone: hits all",
		two + cam + "faults: [{at: 1s, do: control_down, count: 2}]":                       "5: faults[0].relay: is missing",
		"cameras: [{name: c, path: [l], paths: [[l]]}]":                                    "3: cameras[0].paths: stands in for path",
		"cameras: [{name: c, paths: [l, l]}]":                                              "3: cameras[0].paths[0]: must be a list",
		"cameras: [{name: c, paths: []}]":                                                  "3: cameras[0].paths: must be one to 4",
		"cameras: [{name: c}]\nviewers: [{name: v, watch: {cameras: c}, deadline: 100ms}]": `4: viewers[0].deadline: "100ms" is out of range`,
	} {
		_, err := Parse("f.yaml", []byte("duration: 9s\nlinks: {l: {shared: true}}\n"+text), Options{})
		if !strings.HasPrefix(fmt.Sprint(err), "f.yaml:"+want) {
			t.Errorf("%s\ngot  %v\nwant f.yaml:%s", text, err, want)
		}
	}
}

func TestAClientIsGivenTheNearestRelaysThatAreThere(t *testing.T) {
	s, err := Parse("f.yaml", []byte(`
duration: 60s
zones: [{name: eu/a}, {name: eu/b, from: 10s}, {name: us/a}, {name: ap/a}, {name: ship/in, behind: l}, {name: raft/in, relays: 0, behind: l}]
distances: [{between: [eu, us], delay: 40ms}, {between: [eu, ap], delay: 90ms}]
links: {l: {delay: 5ms}}
cameras: [{name: c, in: eu}]
faults: [{at: 20s, do: kill, zone: eu, for: 10s}]`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct {
		in   Place
		at   time.Duration
		want []int
	}{{"eu", 0, []int{0}}, {"eu/a", 10, []int{0, 1}}, {"eu", 25, []int{2}}, {"eu", 30, []int{0, 1}}, {"ship/in", 0, []int{4}}, {"raft/in", 0, []int{0, 2, 3}}} {
		if got := s.Nearest(&Client{In: tc.in}, tc.at*time.Second); !slices.Equal(got, tc.want) {
			t.Errorf("in %s at %d s: relays %v, want %v", tc.in, tc.at, got, tc.want)
		}
	}
}

func TestNothingPretendsToUsePaths(t *testing.T) {
	s, err := Parse("f.yaml", []byte(`
duration: 9s
links: {lte: {capacity: [1Mbps, 9Mbps]}}
cameras: [{name: drone, paths: [[lte], [lte]]}]
viewers: [{name: far, watch: {cameras: drone}, deadline: 1500ms}]`), Options{})
	if err != nil {
		t.Fatal(err)
	}
	c := s.Cameras[0]
	if second := c.OtherPaths[0]; second.Address.Addr() == c.Address.Addr() || s.Links[second.Path[0]].Spec.Capacity == s.Links[c.Path[0]].Spec.Capacity {
		t.Errorf("the two paths have one address or one draw: %+v", c)
	}
	if !strings.Contains(fmt.Sprint(s.Caveats()), "drone") || s.MaxDelay() != 1500*time.Millisecond {
		t.Errorf("the caveats are %q, and relays must allow a delay of %v", s.Caveats(), s.MaxDelay())
	}
}

func TestBesideASingleRegionClientsMayNameTheirOwn(t *testing.T) {
	s, err := Parse("f.yaml", []byte("{duration: 9s, zones: [{name: eu/a}], cameras: [{name: c, in: office}]}"), Options{})
	if err != nil || s.Cameras[0].In != "office" {
		t.Errorf("got %+v, %v", s, err)
	}
}
