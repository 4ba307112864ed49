package camera

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestANamedPipeWithAHeaderIsGivenUpOnlyOnceItIsReplaced(t *testing.T) {
	t.Parallel()
	d, writer := silentPipe(t, "matroska")
	for range 40 {
		testkit.Must(d.Next())
	}
	d.Watchdog.Reset(time.Millisecond)
	if !d.Pause(time.Second) {
		t.Error("it is given up for a silence")
	}
	os.Remove(writer.Name())
	syscall.Mkfifo(writer.Name(), 0o600)
	if err := drain(d); err.Error() != "it ended" {
		t.Errorf("it ended with %v", err)
	}
}

func TestAnEncoderThatIsRestartedIntoAnOpenPipeIsReadFromItsHeader(t *testing.T) {
	for _, format := range []string{"flv", "matroska", "nut", "avi", "mp4 -movflags empty_moov+frag_every_frame"} {
		for _, unwritten := range []int{0, 1000} { // by one that was killed
			t.Run(fmt.Sprint(format, unwritten), func(t *testing.T) {
				t.Parallel()
				src, pipe := standingPipe(t)
				decoders := decodersOf(t.Context(), src, source.Options{})
				first, next := twoSeconds(format), twoSeconds(format+" -s 192x96")
				go pipe.Write(first[:len(first)-unwritten])
				d := testkit.Must(decoders.Open(t.Context()))
				for range 40 {
					testkit.Must(d.Next())
				}
				d.Watchdog.Reset(patience)
				eventually(t, "all is read", func() bool { return time.Since(d.Input.Units.Newest().Arrived) > 200*time.Millisecond })
				go pipe.Write(next)
				for whole := 0; whole < 49; {
					p, err := d.Next()
					if err == nil && d.Width != 160 && !p.Damaged {
						whole++
					} else if err != nil {
						if err = d.End(err); !decoders.Resumes(err) {
							t.Fatalf("after %d of its pictures: %v", whole, err)
						}
						d = testkit.Must(decoders.Open(t.Context()))
					}
				}
				d.End(nil)
			})
		}
	}
}

func TestAWriterWhoseHeaderWasMissedIsHungUpOn(t *testing.T) {
	t.Parallel()
	name, video := filepath.Join(t.TempDir(), "pipe"), encodedBy("-c:v ffv1 -f matroska")
	testkit.Must(0, syscall.Mkfifo(name, 0o600))
	refused := make(chan error, 1)
	go func() {
		writer := testkit.Must(os.OpenFile(name, os.O_WRONLY, 0))
		defer writer.Close()
		for {
			if _, err := writer.Write(video[len(video)/2:]); err != nil {
				refused <- err
				return
			}
		}
	}()
	if _, err := decodersOf(t.Context(), source.Source{Name: name}, source.Options{}).Open(t.Context()); err == nil {
		t.Fatal("it has a picture")
	}
	if err := <-refused; !errors.Is(err, syscall.EPIPE) {
		t.Error(err)
	}
}

func TestAWriterWhoseSoundOutlastsItsVideoIsNotHungUpOn(t *testing.T) {
	t.Parallel()
	var all sync.WaitGroup
	defer all.Wait()
	for _, format := range []string{"flv -c:v flv", "matroska -cluster_time_limit 50", "nut"} {
		const stalls, resumes = 2 * time.Second, 12 * time.Second
		stream := testkit.Must(exec.Command("ffmpeg", strings.Fields(`-f lavfi -i color=s=64x48:d=14 -f lavfi -i sine=d=14 -vf select=not(between(t\,2\,12))
			-fps_mode passthrough -c:v libx264 -preset ultrafast -c:a pcm_s16le -max_interleave_delta 0 -f `+format+" -")...).Output())
		src, pipe := standingPipe(t)
		decoders := decodersOf(t.Context(), src, source.Options{})
		second := len(stream) / 14
		go pipe.Write(stream[:3*second])
		d := testkit.Must(decoders.Open(t.Context()))
		all.Go(func() {
			defer d.End(nil)
			rest := sync.OnceFunc(func() {
				go func() {
					for sound := range slices.Chunk(stream[3*second:11*second], second/64) {
						pipe.Write(sound)
						time.Sleep(12 * time.Millisecond)
					}
					pipe.Write(stream[11*second:])
				}()
			})
			for p, err := d.Next(); p.Stamp < resumes; p, err = d.Next() {
				if err != nil {
					t.Errorf("%s: %v", format, err)
					return
				}
				if p.Stamp > stalls/2 {
					rest()
				}
			}
		})
	}
}

func TestAWriterWhoseUnannouncedSoundOutlastsItsVideoIsNotHungUpOn(t *testing.T) {
	t.Parallel()
	d, writer := silentPipe(t, "flv")
	go drain(d)
	const soundTag = "\x08\x00\x00\x03\x00\x08\x00\x00\x00\x00\x00\x3e\x00\x00\x00\x00\x00\x0e"
	for range 6000 {
		if _, err := writer.WriteString(soundTag); err != nil {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
}
