package web_test

import (
	"encoding/json"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// testimony is part of what lab/browser/witness prints.
type testimony struct {
	Layers, Carrier string
	Shown           int
	ShownLate       int `json:"shown_late"`
}

// behindKernel has a browser watch for a while from a network namespace of its own.
func behindKernel(t *testing.T, args ...string) testimony {
	if out, err := exec.Command("unshare", "--user", "--map-root-user", "--net", "true").CombinedOutput(); err != nil {
		t.Skipf("this system allows no network namespace: %v: %s", err, out)
	}
	script := exec.CommandContext(t.Context(), "../scripts/behind-kernel", append([]string{filepath.Join(binaries, "witness")}, args...)...)
	script.Stderr = t.Output()
	out, err := script.Output()
	must(t, err)
	t.Logf("%s", out)
	var seen testimony
	must(t, json.Unmarshal(out, &seen))
	return seen
}

func TestWithUDPBlockedVideoFlowsOverTCPAndIsNeverLate(t *testing.T) {
	seen := behindKernel(t, "2mbit", "no-udp", "-for=20s", "chromium")
	if seen.Carrier != "websocket" || !strings.Contains(seen.Layers, "360p") || seen.Shown < 100 || seen.ShownLate > 0 {
		t.Errorf("want the middle layer, over TCP, with no frame late")
	}
}

func TestFirefoxClimbsToTheLayerThatFits(t *testing.T) {
	seen := behindKernel(t, "2mbit", "-for=20s", "firefox")
	if seen.Carrier != "audio" || !strings.Contains(seen.Layers, "360p") || strings.Contains(seen.Layers, "720p") || seen.Shown < 100 || seen.ShownLate > 0 {
		t.Errorf("want the middle layer, inside audio, with no frame late")
	}
}
