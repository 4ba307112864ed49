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
	"time"

	"github.com/steadycast/steadycast/internal/camera/source"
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

// playlistSortie records a playlist of segments that last a second. It asks how many are listed, and tells of each that is fetched.
func playlistSortie(t *testing.T, listed func() int32, fetched func(int32)) sortie {
	segments := segmentsOf(numberedFilm(t, "-c:v libx264 -g 30 -sc_threshold 0 -muxrate 1M -f mpegts"))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var n int32
		if _, err := fmt.Sscanf(r.URL.Path, "/%d.ts", &n); err == nil {
			w.Write(segments[n])
			fetched(n + 1)
			return
		}
		io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n")
		for n := range listed() {
			fmt.Fprintf(w, "#EXTINF:1,\n%d.ts\n", n)
		}
	}))
	t.Cleanup(server.Close)
	return sortieOf(t, source.Source{Name: server.URL + "/list.m3u8"}, func() io.Writer { return nil })
}

func TestADeadDecoderOfAPlaylistCostsTheRecordingNothing(t *testing.T) {
	t.Parallel()
	var listed atomic.Int32
	var fetched [9]atomic.Bool
	listed.Store(1)
	f := playlistSortie(t, listed.Load, func(n int32) { fetched[n].Store(true) })
	for _, segments := range []int32{1, 4, 7} {
		if segments > 3 {
			syscall.Kill(f.awaitDecoded(t), syscall.SIGKILL)
		}
		listed.Store(segments)
		eventually(t, "all is fetched", fetched[segments].Load)
		f.awaitDecoded(t)
		listed.Store(segments + 1)
		eventually(t, "nearly all is recorded", func() bool { _, frames := f.got(); return len(frames) > 30*int(segments)+20 })
	}
	f.wantEveryNumber(t)
}

// The fourth is listed just after the list has first been asked for.
func TestASegmentIsNotDatedByHowLongItWaitedToBeAskedFor(t *testing.T) {
	t.Parallel()
	var listedAt atomic.Pointer[time.Time]
	f := playlistSortie(t, func() int32 {
		if listedAt.CompareAndSwap(nil, new(time.Now())) {
			return 3
		}
		return 4
	}, func(int32) {})
	const nearItsEnd = 114
	var frames []Reencoded
	eventually(t, "it is recorded", func() bool { _, frames = f.got(); return len(frames) > nearItsEnd })
	if late := frames[nearItsEnd].Arrived.Sub(*listedAt.Load()) - frames[nearItsEnd].Held; late > 400*time.Millisecond {
		t.Errorf("its end is dated %.2f s after it was listed", late.Seconds())
	}
}
