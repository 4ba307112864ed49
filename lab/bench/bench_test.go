//go:build linux

package bench

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	relay "github.com/steadycast/steadycast/internal/server"
	"github.com/steadycast/steadycast/lab/check"
)

// These runs are too small and short for their figures to mean anything. They
// show that each one is measured.
func small() Options {
	return Options{Viewers: 3, Cameras: 1, Relays: 1, Settle: time.Second, Measure: 2 * time.Second}
}

func built(t *testing.T) []string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "steadycast")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/steadycast").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return []string{binary}
}

func TestOurRelayIsMeasuredAndJudged(t *testing.T) {
	t.Parallel()
	o := small()
	o.Command, o.Capacity = built(t), 2
	r, err := Run(context.Background(), o)
	if err != nil {
		t.Fatal(err)
	}
	if r.Viewers != 2 || r.TurnedAway != 1 || r.PerPacket <= 0 || r.Floor <= 0 || r.Promises["decodable"].Checked == 0 {
		t.Errorf("got %+v", r)
	}
}

func TestAnotherServerIsLoadedThroughItsOwnURLs(t *testing.T) {
	t.Parallel()
	other, err := relay.Start(relay.Config{Open: true})
	if err != nil {
		t.Fatal(err)
	}
	defer other.Close()
	o, url := small(), string(other.Addrs().URL)
	o.Foreign = &Foreign{WHIP: url + "/whip/their-{camera}", WHEP: url + "/whep/their-{camera}", PID: os.Getpid()}
	r, err := Run(context.Background(), o)
	if err != nil {
		t.Fatal(err)
	}
	if r.Viewers != 3 || r.OnTop == 0 || r.DelayP50 <= 0 || r.Promises != nil {
		t.Errorf("got %+v", r)
	}
}

func TestFiguresCountOnlyIfTheWorkWasDone(t *testing.T) {
	o := small()
	s, err := o.scenario()
	if err != nil {
		t.Fatal(err)
	}
	const all = 2 * 30
	for _, tc := range []struct {
		topFrames, violations int
		want                  string
	}{
		{all, 0, ""},
		{all - 2, 0, "of the top layer's frames"},
		{all, 1, "fresh broke"},
	} {
		b := &bench{Options: o, scenario: s, viewers: []*viewer{{player: &plainViewer{}, packets: 700, topFrames: tc.topFrames}}}
		r := b.result(samples{last: usage{at: 1, user: 1}}, time.Microsecond)
		verdict := &check.Result{}
		verdict.Promises = map[string]check.Tally{"fresh": {Violations: int64(tc.violations), Examples: []check.Violation{{}}}}
		r.judge(verdict)
		if err := r.Err(); (err == nil) != (tc.want == "") || err != nil && !strings.Contains(err.Error(), tc.want) {
			t.Errorf("%+v: got %v", tc, err)
		}
	}
}
