package camera

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestANamedPipeWithAHeaderIsGivenUpOnlyOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	d, writer := silentPipe(t, "flv")
	eventually(t, "its header is heard of", d.headed.Load)
	if testkit.Must(d.next()); d.watchdog.Stop() {
		t.Error("it would be given up, and the next decoder would have no header")
	}
	os.Remove(writer.Name())
	syscall.Mkfifo(writer.Name(), 0o600)
	if err := drain(d); err != errSilent {
		t.Errorf("it ended with %v", err)
	}
}

func TestAnEncoderThatIsRestartedIntoAnOpenPipeIsReadFromItsHeader(t *testing.T) {
	for _, format := range []string{"flv", "matroska", "mp4 -movflags empty_moov+frag_every_frame"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			d, writer := silentPipe(t, format)
			eventually(t, "its header is heard of", d.headed.Load)
			video, ended := twoSeconds(format), make(chan error, 1)
			go func() { ended <- drain(d) }()
			eventually(t, "ffmpeg is held still", func() bool {
				state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", d.Process.Pid))
				return strings.Contains(string(state), ") T ")
			})
			go writer.Write(video)
			if err := <-ended; err != errSilent {
				t.Fatalf("it ended with %v", err)
			}
			testkit.Must(Source{Name: writer.Name()}.open(t.Context())).close(nil)
		})
	}
}

func TestAWriterWhoseHeaderWasSwallowedIsHungUpOn(t *testing.T) {
	t.Parallel()
	d, writer := silentPipe(t, "flv")
	eventually(t, "its header is heard of", d.headed.Load)
	refused := make(chan error, 1)
	go func() {
		for {
			if _, err := writer.Write(make([]byte, 15)); err != nil { // an empty tag
				refused <- err
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	drain(d)
	if err := <-refused; !errors.Is(err, syscall.EPIPE) {
		t.Error(err)
	}
}

func TestAWriterWhoseSoundOutlastsItsVideoIsNotHungUpOn(t *testing.T) {
	if testkit.KnownBug(t, `broken pipe`) {
		return
	}
	d, writer := silentPipe(t, "flv")
	eventually(t, "its header is heard of", d.headed.Load)
	go drain(d)
	const soundTag = "\x08\x00\x00\x03\x00\x08\x00\x00\x00\x00\x00\x3e\x00\x00\x00\x00\x00\x0e"
	for range 6000 {
		if _, err := writer.WriteString(soundTag); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
