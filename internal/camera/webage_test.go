package camera

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// dates keeps when each picture is said to have been taken, by its place in the source.
type dates struct {
	mu     sync.Mutex
	places map[source.ID]int
	given  map[int]time.Time
}

func (d *dates) Unit(id source.ID, _ ingest.Unit) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.places[id] = len(d.places)
}

func (d *dates) Picture(p source.Picture) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if place, known := d.places[p.ID]; known && !p.Captured.IsZero() {
		d.given[place] = p.Captured
	}
}

const webFrame = 100 * time.Millisecond

// wantTrueDates reads a server whose nth picture is ready n+1 frames after its start, and was taken some time before that.
// Only its own clock shows that time, so without --source-clock a picture may be dated by when it was ready.
func wantTrueDates(t *testing.T, serve func(began time.Time, stated time.Duration) http.HandlerFunc) {
	for name, synchronised := range map[string]bool{"by its arrival": false, "by its clock": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const upstream, slack = 700 * time.Millisecond, time.Second
			var began time.Time
			handler := sync.OnceValue(func() http.HandlerFunc { began = time.Now(); return serve(began, upstream) })
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler()(w, r) }))
			t.Cleanup(server.Close)
			r, d := prepare(t, source.Source{Name: server.URL + "/live", Synchronised: synchronised}, client.VP8), &dates{places: map[source.ID]int{}, given: map[int]time.Time{}}
			r.Observers, r.Recorder, r.Wanted = []source.Observer{d}, new(tally), func(int) bool { return false }
			r.start(func(client.Frame) {})
			eventually(t, "its pictures are dated", func() bool { d.mu.Lock(); defer d.mu.Unlock(); return len(d.given) >= 20 })
			handler()
			d.mu.Lock()
			defer d.mu.Unlock()
			least := time.Hour
			for n, given := range d.given {
				taken := began.Add(time.Duration(n+1) * webFrame)
				if synchronised {
					taken = taken.Add(-upstream)
				}
				least = min(least, taken.Sub(given))
			}
			if least < -time.Millisecond || least > slack {
				t.Errorf("the latest of their dates is %v before its picture was taken", least)
			}
		})
	}
}

func TestAPlaylistsPictureIsDatedNoLaterThanItWasTaken(t *testing.T) {
	t.Parallel()
	const length = 10 * webFrame
	folder := t.TempDir()
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=64x64:r=10:d=90 -c:v libx264 -preset ultrafast -tune zerolatency -g 10 -f hls -hls_time 1 -hls_list_size 0 "+filepath.Join(folder, "v.m3u8"))...).Output())
	wantTrueDates(t, func(began time.Time, upstream time.Duration) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/live" {
				http.FileServer(http.Dir(folder)).ServeHTTP(w, r)
				return
			}
			time.Sleep(time.Until(began.Add(length * 3 / 2))) // so the first has waited for half its length
			io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-PROGRAM-DATE-TIME:"+began.Add(webFrame-upstream).Format(time.RFC3339Nano)+"\n")
			for n := range time.Since(began) / length {
				fmt.Fprintf(w, "#EXTINF:1,\nv%d.ts\n", int(n))
			}
		}
	})
}

func TestAJPEGIsDatedNoLaterThanItWasTaken(t *testing.T) {
	t.Parallel()
	jpeg := testkit.Must(os.ReadFile(encodeTo(t, "picture.jpg", "-s 64x64 -frames:v 1")))
	wantTrueDates(t, func(began time.Time, upstream time.Duration) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			for ready := began.Add(webFrame); r.Context().Err() == nil; ready = ready.Add(webFrame) {
				time.Sleep(time.Until(ready))
				fmt.Fprintf(w, "--b\r\nX-Timestamp: %.6f\r\n\r\n%s\r\n", float64(ready.Add(-upstream).UnixMicro())/1e6, jpeg)
				w.(http.Flusher).Flush()
			}
		}
	})
}

func TestAWebSourceThatTellsNoTimeIsRefusedAClock(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if io.WriteString(w, "YUV4MPEG2 W16 H16 F25:1\nFRAME\n"+strings.Repeat("x", 16*16*3/2)); r.URL.Path == "/stream" {
			w.(http.Flusher).Flush()
		}
	}))
	defer server.Close()
	for _, path := range []string{"/file", "/stream"} {
		if _, err := open(t.Context(), source.Source{Name: server.URL + path, Synchronised: true}); err == nil || !strings.Contains(err.Error(), "--source-clock takes") {
			t.Errorf("%s: got %v", path, err)
		}
	}
}
