package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera"
)

var nowhere = access{Relay: []string{"http://127.0.0.1:1"}}

// newPipe returns a pipe's ends, which are closed with the test.
func newPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reader.Close(); writer.Close() })
	return reader, writer
}

func nameOf(f *os.File) string { return "/dev/fd/" + strconv.Itoa(int(f.Fd())) }

func TestARecordingToStandardOutputByItsNameHasNoFiguresInIt(t *testing.T) {
	reader, writer := newPipe(t)
	defer func(own *os.File) { os.Stdout = own }(os.Stdout)
	os.Stdout = writer
	(&watchCommand{Camera: "drone", Access: nowhere, Save: nameOf(writer), For: 50 * time.Millisecond}).Run(t.Context())
	writer.Close()
	if saved, _ := io.ReadAll(reader); len(saved) > 0 {
		t.Errorf("with no picture, the recording is %q", saved)
	}
}

func TestAWatchEndsInTimeThoughNobodyOpensItsPipe(t *testing.T) {
	name := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(name, 0o600); err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() {
		ended <- (&watchCommand{Camera: "drone", Access: nowhere, Save: name, For: 50 * time.Millisecond}).Run(t.Context())
	}()
	select {
	case err := <-ended:
		if err == nil {
			t.Error("it saved nothing, and did not say so")
		}
	case <-time.After(30 * time.Second):
		t.Error("it still waits")
	}
}

func TestACameraEndsWithTheProgramThatFedIt(t *testing.T) {
	if _, err := exec.LookPath("ffmpeg"); err != nil {
		t.Skip(err)
	}
	reader, writer := newPipe(t)
	testkit.Must(writer.WriteString("the producer's last words"))
	writer.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := (&cameraCommand{Source: "/proc/" + strconv.Itoa(os.Getpid()) + "/fd/" + filepath.Base(nameOf(reader)), Name: "drone", Access: nowhere, Codec: "vp8"}).Run(ctx)
	if !errors.Is(err, camera.ErrEnded) {
		t.Errorf("it gave %v", err)
	}
}
