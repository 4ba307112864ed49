package survey

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
)

// madeUp returns so many cases of each kind, which only a scripted contender can run.
func madeUp(each int, kinds ...string) (cases []*Case) {
	for _, kind := range kinds {
		for seed := range uint64(each) {
			cases = append(cases, &Case{Kind: kind, Seed: seed, Digest: fmt.Sprint(kind, seed), work: 1})
		}
	}
	return cases
}

// scripted is a contender whose cases have this good picture, and break a promise below 99%.
func scripted(name string, good func(*Case) float64) Contender {
	return Contender{name, func(_ context.Context, c *Case) (Outcome, error) {
		o := Outcome{Good: good(c), Viewers: []Cohort{{100, good(c)}}}
		if o.Good < 0.99 {
			o.Broken = []string{"right_layer"}
		}
		return o, nil
	}}
}

func run(t *testing.T, cases []*Case, contenders ...Contender) *Survey {
	return testkit.Must(Run(t.Context(), cases, contenders, Options{Workers: 3}))
}

func near(a, b float64) bool { return math.Abs(a-b) < 1e-9 }

func TestPairingShowsASmallLossAmongCasesThatDifferWidely(t *testing.T) {
	hardness := func(c *Case) float64 { return 1 - float64(c.Seed)/50 }
	s := run(t, madeUp(40, "a/same", "a/worse"), scripted("new", func(c *Case) float64 {
		if c.Kind == "a/worse" {
			return hardness(c) - 0.001*float64(c.Seed%5)
		}
		return hardness(c)
	}), scripted("old", hardness))
	same, worse := s.Kinds[0].Figures["good"], s.Kinds[1].Figures["good"]
	if same.Verdict != "" || worse.Verdict != "worse" || !near(worse.Difference, -0.002) || worse.Interval.Low < -0.003 {
		t.Errorf("got %+v and %+v, %+v", same, worse, worse.Interval)
	}
}

func TestAnIntervalHoldsTheTrueDifferenceNineteenTimesInTwenty(t *testing.T) {
	const surveys, cases, ours, theirs = 200, 40, 0.2, 0.3
	random, draws, held := rand.New(rand.NewPCG(1, 2)), resample(cases), 0
	for range surveys {
		sides := make([][]Outcome, 2)
		for side, chance := range []float64{ours, theirs} {
			sides[side] = make([]Outcome, cases)
			for i := range sides[side] {
				if random.Float64() < chance {
					sides[side][i].Broken = []string{"steady"}
				}
			}
		}
		if i := measures[0].figure(sides, draws).Interval; i.Low-1e-9 <= ours-theirs && ours-theirs <= i.High+1e-9 {
			held++
		}
	}
	if held < 0.92*surveys || held > 0.98*surveys {
		t.Errorf("%d of %d intervals held it", held, surveys)
	}
}

func TestOneBadCaseIsNoEvidenceHoweverManyViewersItHas(t *testing.T) {
	s := run(t, madeUp(20, "a/b"),
		scripted("new", func(c *Case) float64 { return float64(min(c.Seed, 1)) }), scripted("old", func(*Case) float64 { return 1 }))
	for key, f := range s.Totals[0].Figures {
		if f.Verdict != "" {
			t.Errorf("%s is called %s", key, f.Verdict)
		}
	}
	if worst := s.worst(10); len(worst) != 1 || worst[0].Seed != 0 {
		t.Errorf("the cases that got worst are %v", worst)
	}
}

func TestTheWorstPercentIsOfAllViewersTogether(t *testing.T) {
	for rule, tc := range map[string]struct {
		viewers [][]Cohort
		want    float64
	}{
		"it is at least five":           {[][]Cohort{{{1, 0}, {9, 1}}, {{1, 0.5}, {9, 1}}}, 3.5 / 5},
		"it is ten of a thousand":       {[][]Cohort{{{4, 0.5}, {496, 1}}, {{500, 0.9}}}, (4*0.5 + 6*0.9) / 10},
		"it is all, if there are fewer": {[][]Cohort{{{2, 0.5}}}, 0.5},
	} {
		var outcomes []Outcome
		var once []int
		for _, viewers := range tc.viewers {
			outcomes, once = append(outcomes, Outcome{Viewers: viewers}), append(once, 1)
		}
		if got := worstPercent(outcomes)(once); !near(got, tc.want) {
			t.Errorf("%s: got %v, want %v", rule, got, tc.want)
		}
	}
}

func TestAnOutcomeKeepsTheTwoReadingsApart(t *testing.T) {
	f := check.Figures{Viewers: 4, Promises: map[string]check.Tally{"steady": {Stricter: 1}}, Laggards: []check.Laggard{{Good: 0.5}}}
	f.GoodPicture.Mean, f.GoodPicture.Ranked = 0.875, 4
	o := outcomeOf(&check.Result{Figures: f, Groups: map[string]check.Figures{"view": f}})
	if o.Broken != nil || len(o.Stricter) != 1 || o.Groups != 1 || o.GroupsBroken != 0 || !reflect.DeepEqual(o.Viewers, []Cohort{{1, 0.5}, {3, 1}}) {
		t.Errorf("got %+v", o)
	}
}

func TestACaseThatOneSideCannotRunCountsForNeither(t *testing.T) {
	old := Contender{"old", func(_ context.Context, c *Case) (Outcome, error) {
		if c.Kind == "a/shaper" {
			return Outcome{}, errors.New("unknown key")
		}
		return Outcome{Good: 1, FirstReading: true}, nil
	}}
	s := run(t, madeUp(3, "a/plain", "a/shaper"), scripted("new", func(*Case) float64 { return 0.5 }), old)
	var text strings.Builder
	s.Print(&text)
	_, comparesStricter := s.Totals[0].Figures["broken_stricter"]
	if s.Err() != nil || s.Totals[0].Cases != 3 || comparesStricter || !strings.Contains(text.String(), "old could not run 3 of a/shaper. Seed 0: unknown key") {
		t.Errorf("got %v and\n%s", s.Err(), &text)
	}
	if err := s.Write(t.TempDir()); err != nil {
		t.Error(err)
	}
	if run(t, madeUp(3, "a/plain", "a/shaper"), old).Err() == nil {
		t.Error("the design in question failed, and the survey passed")
	}
}

func TestAnotherBuildIsRunByItsSimCommand(t *testing.T) {
	for script, want := range map[string]Outcome{
		`echo '{"promises": {"steady": {"violations": 1}}}' > $4/report.json; exit 1`: {Broken: []string{"steady"}, FirstReading: true},
		`echo "steadycast: $2:7: encoder: unknown key" >&2; exit 2`:                   {Failure: "line 7: encoder: unknown key"},
		`echo "panic: oops" >&2; echo "goroutine 1" >&2; exit 2`:                      {Failure: "panic: oops"},
		`exit 3`: {Failure: "exit status 3"},
	} {
		binary := filepath.Join(t.TempDir(), "old")
		if err := os.WriteFile(binary, []byte("#!/bin/sh\n"+script), 0o777); err != nil {
			t.Fatal(err)
		}
		if got := run(t, madeUp(1, "a/b"), Build(binary)).Cases[0].Outcomes[0]; !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, want %+v", script, got, want)
		}
	}
}

func TestASavedSurveyStandsInOnlyForTheSameCases(t *testing.T) {
	dir, design := t.TempDir(), scripted("then", func(c *Case) float64 { return 1 / float64(c.Seed+1) })
	if err := run(t, madeUp(3, "a/b"), design).Write(dir); err != nil {
		t.Fatal(err)
	}
	cases := madeUp(4, "a/b")
	cases[0].Digest = "changed since"
	s := run(t, cases, design, testkit.Must(Saved(filepath.Join(dir, "survey.json"))))
	if all := s.Totals[0]; all.Cases != 2 || all.Figures["good"].Difference != 0 {
		t.Errorf("got %+v", all)
	}
}

func TestTheGateAllowsForLuckAndOnlyTightens(t *testing.T) {
	design := func(luck uint64, loss float64) Contender {
		return scripted("", func(c *Case) float64 { return 0.9 - loss + 0.01*rand.New(rand.NewPCG(c.Seed, luck)).Float64() })
	}
	survey := func(contenders ...Contender) *Survey { return run(t, madeUp(30, "a/a", "b/b"), contenders...) }
	limits, file, today := Limits{}, filepath.Join(t.TempDir(), "limits.yaml"), survey(design(1, 0), design(2, 0))
	limits.Tighten(today)
	if err := limits.Write(file, today); err != nil {
		t.Fatal(err)
	}
	limits = testkit.Must(ReadLimits(file))
	if err := limits.Check(survey(design(3, 0))); err != nil {
		t.Errorf("other luck fails: %v", err)
	}
	limits.Tighten(survey(design(1, 0.01), design(2, 0.01)))
	if limits.Check(survey(design(3, 0.01))) == nil {
		t.Error("a worse design passes")
	}
	if limits.Check(run(t, madeUp(30, "a/a"), design(1, 0))) == nil {
		t.Error("a survey that lacks a population passes")
	}
	limits.Tighten(survey(design(1, -0.01), design(2, -0.01)))
	if limits.Check(today) == nil {
		t.Error("a gain was not kept")
	}
}

func TestProgressInALogIsAPlainLineNowAndThen(t *testing.T) {
	var log strings.Builder
	bar := Bar{Out: &log}
	for done := 1; done <= 80; done++ {
		bar.Show(Progress{done, 80, float64(done) / 80}, time.Duration(done)*time.Second)
	}
	if want := "37%, 30 of 80 runs; about 50s to go\n75%, 60 of 80 runs; about 20s to go\n"; log.String() != want {
		t.Errorf("got %q", &log)
	}
}
