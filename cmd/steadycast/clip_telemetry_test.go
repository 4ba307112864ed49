package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/archive"
)

func TestTelemetryIsSavedAsVersion1(t *testing.T) {
	const sample = `{"version":1,"telemetry":[{"from_ms":80,"stale":true,"values":{"distance_m":38.60}}]}`
	clip := filepath.Join(t.TempDir(), "clip.mp4")
	if err := saveReadings(clip, []archive.Reading{{FromMs: 80, Stale: true, Values: []byte(`{"distance_m":38.60}`)}}); err != nil {
		t.Fatal(err)
	}
	if saved, err := os.ReadFile(clip + ".telemetry.json"); strings.Join(strings.Fields(string(saved)), "") != sample {
		t.Errorf("it saved %s: %v", saved, err)
	}
}
