package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// withSample returns a site whose directory rec has a gateway's recording. The second of its pieces has no keyframe.
func withSample(t *testing.T) site {
	s := site{t, t.TempDir(), []string{"GORACE=atexit_sleep_ms=0"}}
	testkit.Must(0, os.CopyFS(filepath.Join(s.dir, "rec", "drone-1"), os.DirFS("../../internal/archive/testdata/v1-codecs/gateway")))
	return s
}

const sampleClip = "steadycast recording clip drone-1 --in rec --from 2027-01-09T01:38:42Z --for 2.5s"

func TestAChecksumThatCannotBeWrittenFailsTheCommand(t *testing.T) {
	if ranCommand() {
		return
	}
	s, full := withSample(t), testkit.Must(os.OpenFile("/dev/full", os.O_WRONLY, 0))
	defer full.Close()
	for _, line := range []string{sampleClip, "steadycast recording still drone-1 --in rec --at 2027-01-09T01:38:42Z"} {
		var said strings.Builder
		c := s.command("%s", line)
		c.Stdout, c.Stderr = full, &said
		if c.Run(); c.ProcessState.ExitCode() != 1 || !strings.Contains(said.String(), "its checksum") {
			t.Errorf("%s: %v, and it said:\n%s", line, c.ProcessState, &said)
		}
	}
}

func TestAChecksumHoldsForAnyNameOfAFile(t *testing.T) {
	if ranCommand() {
		return
	}
	s := withSample(t)
	c := s.command(sampleClip)
	c.Args = append(c.Args, "--save", "a\\n\nb.mp4")
	s.write("sums", []byte(strings.TrimSuffix(string(testkit.Must(c.Output())), "PASS\n")))
	s.run(0, "sha256sum --strict -c sums")
}

func TestAClipNamesWhatIsRecordedButInNoFile(t *testing.T) {
	if ranCommand() {
		return
	}
	s := withSample(t)
	s.run(0, sampleClip)
	testkit.Must(0, os.Remove(testkit.Must(filepath.Glob(s.dir + "/rec/drone-1/v1/*/*/*-1-1_*"))[0]))
	var said strings.Builder
	c := s.command(sampleClip + " --save rest.mp4")
	c.Stderr = &said
	if c.Run(); c.ProcessState.ExitCode() != 1 || !strings.Contains(said.String(), "43.451Z to 2027-01-09T01:38:43.952Z is recorded, but is in no file") ||
		!strings.Contains(said.String(), "not known") || len(s.pictures("rest.mp4")) == 0 {
		t.Errorf("%v, and it said:\n%s", c.ProcessState, &said)
	}
}

func TestAListSaysWhyItHasNothing(t *testing.T) {
	if ranCommand() {
		return
	}
	s, proxy := withSample(t), httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer proxy.Close()
	for flags, want := range map[string]string{"drone-l --in rec": "check its name", "drone-1 --relay " + proxy.URL: "may be down"} {
		var said strings.Builder
		c := s.command("steadycast recording list %s", flags)
		c.Stderr = &said
		if c.Run(); c.ProcessState.ExitCode() != 1 || !strings.Contains(said.String(), want) {
			t.Errorf("%s: %v, and it said:\n%s", flags, c.ProcessState, &said)
		}
	}
}
