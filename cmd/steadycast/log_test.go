package main

import (
	"context"
	"log/slog"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/server"
)

func fullPipe(t *testing.T) *os.File {
	unread, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { unread.Close() })
	log.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	log.Write(make([]byte, 4<<20)) // which fills it
	log.SetWriteDeadline(time.Time{})
	return log
}

func TestARelayWhoseLogIsNotReadStartsAndDrains(t *testing.T) {
	defer func(was *os.File) { os.Stderr = was }(os.Stderr)
	os.Stderr = fullPipe(t)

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

func TestAWatchWhoseFiguresAreNotReadStillEnds(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
	defer cancel()
	ended := make(chan error, 1)
	figures := fullPipe(t)
	go func() {
		c := watchCommand{Camera: "drone", Access: access{Relay: []string{"http://127.0.0.1:1"}}}
		ended <- c.watch(ctx, figures, func(client.Frame) {}, nil)
	}()
	select {
	case <-ended:
	case <-time.After(time.Minute):
		t.Error("it waits for its reader")
	}
}

func TestALogWhoseReaderHasGoneEndsNoProgram(t *testing.T) {
	if os.Getenv("STEADYCAST_TEST_LOG") != "" {
		log, done := openLog("text", slog.LevelInfo)
		log.Info("nobody reads this")
		done()
		return
	}
	gone, log, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	gone.Close()
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env, child.Stderr = append(os.Environ(), "STEADYCAST_TEST_LOG=1"), log
	if err := child.Run(); err != nil {
		t.Error(err)
	}
}
