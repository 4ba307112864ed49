package main

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The camera's certificate is not pinned here, but verified by an authority.
func TestPsShowsNoCamerasPassword(t *testing.T) {
	if at := slices.Index(os.Args, "camera"); at > 0 {
		os.Args = os.Args[at-1:]
		main()
		return
	}
	told := make(chan string, 1)
	camera := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		told <- r.FormValue("password")
		<-r.Context().Done()
	}))
	t.Cleanup(camera.Close)
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	t.Cleanup(relay.Close)
	authority := filepath.Join(t.TempDir(), "ca.pem")
	os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: camera.Certificate().Raw}), 0o600)
	url := camera.URL + "/video?password=hunter2"
	for _, inEnvironment := range []bool{true, false} {
		agent := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "camera", "--name", "a", "--relay", relay.URL)
		agent.Env, agent.Stderr = append(os.Environ(), "SSL_CERT_FILE="+authority, "TMPDIR="+t.TempDir()), t.Output()
		if inEnvironment {
			agent.Env = append(agent.Env, sourceVariable+"="+url)
		} else {
			agent.Args = append(agent.Args, url)
		}
		if err := agent.Start(); err != nil {
			t.Fatal(err)
		}
		select {
		case password := <-told:
			if listed := testkit.Must(os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", agent.Process.Pid))); password != "hunter2" || strings.Contains(string(listed), password) {
				t.Errorf("the camera was told %q, and ps shows %q", password, listed)
			}
		case <-time.After(time.Minute):
			t.Error("the camera was not called")
		}
		agent.Process.Kill()
		agent.Wait()
	}
}
