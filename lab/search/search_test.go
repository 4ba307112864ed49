package search

import (
	"strings"
	"testing"

	"github.com/steadycast/steadycast/lab/check"
)

func TestEveryPlanIsAValidScenario(t *testing.T) {
	for seed := range uint64(200) {
		scope := Scope{Shared: seed%2 == 0, Faults: seed%3 == 0, Cluster: seed%5 == 0, Crowds: seed%4 == 1, Uplinks: seed%5 == 1, Encoders: seed%5 == 2}
		p := Generate(seed, scope)
		if _, err := p.Scenario(); err != nil {
			t.Fatalf("%v, in\n%v", err, p)
		}
		if p.String() != Generate(seed, scope).String() {
			t.Fatalf("seed %d gives two plans", seed)
		}
	}
}

func TestAFailureIsCutDownToItsCause(t *testing.T) {
	// This system fails at 12 s whenever some link has both jitter and loss.
	judge := func(p Plan) (*check.Result, error) {
		s, err := p.Scenario()
		if err != nil {
			return nil, err
		}
		result := &check.Result{Figures: check.Figures{Promises: map[string]check.Tally{}}}
		for _, v := range s.Viewers {
			if link := s.Links[v.Path[0]].Spec; link.Jitter > 0 && link.Loss.Rate > 0 {
				result.Promises["steady"] = check.Tally{Violations: 1, Examples: []check.Violation{{At: 12}}}
			}
		}
		return result, nil
	}
	found := 0
	for seed := range uint64(6) {
		findings, err := Try(Generate(seed, Scope{Faults: true}), judge)
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range findings {
			found++
			p := f.Plan
			if text := p.String(); f.Promise != check.Steady || len(p.viewers) != 1 || len(p.viewers[0].link) != 2 ||
				!strings.Contains(text, "duration: 17s\nrelays: 1\n") || strings.Count(text, "\n") != 10 {
				t.Errorf("%v is broken by more than it takes:\n%s", f.Promise, text)
			}
		}
	}
	if found == 0 {
		t.Error("nothing was found")
	}
}
