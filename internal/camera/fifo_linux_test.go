package camera

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ffmpeg"
)

func TestANamedPipeWithAHeaderIsGivenUpOnlyOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	d, writer := silentPipe(t, "flv")
	eventually(t, "its header is heard of", d.headed.Load)
	if testkit.Must(d.next()); d.Watchdog.Stop() {
		t.Error("it would be given up, and the next decoder would have no header")
	}
	os.Remove(writer.Name())
	syscall.Mkfifo(writer.Name(), 0o600)
	if err := drain(d); err != ffmpeg.ErrSilent {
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
			if err := <-ended; err != ffmpeg.ErrSilent {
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
	t.Parallel()
	var all sync.WaitGroup
	defer all.Wait()
	for _, format := range []string{"flv", "matroska -cluster_time_limit 50", "nut"} {
		const stalls, resumes = 2 * time.Second, 12 * time.Second
		stream := testkit.Must(exec.Command("ffmpeg", strings.Fields(`-f lavfi -i color=s=64x48:d=14 -f lavfi -i sine=d=14 -vf select=not(between(t\,2\,12))
			-fps_mode passthrough -c:v libx264 -preset ultrafast -c:a pcm_s16le -max_interleave_delta 0 -f `+format+" -")...).Output())
		source, pipe := standingPipe(t)
		second := len(stream) / 14
		go pipe.Write(stream[:3*second])
		d := testkit.Must(source.open(t.Context()))
		all.Go(func() {
			defer d.close(nil)
			rest := sync.OnceFunc(func() {
				go func() {
					for sound := range slices.Chunk(stream[3*second:11*second], second/64) {
						pipe.Write(sound)
						time.Sleep(12 * time.Millisecond)
					}
					pipe.Write(stream[11*second:])
				}()
			})
			for p, err := d.next(); p.stamp < resumes; p, err = d.next() {
				if err != nil {
					t.Errorf("%s: %v", format, err)
					return
				}
				if p.stamp > stalls/2 {
					rest()
				}
			}
		})
	}
}

func TestAWriterWhoseUnannouncedSoundOutlastsItsVideoIsNotHungUpOn(t *testing.T) {
	t.Parallel()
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

// A copy of MPEG-TS keeps that one's clock and start codes.
func TestAContainerWithTheClockOfMPEGTSIsKnownToHaveAHeader(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"nut -enc_time_base 1/90000", "mp4 -c:v mpeg4 -video_track_timescale 90000 -movflags empty_moov+frag_every_frame"} {
		d, _ := silentPipe(t, format)
		testkit.Poll{Every: 10 * time.Millisecond, Patience: 20 * time.Second}.Until(t, "a header is heard of in "+format, d.headed.Load)
	}
}
