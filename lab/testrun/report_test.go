package main

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var noon = time.Date(2000, 1, 1, 12, 0, 0, 0, time.UTC)

func at(seconds int) time.Time { return noon.Add(time.Duration(seconds) * time.Second) }

func report(t *testing.T, dir string, h *host, events ...event) string {
	var in, out bytes.Buffer
	for _, e := range events {
		e.Package = "example/web"
		if err := json.NewEncoder(&in).Encode(e); err != nil {
			t.Fatal(err)
		}
	}
	if err := newReporter(dir, h, &out).read(&in); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestAFailureIsExplainedByItsOwnLogsAndStalls(t *testing.T) {
	dir, kept, dropped := t.TempDir(), t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(kept, "relay-0.log"), []byte("the relay was held up\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	h := &host{
		stalls:  []stall{{at(2), 700 * time.Millisecond}, {at(12), 250 * time.Millisecond}},
		seconds: []second{{at(2), 0.1, 0}, {at(11), 0.5, 0}, {at(12), 1, 0.2}},
	}
	printed := report(t, dir, h,
		event{Time: at(0), Action: "run", Test: "TestBad"},
		event{Time: at(0), Action: "run", Test: "TestGood"},
		event{Time: at(1), Action: "artifacts", Test: "TestGood", Path: dropped},
		event{Time: at(1), Action: "output", Test: "TestGood", Output: "all is well\n"},
		event{Time: at(9), Action: "pass", Test: "TestGood"},
		event{Time: at(10), Action: "cont", Test: "TestBad"},
		event{Time: at(11), Action: "artifacts", Test: "TestBad/case", Path: kept},
		event{Time: at(12), Action: "output", Test: "TestBad/case", Output: "no picture\n"},
		event{Time: at(12), Action: "fail", Test: "TestBad/case"},
		event{Time: at(13), Action: "fail", Test: "TestBad"},
	)
	saved := string(testkit.Must(os.ReadFile(filepath.Join(dir, "web.TestBad.log"))))
	for text, want := range map[string]bool{
		"12:00:12.000 no picture": true, "the relay was held up": true, "250 ms at 12:00:11.750": true,
		"full for 1 s of 2, and a hypervisor took up to 20%": true, "700 ms": false, "all is well": false,
	} {
		if strings.Contains(printed, text) != want || strings.Contains(saved, text) != want {
			t.Errorf("%q is wanted: %v. Printed:\n%s\nSaved:\n%s", text, want, printed, saved)
		}
	}
	if _, err := os.Stat(dropped); err == nil {
		t.Error("the artifacts of a test that passed were kept")
	}
	if times := string(testkit.Must(os.ReadFile(filepath.Join(dir, "times")))); times != "   9.0 s  web.TestGood\n   3.0 s  web.TestBad\n" {
		t.Errorf("the times are %q", times)
	}
}

func TestATestThatATimeOutCutsShortIsExplainedToo(t *testing.T) {
	printed := report(t, t.TempDir(), new(host),
		event{Time: at(0), Action: "run", Test: "TestHangs"},
		event{Time: at(60), Action: "output", Test: "TestHangs", Output: "panic: test timed out\n"},
		event{Time: at(60), Action: "output", Output: "FAIL\texample/web\n"},
		event{Time: at(60), Action: "fail"},
	)
	for _, want := range []string{"--- FAIL: TestHangs", "panic: test timed out", "FAIL\texample/web", "did not stall"} {
		if !strings.Contains(printed, want) {
			t.Errorf("%q is missing from:\n%s", want, printed)
		}
	}
}
