// Package s3test runs a real S3 server for a test, which checks signatures and checksums.
package s3test

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// The server's keys.
const ID, Secret = "inspector", "hunter2hunter2"

// Server keeps its one bucket in a directory.
type Server struct {
	Address string
	// Dir has what is stored at URL, as plain files.
	Dir, URL string

	t       testing.TB
	args    []string
	process *exec.Cmd
}

// Start listens on a free port, until the test ends. Options are the server's own.
func Start(t testing.TB, options ...string) *Server {
	free := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	free.Close()
	root := t.TempDir()
	s := &Server{Address: free.Addr().String(), Dir: filepath.Join(root, "video", "fleet"), t: t}
	s.URL = "http://" + s.Address + "/video/fleet?plain-http=true"
	s.args = append(options, "--quiet", "--keep-alive", "--port", s.Address, "posix", "--sidecar", t.TempDir(), root)
	os.MkdirAll(s.Dir, 0o700)
	s.Restart()
	t.Cleanup(s.Kill)
	return s
}

// Restart starts a server that was killed.
func (s *Server) Restart() {
	_, here, _, _ := runtime.Caller(0)
	script := exec.Command(filepath.Join(filepath.Dir(here), "../../../scripts/s3-server"))
	script.Stderr = os.Stderr
	s.process = exec.Command(strings.TrimSpace(string(testkit.Must(script.Output()))), s.args...)
	s.process.Env, s.process.Stderr = []string{"ROOT_ACCESS_KEY=" + ID, "ROOT_SECRET_KEY=" + Secret}, s.t.Output()
	if err := s.process.Start(); err != nil {
		s.t.Fatal(err)
	}
	testkit.Poll{Every: 10 * time.Millisecond, Patience: time.Minute}.Until(s.t, "the S3 server listens", func() bool {
		conn, err := net.Dial("tcp", s.Address)
		return err == nil && conn.Close() == nil
	})
}

// Signal can pause and resume it.
func (s *Server) Signal(signal os.Signal) { s.process.Process.Signal(signal) }

// Kill stops it at once.
func (s *Server) Kill() {
	s.process.Process.Kill()
	s.process.Wait()
}

// UseKeys puts the server's keys in this process's environment.
func UseKeys() {
	os.Setenv("AWS_ACCESS_KEY_ID", ID)
	os.Setenv("AWS_SECRET_ACCESS_KEY", Secret)
	os.Unsetenv("AWS_SESSION_TOKEN")
	os.Unsetenv("AWS_REGION")
}
