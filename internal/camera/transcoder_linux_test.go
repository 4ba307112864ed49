package camera

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/encode"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// transcoderOf returns the process that encodes the JPEGs of the sortie with so many lines, or 0.
func transcoderOf(lines int) (pid int) {
	for _, name := range testkit.Must(filepath.Glob("/proc/*/cmdline")) {
		args, _ := os.ReadFile(name)
		if strings.Contains(string(args), fmt.Sprintf(",%d))", lines)) && strings.Contains(string(args), "libx264") {
			fmt.Sscanf(name, "/proc/%d", &pid)
		}
	}
	return pid
}

func TestJPEGsByHTTPAreRecordedAsH264WithTheirArrivalsThoughItsEncoderDies(t *testing.T) {
	t.Parallel()
	film, f := numberedFilm(t, "-f mpjpeg"), beginSortie(t, "HTTP")
	testkit.Must(f.Write(film[:len(film)/2]))
	eventually(t, "some are recorded", func() bool { _, frames := f.got(); return len(frames) > numberedFrames/3 })
	encoder := transcoderOf(f.lines)
	if encoder == 0 {
		t.Fatal("nothing encodes them")
	}
	syscall.Kill(encoder, syscall.SIGSTOP) // until it is found to hang
	resumed := time.Now()
	testkit.Must(f.Write(film[len(film)/2:]))
	f.wantEveryNumber(t)
	_, frames := f.got()
	for n, frame := range frames {
		if frame.Codec != ingest.H264 || !frame.Transcoded || frame.Garbled || frame.Lost {
			t.Fatalf("frame %d is %s, garbled: %v, after a loss: %v", n, frame.Codec, frame.Garbled, frame.Lost)
		}
	}
	if after := frames[numberedFrames-1].Arrived.Sub(resumed); after < 0 || after >= encode.EncoderPatience {
		t.Errorf("the last is said to have come %v after it was sent", after)
	}
}

func TestAJPEGThatLacksAPartIsRecordedAsGarbled(t *testing.T) {
	t.Parallel()
	whole := testkit.Must(os.ReadFile(encodeTo(t, "picture.jpg", "-s 160x96 -frames:v 1")))
	var called atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for n := 0; n < 9 && (n > 0 || !called.Swap(true)); n++ {
			picture := whole
			if n == 4 {
				picture = whole[:len(whole)*3/4]
			}
			fmt.Fprintf(flushed{w}, "--b\r\nContent-Length: %d\r\n\r\n%s\r\n", len(picture), picture)
		}
		<-r.Context().Done()
	}))
	t.Cleanup(server.Close)
	f := sortieOf(t, source.Source{Name: server.URL}, func() io.Writer { return nil })
	eventually(t, "all are recorded", func() bool { _, frames := f.got(); return len(frames) == 9 })
	_, frames := f.got()
	for n, frame := range frames {
		if frame.Garbled != (n == 4) || n == 5 && !frame.Key {
			t.Errorf("frame %d is garbled: %v, and a keyframe: %v", n, frame.Garbled, frame.Key)
		}
	}
}
