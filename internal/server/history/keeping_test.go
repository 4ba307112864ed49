package history

import (
	"bytes"
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/control"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/server/durable"
)

func named(name string, id session.ID) Sample {
	return Sample{Viewer: Viewer{Session: id, Viewing: name, Name: name, Camera: "drone"}, Status: best}
}

// savedViewings returns a file of three viewings, on a line each or all on one.
func savedViewings(t *testing.T, apart bool) []byte {
	s := roomy("a")
	file := NewFile(t.TempDir(), s)
	for i, name := range []string{"ada", "bob", "eve"} {
		play(play(s, 10*i, 10*i+5, named(name, session.ID(i))), 10*i+6, 10*i+9)
		if apart || name == "eve" {
			if err := file.Save(); err != nil {
				t.Fatal(err)
			}
		}
	}
	return testkit.Must(os.ReadFile(file.file.Path))
}

func TestAFlippedBitCostsAtMostOneViewingAndTheAnswerSaysSo(t *testing.T) {
	truth := []string{"eve: 20-25 good@a", "bob: 10-15 good@a", "ada: 0-5 good@a"}
	for _, apart := range []bool{true, false} {
		whole := savedViewings(t, apart)
		for i := range whole {
			text, s := bytes.Clone(whole), roomy("a")
			text[i] ^= 1 << (i % 8)
			_ = NewFile("", s).read(bytes.NewReader(text)) // some flips do no harm
			answer := search(Query{Interval: between(0, 29)}, []session.Address{"a"}, s)
			invented := slices.ContainsFunc(answer.Viewings, func(v Viewing) bool { return !slices.Contains(truth, story(Answer{Viewings: []Viewing{v}})) })
			if n := len(answer.Viewings); invented || n < 2 || n == 2 && len(answer.Gaps) == 0 {
				t.Fatalf("with byte %d damaged, the answer is: %s", i, story(answer))
			}
		}
	}
}

func TestADamagedFileIsKeptAndItsSuccessorHasWhatWasWhole(t *testing.T) {
	directory, damaged := t.TempDir(), bytes.Replace(savedViewings(t, true), []byte(`"name":"ada"`), []byte(`"name";"ada"`), 1)
	if err := os.WriteFile(filepath.Join(directory, fileName), damaged, 0o600); err != nil {
		t.Fatal(err)
	}
	file, again := NewFile(directory, roomy("a")), roomy("a")
	if file.Load() == nil || file.Save() != nil || NewFile(directory, again).Load() != nil {
		t.Fatal("only the first load should fail")
	}
	if got := story(search(Query{Interval: between(0, 29)}, nil, again)); got != "eve: 20-25 good@a bob: 10-15 good@a lacks a 0-19" {
		t.Error(got)
	}
	kept := testkit.Must(filepath.Glob(filepath.Join(directory, "*.damaged-*")))
	if len(kept) != 1 || !bytes.Equal(testkit.Must(os.ReadFile(kept[0])), damaged) {
		t.Errorf("what is kept of the damaged file is %v", kept)
	}
}

func TestAViewingOutlastsAnyNumberOfRestarts(t *testing.T) {
	for restarts, want := range map[int]string{300: "ada: 0-5 good@a", mostIntervals + 1: "ada: 0-5 good@a lacks a 0-5"} {
		s := play(roomy("a"), 0, 5, named("ada", 1))
		var runs Times
		for i := 1; i <= restarts; i++ {
			runs = append(runs, between(10*i, 10*i+1))
		}
		s.Apply(Batch{Held: Holdings{"a": runs}})
		if got := story(search(Query{Interval: between(0, 5)}, nil, s)); got != want {
			t.Errorf("after %d: %s", restarts, got)
		}
	}
}

func TestAClockThatIsWrongForAWhileCostsNoHistory(t *testing.T) {
	const year = int(365 * 24 * time.Hour / time.Second)
	for _, wrongBy := range []int{year, -year} {
		running := play(play(roomy("a"), 0, 5, named("ada", 1)), 6, 4000)
		for _, s := range []*Store{copyAll(roomy("a"), running, Selection{}), running} { // the first has just started
			play(play(s, wrongBy, wrongBy+1800), 6000, 10_000)
			if got := story(search(Query{Interval: between(0, 5)}, nil, s)); got != "ada: 0-5 good@a" {
				t.Errorf("after half an hour of a clock that was %d s ahead: %q", wrongBy, got)
			}
		}
	}
}

func TestARelayThatIsGoneStillHasKeepers(t *testing.T) {
	members := []Member{{"b", "x"}, {"d", "x"}, {"f", "y"}}
	for relay, want := range map[session.Address]string{"a": "b f", "b": "d f b", "e": "f b", "g": "b f"} {
		if got := spaced(Holders(members, relay)); got != want {
			t.Errorf("%s is held by %q, want %q", relay, got, want)
		}
	}
}

func TestAViewingHasOnlyTimeThatWasWatched(t *testing.T) {
	on := func(camera string, id session.ID, status control.Status) Sample {
		return Sample{Viewer: Viewer{Session: id, Viewing: "v1", Name: "ada", Camera: camera}, Status: status}
	}
	hopped := func() *Store {
		return play(play(play(roomy("a"), 0, 5, on("drone", 1, best)), 6, 14, on("mast", 2, best)), 15, 20, on("drone", 3, best))
	}
	for _, tc := range []struct {
		rule, camera string
		store        *Store
		want         string
	}{
		{"a hop back is another viewing", "", hopped(), "ada: 15-20 good@a ada: 6-14 good@a ada: 0-5 good@a"},
		{"also in a search for one camera", "drone", hopped(), "ada: 15-20 good@a ada: 0-5 good@a"},
		{"a viewer's outage is no lost record", "", play(play(play(play(roomy("a"), 0, 5, on("drone", 1, best)), 6, 7, on("drone", 1, unheard)), 8, 14), 15, 20, on("drone", 2, best)),
			"ada: 0-5 good@a 5-7 stopped@a 7-15 stopped 15-20 good@a"},
		{"a relay may wake with a viewer who has left", "", play(play(play(roomy("a"), 0, 5, on("drone", 1, best)), 15, 15, on("drone", 1, best)), 16, 20),
			"ada: 0-5 good@a lacks a 5-15"},
	} {
		if got := story(search(Query{Interval: between(0, 20), Camera: tc.camera}, nil, tc.store)); got != tc.want {
			t.Errorf("%s:\n got %s\nwant %s", tc.rule, got, tc.want)
		}
	}
}

func TestAFileThatIsReplacedUnderItsRelayIsWrittenAnew(t *testing.T) {
	s, again, directory := play(roomy("a"), 0, 5, named("ada", 1)), roomy("a"), t.TempDir()
	k := durable.Keep(NewFile(directory, s), time.Hour, slog.New(slog.DiscardHandler))
	if err := cmp.Or(k.Flush(t.Context()), os.Truncate(filepath.Join(directory, fileName), 0), k.Stop(t.Context()), NewFile(directory, again).Load()); err != nil {
		t.Fatal(err)
	}
	if got := story(search(Query{Interval: between(0, 5)}, nil, again)); got != "ada: 0-5 good@a" {
		t.Errorf("after a restart the answer is %q", got)
	}
}
