package main

import (
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

var sumOfVideo = fmt.Sprintf("%x", sha256.Sum256([]byte("video")))

func TestAClipHasItsNameOnlyOnceItIsWhole(t *testing.T) {
	name := filepath.Join(t.TempDir(), "crack.mp4")
	body, relay := io.Pipe()
	go func() {
		defer relay.Close()
		io.WriteString(relay, "vid")
		if _, err := os.Stat(name); err == nil {
			t.Error("a kill now would leave part of a clip under its true name")
		}
		io.WriteString(relay, "eo")
	}()
	if err := saveNew(name, body, sumOfVideo); err != nil {
		t.Fatal(err)
	}
	if left := testkit.Must(filepath.Glob(name + "*")); len(left) != 1 || string(testkit.Must(os.ReadFile(name))) != "video" {
		t.Errorf("it left %v", left)
	}
}

func TestNothingIsSavedBesideAnotherFilesTelemetry(t *testing.T) {
	name := filepath.Join(t.TempDir(), "crack.png")
	testkit.Must(os.Create(name + ".telemetry.json")).Close()
	err := saveNew(name, strings.NewReader("video"), sumOfVideo)
	if _, missing := os.Stat(name); err == nil || missing == nil || !strings.Contains(err.Error(), "telemetry.json") {
		t.Errorf("it gave %v", err)
	}
}
