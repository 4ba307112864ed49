package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestASavedPictureEndsWellWhenItsReaderOrTerminalGoes(t *testing.T) {
	if ranCommand() {
		return
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP) // or under nohup its children would ignore it
	defer signal.Stop(hangups)
	relay := unusedAddress()
	s := site{t, t.TempDir(), []string{"STEADYCAST_RELAY=http://" + relay, "GORACE=atexit_sleep_ms=0"}}
	s.start("steadycast relay --open --listen %s --udp 127.0.0.1:0", relay)
	camera := testkit.Must(footage.Pipeline().Camera(0).Publish(client.PublishConfig{Relays: []string{"http://" + relay}, Camera: "mast"}))
	defer camera.Close()
	watch := func(flags string) (*exec.Cmd, io.ReadCloser, *strings.Builder) {
		c, said := s.command("steadycast watch mast --for 2m %s", flags), new(strings.Builder)
		c.Stderr = said
		out := testkit.Must(c.StdoutPipe())
		if err := c.Start(); err != nil {
			t.Fatal(err)
		}
		testkit.Must(bufio.NewReader(out).ReadByte())
		return c, out, said
	}
	toFile, figures, _ := watch("--save flight.mkv")
	toPipe, video, said := watch("--save -")
	figures.Close()
	video.Close()
	closed := time.Now()

	if toPipe.Wait(); toPipe.ProcessState.ExitCode() != 1 || !strings.Contains(said.String(), "broken pipe") {
		t.Errorf("with no reader for its video it ended with %v, and said:\n%s", toPipe.ProcessState, said)
	}
	ended := make(chan error, 1)
	go func() { ended <- toFile.Wait() }()
	const twoFigures = 2 * time.Second
	for written := closed; written.Sub(closed) < twoFigures; {
		select {
		case err := <-ended:
			t.Fatalf("with no reader for its figures it ended with %v", err)
		case <-time.After(100 * time.Millisecond):
			written = testkit.Must(os.Stat(filepath.Join(s.dir, "flight.mkv"))).ModTime()
		}
	}
	toFile.Process.Signal(syscall.SIGHUP)
	toFile.Process.Signal(syscall.SIGHUP)
	if err := <-ended; err != nil || time.Since(closed) > time.Minute {
		t.Errorf("at a hangup it ended with %v, after %v", err, time.Since(closed))
	}
}
