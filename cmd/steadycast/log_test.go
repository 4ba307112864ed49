package main

import (
	"context"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/server"
)

func TestARelayWhoseLogIsNotReadStartsAndDrains(t *testing.T) {
	unread, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer unread.Close()
	log.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	log.Write(make([]byte, 4<<20)) // which fills it
	log.SetWriteDeadline(time.Time{})
	defer func(was *os.File) { os.Stderr = was }(os.Stderr)
	os.Stderr = log

	signalled, signal := context.WithCancel(t.Context())
	signal()
	ended := make(chan error, 1)
	go func() {
		ended <- (&relayCommand{Config: server.Config{Open: true}, LogLevel: slog.LevelInfo}).Run(signalled)
	}()
	select {
	case err := <-ended:
		if err != nil {
			t.Error(err)
		}
	case <-time.After(time.Minute):
		t.Error("the relay waits for its log")
	}
}
