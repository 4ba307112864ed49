//go:build unix

package camera

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func twoSeconds(format string) []byte {
	return testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=2:size=160x90 -c:v libx264 -preset ultrafast -f "+format+" -")...).Output())
}

// silentPipe returns the decoder of a named pipe whose writer has sent two seconds of video, and stays.
func silentPipe(t *testing.T, format string) (d *decode.Decoder, writer *os.File) {
	video := twoSeconds(format)
	pipe := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(pipe, 0o600); err != nil {
		t.Fatal(err)
	}
	opened := make(chan *os.File, 1)
	go func() {
		writer := testkit.Must(os.OpenFile(pipe, os.O_WRONLY, 0))
		opened <- writer
		writer.Write(video)
	}()
	d, writer = testkit.Must(decodersOf(t.Context(), source.Source{Name: pipe}, source.Options{}).Open(t.Context())), <-opened
	t.Cleanup(func() { writer.Close() })
	for range 10 {
		testkit.Must(d.Next())
	}
	return d, writer
}

// drain returns why a decoder ended.
func drain(d *decode.Decoder) error {
	for {
		if _, err := d.Next(); err != nil {
			return d.End(err)
		}
	}
}

func TestTheWriterOfANamedPipeOutlivesItsSilence(t *testing.T) {
	t.Parallel()
	d, writer := silentPipe(t, "mpegts")
	if err := drain(d); err != ffmpeg.ErrSilent {
		t.Fatalf("it ended with %v", err)
	}
	if _, err := writer.Write([]byte{0x47}); err != nil {
		t.Errorf("between two decoders: %v", err)
	}
}

func TestAFileCanBeRedirectedToStandardInput(t *testing.T) {
	file := testkit.Must(os.Open(film(t, small)))
	defer file.Close()
	stdin := testkit.Must(syscall.Dup(0))
	defer syscall.Close(stdin)
	unix.Dup2(int(file.Fd()), 0)
	defer unix.Dup2(stdin, 0)
	d, err := open(t.Context(), source.Source{Name: "/dev/stdin"})
	if err != nil {
		t.Fatal(err)
	}
	d.End(nil)
}
