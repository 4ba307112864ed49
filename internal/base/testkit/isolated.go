package testkit

import (
	"bytes"
	"os"
	"os/exec"
	"slices"
	"testing"
)

// Isolated runs the test again with a network and mounts of its own, and reports whether this is that run.
func Isolated(t *testing.T) bool {
	if os.Getenv("ISOLATED") != "" {
		return true
	}
	own := []string{"--user", "--map-root-user", "--net", "--mount"}
	if out, err := exec.Command("unshare", append(own, "true")...).CombinedOutput(); err != nil {
		t.Skipf("this system allows no namespaces: %v: %s", err, out)
	}
	again := exec.CommandContext(t.Context(), "unshare", slices.Concat(own, os.Args, []string{"-test.v=true", "-test.count=1", "-test.run=^" + t.Name() + "$"})...)
	again.Env = append(os.Environ(), "ISOLATED=1", "PATH="+os.Getenv("PATH")+":/usr/sbin")
	out, err := again.CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Fail()
	} else if bytes.Contains(out, []byte("--- SKIP")) {
		t.SkipNow()
	}
	return false
}
