package camera

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
)

// segmentsOf cuts MPEG-TS before each keyframe, and gives each part the tables.
func segmentsOf(film []byte) (segments [][]byte) {
	const tables, randomAccess = 3 * tsLength, 0x40
	for packet := range slices.Chunk(film[tables:], tsLength) {
		if string(packet[1:3]) == "\x41\x00" && packet[3]&0x20 != 0 && packet[4] > 0 && packet[5]&randomAccess != 0 {
			segments = append(segments, slices.Clone(film[:tables]))
		}
		segments[len(segments)-1] = append(segments[len(segments)-1], packet...)
	}
	return segments
}

func TestADeadDecoderOfAPlaylistCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	var listed, fetched atomic.Int32
	segments := segmentsOf(numberedFilm(t, "-c:v libx264 -g 30 -sc_threshold 0 -muxrate 1M -f mpegts"))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var n int32
		if _, err := fmt.Sscanf(r.URL.Path, "/%d.ts", &n); err == nil {
			w.Write(segments[n])
			fetched.Store(n + 1)
			return
		}
		io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n")
		for n := range listed.Load() {
			fmt.Fprintf(w, "#EXTINF:1,\n%d.ts\n", n)
		}
	}))
	t.Cleanup(server.Close)
	listed.Store(3)
	f := sortieOf(t, Source{Name: server.URL + "/list.m3u8"}, func() io.Writer { return nil })
	for _, next := range []int32{5, 7, 8} {
		eventually(t, "all is fetched", func() bool { return fetched.Load() == listed.Load() })
		if decoder := f.awaitDecoded(t); next < 8 {
			syscall.Kill(decoder, syscall.SIGKILL)
		}
		listed.Store(next)
	}
	eventually(t, "the last is fetched", func() bool { return fetched.Load() == 8 })
	f.awaitDecoded(t)
	f.wantEveryNumber(t)
}
