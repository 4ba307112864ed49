package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAWatchThatGetsNoPictureLeavesAnEarlierRecordingAlone(t *testing.T) {
	for rule, a := range map[string]access{
		"no relay answers":       {Relay: []string{"http://127.0.0.1:1"}},
		"there is no token file": {Relay: []string{"http://127.0.0.1:1"}, TokenFile: "no-such-file"},
	} {
		name := filepath.Join(t.TempDir(), "flight.mkv")
		if err := os.WriteFile(name, []byte("yesterday's inspection"), 0o600); err != nil {
			t.Fatal(err)
		}
		err := (&watchCommand{Camera: "drone", Access: a, Save: name, For: 200 * time.Millisecond}).Run(t.Context())
		if kept, _ := os.ReadFile(name); string(kept) != "yesterday's inspection" || err == nil {
			t.Errorf("%s: the command gave %v, and the earlier recording is now %q", rule, err, kept)
		}
	}
}

func TestANewKeyLeavesTheKeysThatRelaysTrustAlone(t *testing.T) {
	name := filepath.Join(t.TempDir(), "steadycast")
	if err := os.WriteFile(name+".pub", []byte("the portal's key"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := (&keygenCommand{Name: name}).Run()
	if kept, _ := os.ReadFile(name + ".pub"); string(kept) != "the portal's key" || err == nil {
		t.Errorf("the command gave %v, and the file is now %q", err, kept)
	}
}
