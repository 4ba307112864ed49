package search

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// Designs are held to figures that were measured on these cases. A new kind
// adds a line to the file; a kind that must change takes a new name.
func TestAKindAlwaysGivesTheSameCases(t *testing.T) {
	pinned := strings.Split(string(testkit.Must(os.ReadFile("testdata/kinds.txt"))), "\n")
	for _, k := range testkit.Must(Kinds(Populations...)) {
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

func TestKindsAreNamedAloneOrByTheirPopulation(t *testing.T) {
	for names, want := range map[string]int{"links/far": 1, "faults": len(faultKinds), "faults faults/lone search/cluster": len(faultKinds) + 1, "far": 0, "links/": 0} {
		if kinds, err := Kinds(strings.Fields(names)...); len(kinds) != want || (err != nil) != (want == 0) {
			t.Errorf("%q gives %d kinds and %v, want %d", names, len(kinds), err, want)
		}
	}
}
