package drill

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/protocol/session"
	"github.com/steadycast/steadycast/internal/protocol/wire"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// The test binary doubles as the drill's relay.
var asRelay = []string{os.Args[0], "as-relay"}

func TestMain(m *testing.M) {
	if !slices.Equal(os.Args, asRelay) {
		os.Exit(m.Run())
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	if err := ServeRelay(ctx, nil, os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
	}
}

// witness keeps the faults and deliveries on their way to the checker.
type witness struct {
	record.Sink
	mu         sync.Mutex
	faults     []record.Fault
	deliveries []record.Delivery
}

func (w *witness) Fault(f record.Fault) {
	w.Sink.Fault(f)
	w.mu.Lock()
	defer w.mu.Unlock()
	if !f.Over {
		w.faults = append(w.faults, f)
	}
}

func (w *witness) Deliver(d record.Delivery) {
	w.Sink.Deliver(d)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.deliveries = append(w.deliveries, d)
}

// servers returns the relay that last gave each viewer a frame between two times.
func (w *witness) servers(from, until time.Duration) map[int]int {
	servers := map[int]int{}
	for _, d := range w.deliveries {
		if from <= d.At && d.At < until {
			servers[d.Viewer] = d.Relay
		}
	}
	return servers
}

func TestViewersOutliveAKillAPauseAndACut(t *testing.T) {
	s, err := scenario.Load("testdata/faults.yaml", scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	checker := check.New(s)
	seen := &witness{Sink: checker}
	timing, err := Run(t.Context(), s, seen, Options{Command: asRelay, Logs: t.ArtifactDir(), Progress: t.Output()})
	if err != nil {
		t.Fatal(err)
	}
	result := checker.Finish()
	t.Log(timing)

	// On any machine: each fault hits somebody, who gets a picture from elsewhere.
	if len(seen.faults) != len(s.Faults) {
		t.Fatalf("%d of %d faults struck", len(seen.faults), len(s.Faults))
	}
	for _, f := range seen.faults {
		const betweenFaults = 6 * time.Second
		before, after, hit := seen.servers(f.At-time.Second, f.At), seen.servers(f.At+time.Second, f.At+betweenFaults), 0
		for viewer, relay := range before {
			if relay != f.Relay {
				continue
			}
			hit++
			if now, ok := after[viewer]; !ok || now == f.Relay {
				t.Errorf("viewer %d did not move after the %s of relay %d", viewer, f.Do, f.Relay)
			}
		}
		if hit == 0 {
			t.Errorf("the %s of relay %d hit nobody", f.Do, f.Relay)
		}
	}
	// A slow machine may cost time, but never a right answer.
	for _, p := range []check.Promise{check.Decodable, check.OneFeed, check.SafeRestart, check.KeyframeBudget, check.Fresh, check.Failover} {
		t.Run(p.String(), func(t *testing.T) {
			tally := result.Promises[p.String()]
			switch {
			case tally.Checked > 0 && tally.Violations == 0:
			case (p == check.Fresh || p == check.Failover) && timing.excuses(tally, seen):
				testkit.Unjudged(t, fmt.Sprintf("%+v, but %v", tally, timing))
			default:
				t.Errorf("%+v", tally)
			}
		})
	}
	if _, err := syscall.Wait4(-1, nil, syscall.WNOHANG, nil); !errors.Is(err, syscall.ECHILD) {
		t.Error("the drill left a process behind")
	}
}

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse("test.yaml", []byte("duration: 1m\n"+text), scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestARelayThatStopsByItselfEndsTheRun(t *testing.T) {
	s := parse(t, "cameras: [{name: cam}]")
	_, err := Run(t.Context(), s, check.New(s), Options{Command: []string{"false"}})
	if err == nil || !strings.Contains(err.Error(), "relay 0 stopped by itself") {
		t.Errorf("got %v", err)
	}
}

func TestPartsKeepAQueueTogetherAndViewersWithTheirCamera(t *testing.T) {
	s := parse(t, `
links: {office: {shared: true}, own: {}}
cameras: [{name: cam, count: 6, path: [own]}]
viewers:
  - {name: office, count: 20, path: [own, office], watch: {cameras: cam}}
  - {name: home, count: 20, path: [own], watch: {cameras: cam}}`)
	cameras, viewers := split(s, 3)
	if want := []int{0, 1, 2, 0, 1, 2}; !slices.Equal(cameras, want) {
		t.Errorf("cameras go to %v, want %v", cameras, want)
	}
	for i, v := range s.Viewers {
		want := cameras[v.Watches[0].Camera]
		if v.Group == "office" {
			want = viewers[0]
		}
		if viewers[i] != want {
			t.Errorf("%s goes to part %d, want %d", v.Name, viewers[i], want)
		}
	}
}

func TestAPartIsJudgedAloneOnlyIfNoViewerLeavesIt(t *testing.T) {
	const cameras = "cameras: [{name: cam, count: 6}]\n"
	s := parse(t, cameras+"viewers: [{name: v, count: 20, watch: {cameras: cam}}]")
	wanted := map[string]string{}
	for _, v := range s.Viewers {
		wanted[v.Name] = s.Cameras[v.Watches[0].Camera].Name
	}
	got := map[string]string{}
	for i := range 3 {
		alone, _ := Part{i, 3}.Alone(s)
		for _, v := range alone.Viewers {
			got[v.Name] += alone.Cameras[v.Watches[0].Camera].Name
		}
	}
	if !maps.Equal(got, wanted) {
		t.Errorf("the parts' viewers watch %v, want %v", got, wanted)
	}
	if _, ok := (Part{0, 3}).Alone(parse(t, cameras+"viewers: [{name: v, count: 20, watch: {cameras: cam}, hop_every: 10s}]")); ok {
		t.Error("viewers who hop between parts can be judged without the other parts' captures")
	}
}

func TestOptionsThatCannotWorkSayWhy(t *testing.T) {
	s := parse(t, "cameras: [{name: cam}]\nfaults: [{at: 1s, do: kill, relay: busiest}]")
	one, soon := []string{"http://relay.example"}, time.Now().Add(time.Hour)
	for want, o := range map[string]Options{
		"name them with --relays": {Part: Part{0, 2}},
		"--relays names 2":        {Relays: slices.Repeat(one, 2)},
		"give --start":            {Relays: one},
		"a few seconds ahead":     {Relays: one, Start: time.Unix(1, 0)},
		"by number":               {Relays: one, Start: soon},
	} {
		if err := o.Check(s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestATapTellsPacketsApartByTheirHeaders(t *testing.T) {
	repairs := repairTypes("a=rtpmap:96 VP8/90000\r\na=rtpmap:97 rtx/90000\r\n")
	ext := session.Extensions{TransportSeq: 3}
	video, rtx := wire.Header{PayloadType: 96, Marker: true, Timestamp: 7}, wire.Header{PayloadType: 97, Timestamp: 7}
	for want, datagram := range map[record.Kind][]byte{
		record.Video: video.Append(nil, ext), record.Repair: rtx.AppendRTX(nil, ext, 1), record.Padding: rtx.AppendPadding(nil, ext, 500),
	} {
		if got, ok := classify(datagram, repairs); !ok || got.kind != want || got.stamp != 7 || int(got.size) != 28+len(datagram) {
			t.Errorf("got %+v, want kind %d", got, want)
		}
	}
	for _, datagram := range [][]byte{wire.AppendPLI(nil, 1), make([]byte, 20), {0x80}} {
		if _, ok := classify(datagram, repairs); ok {
			t.Errorf("% x passed for RTP", datagram)
		}
	}
}

func TestABusyMachineIsCalledOut(t *testing.T) {
	for _, tc := range []struct {
		rule            string
		lateMillis, per int64 // of 100,000 packets
		want            bool
	}{
		{"a rare hiccup is fine", 50, 100, true},
		{"frequent ones are jitter", 10, 101, false},
		{"one stall is half a freeze", 100, 1, false},
	} {
		var timing Timing
		timing.packets[0], timing.packets[tc.lateMillis] = 100_000-tc.per, tc.per
		if timing.Trusted() != tc.want || strings.Contains(timing.String(), "TOO BUSY") == tc.want {
			t.Errorf("%s: %v", tc.rule, timing)
		}
	}
}

func TestAStarvedBrowserIsCalledOut(t *testing.T) {
	const ms = time.Millisecond
	for _, tc := range []struct {
		rule        string
		wait, blind time.Duration
		windows     int // of 1,000
		want        bool
	}{
		{"a rare wait is fine", 100 * ms, 100 * ms, 9, true},
		{"frequent ones cost frames", 34 * ms, 0, 10, false},
		{"one long wait is half a freeze", 101 * ms, 0, 1, false},
		{"and so is a long look away", 0, 101 * ms, 0, false},
	} {
		timing := Timing{browsers: &strain{blind: tc.blind}}
		timing.browsers.note(append(slices.Repeat([]time.Duration{tc.wait}, tc.windows), make([]time.Duration, 1000-tc.windows)...))
		if timing.Trusted() != tc.want {
			t.Errorf("%s: %v", tc.rule, timing)
		}
	}
}
