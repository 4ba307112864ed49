package record

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/lab/scenario"
)

// log is a Sink that keeps everything.
type log []any

func (l *log) Capture(e Capture)  { *l = append(*l, e) }
func (l *log) Carry(e Carry)      { *l = append(*l, e) }
func (l *log) Send(e Send)        { *l = append(*l, e) }
func (l *log) Drop(e Drop)        { *l = append(*l, e) }
func (l *log) Watch(e Watch)      { *l = append(*l, e) }
func (l *log) Deliver(e Delivery) { *l = append(*l, e) }
func (l *log) Draw(e Draw)        { *l = append(*l, e) }
func (l *log) Fault(e Fault)      { *l = append(*l, e) }
func (l *log) Status(e Status)    { *l = append(*l, e) }

func small(t testing.TB, seed uint64) *scenario.Scenario {
	s, err := scenario.Parse("small.yaml", []byte(`
name: small
duration: 60s
relays: 3
cameras: [{name: cam, count: 2, path: []}]
viewers: [{name: v, count: 4, path: [], watch: {cameras: cam}}]
`), scenario.Options{Seed: &seed})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func write(t *testing.T, s *scenario.Scenario, events func(Sink)) string {
	path := filepath.Join(t.TempDir(), "record.gz")
	w, err := Create(path, s)
	if err != nil {
		t.Fatal(err)
	}
	events(w)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func replay(t *testing.T, paths ...string) (events log, err error) {
	r, err := Open(paths...)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	err = r.Replay(t.Context(), &events, func(time.Duration) {})
	return events, err
}

func TestEveryEventSurvivesTheFile(t *testing.T) {
	var want log
	path := write(t, small(t, 1), func(file Sink) {
		s := Tee(file, &want)
		s.Capture(Capture{1, 1, 2, math.MaxUint32, true, 5000, Digest([]byte("frame"))})
		s.Carry(Carry{2, 1, NoRelay, 2, Repair, 7, 1200})
		s.Send(Send{3, 3, 2, math.MaxUint64, 1, Padding, 8, 1100, 0})
		s.Send(Send{3, 3, 2, 1, 1, Video, 8, 1100, MaxConnections - 1})
		s.Drop(Drop{4, NoViewer, 1, 2, true})
		s.Watch(Watch{4, 3, NoCamera})
		s.Deliver(Delivery{5, 3, 2, 9, 10, 11, 12})
		s.Draw(Draw{5, 3, true, 1, 2, math.MaxUint32})
		s.Fault(Fault{6, 1, Isolate, true, Viewers, Inbound, ""})
		s.Status(Status{7, 3, 4_000_000, 3_000_000, -5, 6})
	})
	if got, err := replay(t, path); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read back %v, %v; want %v", got, err, want)
	}
}

func TestRecordsOfSeveralMachinesMergeInTimeOrder(t *testing.T) {
	s := small(t, 1)
	watches := func(seconds ...time.Duration) func(Sink) {
		return func(to Sink) {
			for _, n := range seconds {
				to.Watch(Watch{At: n * time.Second})
			}
		}
	}
	var want log
	watches(1, 2, 3, 4, 5, 30)(&want)
	got, err := replay(t, write(t, s, watches(1, 5, 3, 30)), write(t, s, watches(2, 4)))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("read back %v, %v; want %v", got, err, want)
	}
	if _, err := replay(t, write(t, s, watches()), write(t, small(t, 2), watches())); err == nil {
		t.Error("records of two different runs were merged")
	}
}

func TestABadRecordSaysWhereAndWhat(t *testing.T) {
	header, err := json.Marshal(small(t, 1))
	if err != nil {
		t.Fatal(err)
	}
	start := magic + "\nscenario " + string(header) + "\n"
	for text, want := range map[string]string{
		"name: a scenario\n":                        "bad:1: not a record",
		magic + "\nscenario {}\nend\n":              "bad:2: scenario: it needs a duration",
		start + "watch 0 0 0\n":                     `bad:4: the record stops before its "end" line`,
		start + "watch 0 4 0\nend\n":                `bad:3: watch: viewer is "4"; it must be a whole number from 0 to 3`,
		start + "watch 0 0\nend\n":                  `bad:3: watch: camera is ""`,
		start + "watch 0 0 0 0\nend\n":              `bad:3: watch: "0" is left over`,
		start + "capture 0 0 3 0 0 1 1\nend\n":      `bad:3: capture: layer is "3"`,
		start + "fault 0 0 0 crash all both\nend\n": `bad:3: fault: action is "crash"`,
		start + "drop 0 -1 -1 -1 1\nend\n":          `bad:3: drop: it must name a viewer or a camera`,
		start + "glance 0\nend\n":                   `bad:3: "glance" is no kind of event`,
	} {
		path := filepath.Join(t.TempDir(), "bad")
		if err := os.WriteFile(path, []byte(text), 0o666); err != nil {
			t.Fatal(err)
		}
		if _, err := replay(t, path); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestTheDigestIsCRC32C(t *testing.T) {
	if got := Digest([]byte("123456789")); got != 0xe3069283 {
		t.Errorf("digest of the standard check string = %#x", got)
	}
}

func FuzzParse(f *testing.F) {
	for _, line := range []string{"capture 1 1 2 3 1 5000 77", "send 3 3 2 1 1 2 8 1100", "fault 6 -1 0 control_down all both"} {
		f.Add(line)
	}
	s := small(f, 1)
	f.Fuzz(func(t *testing.T, line string) {
		if e, err := parse(line, s); err == nil {
			e.tell(&log{})
		}
	})
}

func TestPlacesAndTheirFaultsSurviveTheFile(t *testing.T) {
	s, err := scenario.Parse("places.yaml", []byte(`
duration: 60s
zones: [{name: eu/a}, {name: ship/in, behind: dish}]
distances: [{between: [eu, ship], delay: 40ms}]
links: {dish: {capacity: 8Mbps}}
cameras: [{name: cam, in: ship/in, paths: [[], [dish]]}]`), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	want := log{Fault{1, NoRelay, Split, false, Cluster, Both, "ship/in"}, Fault{2, 0, Kill, false, All, Both, "eu"}}
	path := write(t, s, func(to Sink) {
		for _, f := range want {
			to.Fault(f.(Fault))
		}
	})
	if got, err := replay(t, path); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("read back %v, %v; want %v", got, err, want)
	}
	r, _ := Open(path) // it has just been opened
	if r.Close(); !reflect.DeepEqual(r.Scenario, s) {
		t.Errorf("the scenario came back as %+v", r.Scenario)
	}
	for _, zone := range []scenario.Place{"", "us"} {
		if _, err := replay(t, write(t, s, func(to Sink) { to.Fault(Fault{Relay: NoRelay, Do: Split, Zone: zone}) })); err == nil {
			t.Errorf("a split of %q was taken", zone)
		}
	}
}

func TestARecordFromBeforePlacesOpens(t *testing.T) {
	events, err := replay(t, "testdata/one-place.gz")
	if err != nil || !slices.Contains(events, any(Fault{time.Second, 1, Pause, false, All, Both, ""})) {
		t.Errorf("its pause is not among the %d events read: %v", len(events), err)
	}
}
