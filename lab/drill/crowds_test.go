package drill

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

func TestOnlyClientsWhoseLinksALoopCanEmulateJoinACrowd(t *testing.T) {
	const rest = `
links: {own: {capacity: 5Mbps, loss: {rate: 1%}}, office: {shared: true}, modern: {capacity: 5Mbps, queue: {kind: fq_codel}}}
cameras: [{name: cam, path: [own]}]
viewers: [{name: v, watch: {cameras: cam}, `
	for viewer, want := range map[string]int{
		"path: [own], hop_every: 5s": 2,
		"path: [own, office]":        1,
		"path: [modern]":             1,
		"carrier: websocket":         1,
		"rebind_every: 5s":           1,
		"client: chromium":           0, // its camera must send pictures
	} {
		if got := Crowded(parse(t, rest+viewer+"}]")); got != want {
			t.Errorf("%s: %d of the viewer and its camera join, want %d", viewer, got, want)
		}
	}
}

// story keeps what shows that a crowd's clients followed their scripts.
type story struct {
	witness
	captured map[uint32]record.Capture // by digest
	dropped  map[int]int               // by viewer
}

func (s *story) Capture(e record.Capture) {
	s.Sink.Capture(e)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.captured[e.Digest] = e
}

func (s *story) Drop(e record.Drop) {
	s.Sink.Drop(e)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped[e.Viewer]++
}

// A busy machine can only make frames older, so nothing here depends on one that keeps up.
func TestACrowdsClientsKeepTheirLinksClocksAndScripts(t *testing.T) {
	s := testkit.Must(scenario.Parse("test.yaml", []byte(`
duration: 12s
zones: [{name: eu/a}, {name: us/a, relays: 0}]
distances: [{between: [eu, us], delay: 40ms}]
links: {up: {delay: 15ms}, home: {delay: 10ms}, lossy: {delay: 10ms, loss: {rate: 5%}}, office: {shared: true, delay: 10ms}}
cameras: [{name: cam, in: eu, count: 2, path: [up], layers: [300kbps], clock: {offset: [-3s, 3s], drift_ppm: 100}}]
viewers:
  - {name: far, in: us, path: [home], watch: {cameras: cam}, join: {over: 1s}, clock: {offset: -2s}}
  - {name: lossy, in: eu, path: [lossy], watch: {cameras: cam}, join: {over: 1s}}
  - {name: restless, in: eu, path: [home], watch: {cameras: cam}, join: {over: 1s}}
  - {name: apart, in: eu, path: [office], watch: {cameras: cam}, join: {over: 1s}}`), scenario.Options{}))
	const far, lossy, restless, leaves = 0, 1, 2, 10 * time.Second
	s.Viewers[restless].Watches, s.Viewers[restless].Leave = []scenario.Watch{{Camera: 0}, {At: 5 * time.Second, Camera: 1}}, leaves
	checker := check.New(s)
	seen := &story{witness: witness{Sink: checker}, captured: map[uint32]record.Capture{}, dropped: map[int]int{}}
	timing, err := Run(t.Context(), s, seen, Options{Command: asRelay, Logs: t.ArtifactDir(), Crowds: true})
	if err != nil {
		t.Fatal(err)
	}
	result := checker.Finish()
	t.Log(timing)

	shown := map[int]map[int]bool{} // by viewer, the cameras
	for _, d := range seen.deliveries {
		frame, least := seen.captured[d.Digest], 25*time.Millisecond
		if d.Viewer == far {
			least += 40 * time.Millisecond
		}
		if age := d.At - frame.At; age < least || d.Viewer == restless && d.At > leaves+time.Second {
			t.Fatalf("viewer %d was shown a frame at %v that was %v old", d.Viewer, d.At, age)
		}
		if shown[d.Viewer] == nil {
			shown[d.Viewer] = map[int]bool{}
		}
		shown[d.Viewer][frame.Camera] = true
	}
	if len(shown) != len(s.Viewers) || len(shown[restless]) != 2 {
		t.Errorf("viewers were shown these cameras: %v", shown)
	}
	if len(seen.dropped) != 1 || seen.dropped[lossy] == 0 || result.Groups["lossy"].Bytes.Repair == 0 {
		t.Errorf("links dropped %v, and %v bytes were repaired", seen.dropped, result.Groups["lossy"].Bytes.Repair)
	}
	if tally := result.Promises[check.Decodable.String()]; tally.Checked != int64(len(seen.deliveries)) || tally.Broke() {
		t.Errorf("of %d frames: %+v", len(seen.deliveries), tally)
	}
}
