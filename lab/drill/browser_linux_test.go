package drill

import (
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/check"
	"github.com/steadycast/steadycast/lab/record"
	"github.com/steadycast/steadycast/lab/scenario"
)

// onlooker keeps a browser's intact pictures, and which relays sent to it.
type onlooker struct {
	record.Sink
	browser int

	mu      sync.Mutex
	draws   []record.Draw
	damaged []int // for each damaged picture, how many intact ones came before it
	sends   []record.Send
}

func (o *onlooker) Draw(d record.Draw) {
	o.Sink.Draw(d)
	if d.Intact {
		o.draws = append(o.draws, d)
	} else {
		o.damaged = append(o.damaged, len(o.draws))
	}
}

func (o *onlooker) Send(s record.Send) {
	o.Sink.Send(s)
	o.mu.Lock()
	defer o.mu.Unlock()
	if s.Viewer == o.browser && s.Kind == record.Video {
		o.sends = append(o.sends, s)
	}
}

// watch runs a scenario whose last viewer is a browser.
func watch(t *testing.T, s *scenario.Scenario, page string) (*onlooker, *check.Result, Timing) {
	t.Helper()
	checker := check.New(s)
	seen := &onlooker{Sink: checker, browser: len(s.Viewers) - 1}
	timing, err := Run(t.Context(), s, seen, Options{Command: asRelay, Logs: t.ArtifactDir(), page: page})
	if err != nil {
		t.Fatal(err)
	}
	t.Log(timing)
	return seen, checker.Finish(), timing
}

// stalled reports whether the machine ever held anything up for half a freeze.
func stalled(t Timing) bool {
	return max(t.packets.Within(1), t.browsers.worstWait, t.browsers.blind) > worstLateness
}

func TestABrowserJoinsHopsAndOutlivesACutBehindItsLink(t *testing.T) {
	t.Parallel()
	s, err := scenario.Load("testdata/browser.yaml", scenario.Options{})
	if err != nil {
		t.Fatal(err)
	}
	const hop = 7 * time.Second
	first, cut, leave := s.Viewers[1].Watches[0].Camera, s.Faults[0].At, s.Viewers[1].Leave
	s.Viewers[0].Watches = []scenario.Watch{{Camera: 1 - first}}
	s.Viewers[1].Watches = append(s.Viewers[1].Watches, scenario.Watch{At: hop, Camera: 1 - first})
	seen, result, timing := watch(t, s, "")

	for _, want := range []struct {
		what        string
		camera      int
		from, until time.Duration
	}{{"its join", first, 0, hop}, {"its hop", 1 - first, hop, cut}, {"the cut", 1 - first, cut + time.Second, leave}} {
		if !slices.ContainsFunc(seen.draws, func(d record.Draw) bool { return d.Camera == want.camera && want.from < d.At && d.At < want.until }) {
			t.Fatalf("the browser drew nothing after %s", want.what)
		}
	}
	senderAt := func(at time.Duration) int {
		return seen.sends[slices.IndexFunc(seen.sends, func(s record.Send) bool { return s.At >= at })].Relay
	}
	if senderAt(cut) == seen.sends[len(seen.sends)-1].Relay {
		t.Error("the browser's video went on through the cut")
	}
	for _, d := range seen.draws {
		sent := slices.IndexFunc(seen.sends, func(s record.Send) bool { return s.Stamp == d.Stamp && s.Camera == d.Camera })
		if sent < 0 || d.At-seen.sends[sent].At < s.Links[0].Spec.Delay {
			t.Fatalf("the picture drawn at %v went around the link", d.At)
		}
	}
	// A busy machine may keep the old camera on the screen, or the new frame off it. It damages
	// no picture, brings no camera early or back, and does not go back in time.
	if len(seen.damaged) > 0 {
		t.Errorf("%d pictures were damaged", len(seen.damaged))
	}
	for i, d := range seen.draws {
		last := seen.draws[max(0, i-1)]
		if d.Camera != first && d.At < hop || d.Camera == first && last.Camera != first || d.Camera == last.Camera && int32(d.Stamp-last.Stamp) < 0 {
			t.Errorf("it drew %+v after %+v", d, last)
		}
	}
	excused := map[check.Promise]bool{check.Fresh: stalled(timing), check.Failover: stalled(timing), check.Decodable: !timing.Trusted()}
	for _, p := range []check.Promise{check.OneFeed, check.SafeRestart, check.Fresh, check.Failover, check.Decodable} {
		t.Run(p.String(), func(t *testing.T) {
			tally := result.Groups["browser"].Promises[p.String()]
			switch {
			case tally.Checked > 0 && !tally.Broke():
			case excused[p] && tally.Checked > 0:
				testkit.Unjudged(t, fmt.Sprintf("%+v, but %v", tally, timing))
			default:
				t.Errorf("%+v", tally)
			}
		})
	}
}

func TestAFrozenACorruptAndALatePictureAreCaughtHoweverTheyAreDrawn(t *testing.T) {
	t.Parallel()
	page, err := os.ReadFile("testdata/faulty.html")
	if err != nil {
		t.Fatal(err)
	}
	for _, tc := range []struct{ browser, element string }{{"chromium", "video"}, {"chromium", "canvas"}, {"firefox", "canvas"}} {
		t.Run(tc.browser+" "+tc.element, func(t *testing.T) {
			t.Parallel()
			s := parse(t, `
cameras: [{name: cam, layers: [300kbps], keyframe_every: 1s}]
viewers: [{name: v, client: `+tc.browser+`, first_visit: true, watch: {cameras: cam}, join: {at: 0s, over: 0s}}]`)
			s.Duration, s.Viewers[0].Leave = 12*time.Second, 12*time.Second
			seen, result, timing := watch(t, s, strings.Replace(string(page), "ELEMENT", tc.element, 1))
			if len(seen.draws) == 0 {
				t.Fatal("nothing was drawn")
			}
			const frameTicks = 90_000 / 30
			alone := func(next int) bool {
				return 0 < next && next < len(seen.draws) && seen.draws[next].Stamp-seen.draws[next-1].Stamp == 2*frameTicks
			}
			if !stalled(timing) && !slices.ContainsFunc(seen.damaged, alone) {
				t.Error("no damage was seen that lasted a single frame")
			}
			t.Logf("single frames of damage: %d", len(slices.DeleteFunc(seen.damaged, func(next int) bool { return !alone(next) })))
			for promise, frame := range map[check.Promise]int{check.BaseFlows: 30, check.Decodable: 140, check.Fresh: 200} {
				tally := result.Promises[promise.String()]
				if !tally.Broke() {
					t.Errorf("%v held", promise)
					continue
				}
				// Nothing else may pass for the fault, unless the machine did that itself.
				planted := seen.draws[0].At.Seconds() + float64(frame)/30
				if !stalled(timing) && !slices.ContainsFunc(tally.Examples, func(v check.Violation) bool { return math.Abs(v.At-planted) < 0.7 }) {
					t.Errorf("%v was broken at %.1fs, and the checker saw %v", promise, planted, tally.Examples)
				}
			}
		})
	}
}

func TestWhatABrowserCannotDoIsRefused(t *testing.T) {
	for want, tc := range map[string]struct {
		keys string
		o    Options
	}{
		"leave out --relays":           {"", Options{Relays: []string{"http://relay.example"}}},
		"leave out its clock":          {"clock: {offset: 1s}", Options{}},
		"leave out reports_per_second": {"reports_per_second: 5", Options{}},
	} {
		s := parse(t, "cameras: [{name: cam}]\nviewers: [{name: v, client: firefox, watch: {cameras: cam}, "+tc.keys+"}]")
		if err := tc.o.Check(s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
