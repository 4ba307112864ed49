package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// systemd gives a state directory to the user of whichever unit started last.
func TestNoTwoUnitsShareAStateDirectory(t *testing.T) {
	owners := map[string]string{}
	for _, unit := range testkit.Must(filepath.Glob("../../deploy/*.service")) {
		for line := range strings.Lines(string(testkit.Must(os.ReadFile(unit)))) {
			line = strings.Replace(line, "ExecStartPre=-+mkdir -p /var/lib/", "StateDirectory=", 1)
			if dir, ok := strings.CutPrefix(line, "StateDirectory="); ok {
				if owners[dir] != "" {
					t.Errorf("%s and %s both have %s", owners[dir], unit, dir)
				}
				owners[dir] = unit
			}
		}
	}
	if len(owners) < 4 {
		t.Errorf("the relay, the camera and the gateway have %v", owners)
	}
}

func TestAUnitThatRecordsOutlivesItsDiskAndSignalsOnlyItsOwnProcess(t *testing.T) {
	for unit, want := range map[string][]string{
		"camera@": {"KillMode=mixed", "ReadWritePaths=-/var/lib/steadycast-camera", "StateDirectory=steadycast-camera-notes"},
		"gateway": {"StateDirectory=steadycast-gateway-notes", "KillMode=mixed", "ReadWritePaths=-/var/lib/steadycast-gateway"},
	} {
		text := string(testkit.Must(os.ReadFile("../../deploy/steadycast-" + unit + ".service")))
		for _, line := range append(want, "OOMPolicy=continue", "ExecStartPre=-+find /var/lib/steadycast-"+strings.TrimSuffix(unit, "@")+"/ -maxdepth 0 ! -user steadycast -exec chown -R steadycast: {} +") {
			if !strings.Contains(text, "\n"+line+"\n") {
				t.Errorf("%s lacks %s", unit, line)
			}
		}
	}
}

// systemd would give up after five failures, as while an address is late at boot.
func TestNoUnitIsEverGivenUp(t *testing.T) {
	for _, unit := range testkit.Must(filepath.Glob("../../deploy/*.service")) {
		if head, _, _ := strings.Cut(string(testkit.Must(os.ReadFile(unit))), "[Service]"); !strings.Contains(head, "\nStartLimitIntervalSec=0\n") {
			t.Errorf("%s has a limit on its starts", unit)
		}
	}
}
