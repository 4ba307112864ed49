package server

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// As a shell makes of --keys <(command).
func TestAPipeIsReadOnlyOnce(t *testing.T) {
	ours, theirs, _ := os.Pipe()
	defer ours.Close()
	theirs.WriteString("a key")
	theirs.Close()
	w := testkit.Must(watch(func(files [][]byte) (string, error) { return string(files[0]), nil }, fmt.Sprint("/dev/fd/", ours.Fd())))
	for now, n := time.Now(), 0; n < 10; n++ {
		w.follow(now.Add(time.Duration(n)*time.Second), slog.New(slog.DiscardHandler))
	}
	if got := w.current(); got != "a key" {
		t.Errorf("it is now %q", got)
	}
}

func TestAFileIsFollowedBesideAPipe(t *testing.T) {
	ours, theirs, _ := os.Pipe()
	defer ours.Close()
	theirs.WriteString("key")
	theirs.Close()
	chain := t.TempDir() + "/chain"
	os.WriteFile(chain, []byte("old "), 0o600)
	w := testkit.Must(watch(func(files [][]byte) (string, error) { return string(files[0]) + string(files[1]), nil }, chain, fmt.Sprint("/dev/fd/", ours.Fd())))
	os.WriteFile(chain, []byte("new "), 0o600)
	for now, n := time.Now(), 0; n < 600 && w.current() != "new key"; n++ {
		w.follow(now.Add(time.Duration(n)*time.Second), slog.New(slog.DiscardHandler))
	}
	if got := w.current(); got != "new key" {
		t.Errorf("it is %q", got)
	}
}

func TestAProxyMayNameAViewersPortToo(t *testing.T) {
	for said, want := range map[string]string{"203.0.113.2:5555": "203.0.113.2", "[2001:db8::1]:5555": "2001:db8::1", "2001:db8::1": "2001:db8::1"} {
		r := &http.Request{RemoteAddr: "127.0.0.1:1", Header: http.Header{"X-Forwarded-For": {said}}}
		if got := forwardedFor(r).Addr().String(); got != want {
			t.Errorf("%s is taken for %s", said, got)
		}
	}
}
