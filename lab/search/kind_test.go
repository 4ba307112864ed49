package search

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/lab/encoder"
)

// Designs are held to figures that were measured on these cases. A new kind
// adds a line to the file; a kind that must change takes a new name.
func TestAKindAlwaysGivesTheSameCases(t *testing.T) {
	pinned := strings.Split(string(testkit.Must(os.ReadFile("testdata/kinds.txt"))), "\n")
	for _, k := range testkit.Must(Kinds(slices.Concat(Populations, Shipped)...)) {
		if line := digest(k.Plan) + " " + k.Name; !slices.Contains(pinned, line) {
			t.Errorf("testdata/kinds.txt lacks the line: %s", line)
		}
	}
}

func TestEveryCaseIsAValidScenarioWithLuckOfItsOwn(t *testing.T) {
	taken := map[uint64]string{}
	for _, k := range testkit.Must(Kinds(Populations...)) {
		for seed := range uint64(20) {
			s, err := k.Plan(seed).Scenario()
			if err != nil {
				t.Fatalf("%s: %v, in\n%v", k.Name, err, k.Plan(seed))
			}
			if other, shared := taken[s.Seed]; shared {
				t.Fatalf("cases of %s and %s share the seed %d", k.Name, other, s.Seed)
			}
			taken[s.Seed] = k.Name
		}
	}
}

func TestAShippedCaseHasTheDefaultLayersAndOneOfOurEncoders(t *testing.T) {
	used := map[encoder.Name]bool{}
	for _, k := range testkit.Must(Kinds(Shipped...)) {
		for seed := range uint64(4) {
			for _, c := range testkit.Must(k.Plan(seed).Scenario()).Cameras {
				used[c.Encoder] = true
				for layer, want := range encode.Ladder(nil).OrUsual() {
					if stride := want.Stride(1920, 1080, c.FPS); c.Declared()[layer] != want.Bitrate || c.Stride(layer) != stride || c.Encoder.Model(want.Bitrate).Stride() != float64(stride) {
						t.Fatalf("%s: layer %d of %+v is not the agent's %+v", k.Name, layer, c, want)
					}
				}
			}
		}
	}
	if len(used) != len(OwnCameras) {
		t.Errorf("the encoders are %v", used)
	}
}

func TestKindsAreNamedAloneOrByTheirPopulation(t *testing.T) {
	for names, want := range map[string]int{"links/far": 1, "faults": len(faultKinds), "faults faults/lone search/cluster": len(faultKinds) + 1, "far": 0, "links/": 0} {
		if kinds, err := Kinds(strings.Fields(names)...); len(kinds) != want || (err != nil) != (want == 0) {
			t.Errorf("%q gives %d kinds and %v, want %d", names, len(kinds), err, want)
		}
	}
}
