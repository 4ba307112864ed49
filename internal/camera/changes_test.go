package camera

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// The caller misses the first keyframe. The stream stalls after the next, so a probe that waited for 15 s of it would never end.
func TestAStreamThatNamesSoundAndSendsNoneIsJoinedAtItsNextKeyframe(t *testing.T) {
	t.Parallel()
	stream := func(options string) (mute []byte) {
		all := testkit.Must(exec.Command("ffmpeg", strings.Fields(`-f lavfi -i testsrc2=size=320x180:duration=4 -f lavfi -i sine=duration=4
			-c:v mpeg2video -g 200 `+options+" -f mpegts -")...).Output())
		for packet := range slices.Chunk(all, 188) {
			if pid := int(packet[1]&31)<<8 | int(packet[2]); pid != 0x101 {
				mute = append(mute, packet...)
			}
		}
		return mute
	}
	between, whole := stream(`-bsf:v noise=amount=0:drop=eq(n\,0)`), stream("")
	var calls atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		calls.Add(1)
		w.Write(slices.Concat(between, whole))
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}))
	defer server.Close()
	d, err := open(t.Context(), source.Source{Name: server.URL})
	if err != nil || calls.Load() != 1 {
		t.Fatal(calls.Load(), "calls end with", err)
	}
	d.End(nil)
}

// filmOfSizes returns a file of ten pictures a second, whose size changes every 2 s.
func filmOfSizes(t *testing.T, sizes ...string) string {
	var video []byte
	for i, size := range sizes {
		video = append(video, testkit.Must(exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(
			"-f lavfi -i testsrc2=size=%s:duration=2:rate=10 -c:v libx264 -preset ultrafast -tune zerolatency -output_ts_offset %d -f mpegts -", size, 2*i))...).Output())...)
	}
	file := filepath.Join(t.TempDir(), "flight.ts")
	os.WriteFile(file, video, 0o600)
	return file
}

func TestASmallerPictureOfTheSameShapeKeepsItsEncoders(t *testing.T) {
	t.Parallel()
	file, url := filmOfSizes(t, "240x136", "160x88"), "tcp://"+freeAddress()
	background(t, func(ctx context.Context) {
		exec.CommandContext(ctx, "ffmpeg", "-re", "-stream_loop", "-1", "-i", file, "-c", "copy", "-f", "flv", "-flush_packets", "1", url+"?listen").Run()
	})
	r := prepare(t, source.Source{Name: url}, client.VP8)
	var started atomic.Int32
	r.Options = func(b units.Bitrate) string {
		if b == ladder[0].Bitrate {
			started.Add(1)
		}
		return encode.OwnOptions(client.VP8, b, 10)
	}
	r.start(func(client.Frame) {})
	eventually(t, "each size has been played", func() bool { return len(r.got()[0]) > 40 })
	if n := started.Load(); n != 1 {
		t.Errorf("they were started %d times", n)
	}
}

// ffmpeg makes its filters anew for each size, and the one that paces a file then lets a picture go at once.
func TestAFileWhoseSizeChangesKeepsItsPace(t *testing.T) {
	d := testkit.Must(open(t.Context(), source.Source{Name: filmOfSizes(t, "240x136", "160x88")}))
	defer d.End(nil)
	var earliest time.Duration
	first := testkit.Must(d.Next())
	for n := range 70 {
		p := testkit.Must(d.Next())
		early := p.Stamp - first.Stamp - p.Arrived.Sub(first.Arrived)
		if n < 15 {
			earliest = max(earliest, early)
		} else if early > earliest+150*time.Millisecond {
			t.Fatalf("a picture came too soon by %v", early-earliest)
		}
	}
}

func TestAFinishedFileThatIsReplacedIsNotWaitedFor(t *testing.T) {
	t.Parallel()
	old, next, yesterday := film(t, small), film(t, small), time.Now().Add(-24*time.Hour)
	src := source.Source{Name: old}
	fresh := src.File()
	os.Chtimes(old, yesterday, yesterday)
	r := prepare(t, src, client.VP8)
	r.start(func(client.Frame) {})
	r.await(5)
	if err := os.Rename(next, old); err != nil {
		t.Fatal(err)
	}
	if src.Swapped(fresh) {
		t.Error("one that had just been written passed for finished")
	}
	replaced := time.Now()
	for deadline := replaced.Add(source.FinishedAfter); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if frames := r.got()[0]; frames[len(frames)-1].Captured.After(replaced.Add(time.Second)) {
			return
		}
	}
	t.Error("it is dark")
}
