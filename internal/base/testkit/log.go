package testkit

import (
	"bytes"
	"log/slog"
	"sync"
	"testing"
)

// Logger returns a log for a program that a test runs. It is printed if the test fails, and may outlive the test.
func Logger(t testing.TB) *slog.Logger {
	var kept keptLog
	t.Cleanup(func() {
		kept.mu.Lock()
		defer kept.mu.Unlock()
		if t.Failed() {
			t.Output().Write(kept.text.Bytes())
		}
	})
	return slog.New(slog.NewTextHandler(&kept, nil))
}

type keptLog struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (k *keptLog) Write(line []byte) (int, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.text.Write(line)
}
