package testkit

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// showing names the test that a process was started to show the bug of.
const showing = "STEADYCAST_SHOW_BUG"

// KnownBug marks a test as expected to fail, with a message that matches symptom.
// The test begins, after any t.Parallel, with
//
//	if testkit.KnownBug(t, `frames were late`) {
//		return
//	}
//
// The rest of it then runs in a process of its own, so it may even crash. The mark
// fails if the rest passes, or fails for another reason. To see the bug itself, set
// STEADYCAST_SHOW_BUG to the test's name. docs/known-issues.md lists every test that is marked.
func KnownBug(t *testing.T, symptom string) (judged bool) {
	t.Helper()
	if shown := os.Getenv(showing); shown != "" && strings.HasPrefix(t.Name()+"/", shown+"/") {
		return false
	}
	output, err := alone(t).CombinedOutput()
	if err == nil && strings.Contains(string(output), "--- SKIP: "+t.Name()+" ") {
		t.Skipf("%s", output)
	}
	if complaint := judge(string(output), err != nil, regexp.MustCompile(symptom)); complaint != "" {
		t.Errorf("%s:\n%s", complaint, output)
	} else {
		t.Logf("fails as expected: %s", symptom)
	}
	return true
}

// alone returns a command that runs only t.
func alone(t *testing.T) *exec.Cmd {
	parts := strings.Split(t.Name(), "/")
	for i, part := range parts {
		parts[i] = "^" + regexp.QuoteMeta(part) + "$"
	}
	args := []string{"-test.v", "-test.run=" + strings.Join(parts, "/"), fmt.Sprint("-test.short=", testing.Short())}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	command := exec.CommandContext(t.Context(), Must(os.Executable()), args...)
	command.Env = append(os.Environ(), showing+"="+t.Name())
	return command
}

// judge returns what is wrong with the outcome of a test that is expected to fail, if anything.
func judge(output string, failed bool, symptom *regexp.Regexp) string {
	switch {
	case !failed:
		return "it passes now, so take away its mark and its line in docs/known-issues.md"
	case strings.Contains(output, "WARNING: DATA RACE"):
		return "it has a data race"
	case !symptom.MatchString(output):
		return fmt.Sprintf("it should fail with %q, and fails for another reason", symptom)
	}
	return ""
}
