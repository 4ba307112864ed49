package server

import (
	"fmt"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/testkit"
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
