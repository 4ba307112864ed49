package ingest

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

func TestAPlaylistThatOnlyFFmpegCanDecodeHasItsSegmentsRetriedAndItsRestartFollowed(t *testing.T) {
	t.Parallel()
	const segments = 5
	files := filesOf(packaged(t, "-c:v png -hls_segment_type fmp4"))
	var asked [segments]atomic.Int32
	server := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		flight, file, _ := strings.Cut(r.URL.Path[1:], "-")
		var n int
		if _, err := fmt.Sscanf(file, "v%d.m4s", &n); err == nil && asked[n].Add(1) <= 2 && n == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		if r.URL.Path = "/" + file; flight != "list" {
			files.ServeHTTP(w, r)
			return
		}
		flight, first, end := "a", 1000, 3
		if asked[segments-1].Load() > 0 { // so the first flight has been read
			flight, first, end = "b", 1e9, segments
		} else if asked[0].Load() > 1 {
			end = segments
		}
		fmt.Fprintf(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n#EXT-X-MEDIA-SEQUENCE:%d\n#EXT-X-MAP:URI=\"%s-init.mp4\"\n", first, flight)
		for n := range end {
			fmt.Fprintf(w, "#EXTINF:0.4,\n%s-v%d.m4s\n", flight, n)
		}
		if flight == "b" {
			fmt.Fprintln(w, "#EXT-X-ENDLIST")
		}
	})
	c := at("/list")
	c.AnyFormat = true
	s := openWeb(t, server, c)
	const heldByFFmpeg = 5
	for n, u := range s.take(t, 2*pictures-heldByFFmpeg) {
		if u.Lost || u.Format == nil || int(u.PTS/interval) != n%pictures {
			t.Fatalf("unit %d is stamped %v, and follows a loss: %v", n, u.PTS, u.Lost)
		}
	}
	if s.losses.Load() > 0 {
		t.Errorf("it tells of %d losses", s.losses.Load())
	}
}
