package ingest

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// keyless is video with neither keyframes nor parameter sets, and far shorter than longestInterval.
const keyless = x264 + " -bsf:v filter_units=remove_types=5|7|8"

func TestAShortStreamThatYieldsNoUnitIsALoss(t *testing.T) {
	t.Parallel()
	unknownTypes := encoded(x264 + " -frames:v 8 -f mpegts")
	for _, header := range []string{"\x41", "\x65"} {
		unknownTypes = bytes.ReplaceAll(unknownTypes, []byte(startCode+header), []byte(startCode+"\x56"))
	}
	for lost, stream := range map[string][]byte{
		"before any parameter sets": encoded(keyless + " -f mpegts"),
		"no whole picture":          unknownTypes,
	} {
		if units, w := readAll(t, stream); units > 0 || !w.says(lost) {
			t.Errorf("%s: got %d units, and was told %+v", lost, units, w)
		}
	}
}

// endsWith is a pipe that calls a function once all its bytes have been read.
type endsWith func()

func (f endsWith) Read([]byte) (int, error) { f(); return 0, io.EOF }

func TestPicturesBeforeAStopAreALossUnlessAnotherConnectionHasThem(t *testing.T) {
	t.Parallel()
	stream := encoded(keyless + " -f mpegts")
	for cause, lost := range map[error]string{context.Canceled: "before any parameter sets", ErrNotNeeded: ""} {
		c, w := Config{}, new(told)
		w.heed(&c)
		ctx, stop := context.WithCancelCause(t.Context())
		pipe := io.MultiReader(bytes.NewReader(stream), endsWith(func() { stop(cause) }))
		if _, err := testkit.Must(OpenPipe(ctx, c, io.NopCloser(pipe))).Read(); err != cause || !w.says(lost) {
			t.Errorf("%v: it ends with %v, and was told %+v", cause, err, w)
		}
	}
}

// askedTwice serves a folder, and closes a channel at the second request for one path.
func askedTwice(folder, path string) (http.Handler, <-chan struct{}) {
	var asked atomic.Int32
	again := make(chan struct{})
	tell := sync.OnceFunc(func() { close(again) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path && asked.Add(1) > 1 {
			tell()
		}
		filesOf(folder).ServeHTTP(w, r)
	}), again
}

func TestAPlaylistThatYieldsNoUnitIsALoss(t *testing.T) {
	t.Parallel()
	scrambled := packaged(t, x264)
	for _, name := range testkit.Must(filepath.Glob(filepath.Join(scrambled, "*.ts"))) {
		ts := testkit.Must(os.ReadFile(name))
		for p := range slices.Chunk(ts, tsPacket) {
			if p[1]&0x1f == 1 && p[2] == 0 {
				p[3] |= 0x80
			}
		}
		testkit.Must(0, os.WriteFile(name, ts, 0o600))
	}
	t.Run("scrambled", func(t *testing.T) { wantLossAtItsEnd(t, scrambled) })
	t.Run("no parameter sets", func(t *testing.T) { wantLossAtItsEnd(t, packaged(t, "-c:v mpeg4 -g 10 -flags +global_header")) })
}

// wantLossAtItsEnd stops a playlist's reader at its last segment.
func wantLossAtItsEnd(t *testing.T, folder string) {
	last, files := make(chan struct{}), filesOf(folder)
	reached := sync.OnceFunc(func() { close(last) })
	w := openWeb(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v4.ts" {
			reached()
		}
		files.ServeHTTP(w, r)
	}), at("/v.m3u8"))
	select {
	case <-last:
	case <-w.ended:
	}
	w.Close(nil)
	if _, err := w.Read(); err != context.Canceled || w.losses.Load() == 0 {
		t.Errorf("it ends with %v, after %d losses", err, w.losses.Load())
	}
}

func TestAStopIsALossOnlyWhileASegmentIsRetried(t *testing.T) {
	t.Parallel()
	for _, comesBack := range []bool{false, true} {
		folder := packaged(t, x264)
		segment, aside := filepath.Join(folder, "v1.ts"), filepath.Join(folder, "aside")
		testkit.Must(0, os.Rename(segment, aside))
		server, retried := askedTwice(folder, "/v1.ts")
		w := openWeb(t, server, at("/v.m3u8"))
		w.take(t, pictures/5)
		<-retried
		if comesBack {
			testkit.Must(0, os.Rename(aside, segment))
			w.take(t, pictures-pictures/5)
		}
		if err := w.Finish(); err != nil || (w.losses.Load() == 0) != comesBack {
			t.Errorf("the segment comes back: %v; the stop returns %v, after %d losses", comesBack, err, w.losses.Load())
		}
	}
}
