package ingest

import (
	"bytes"
	"crypto/aes"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/hls"
)

func joined(units []Unit) (video []byte) {
	for _, u := range units {
		video = append(video, u.Data...)
	}
	return video
}

// failingOnce answers 503 to the first request for each file but the source's own.
func failingOnce(source string, server http.Handler) http.HandlerFunc {
	var asked sync.Map
	return func(w http.ResponseWriter, r *http.Request) {
		if _, again := asked.LoadOrStore(r.URL.Path+r.Header.Get("Range"), nil); !again && r.URL.Path != source {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		server.ServeHTTP(w, r)
	}
}

func TestSampleAESYieldsEveryPictureThoughEachSegmentFailsOnce(t *testing.T) {
	t.Parallel()
	const folder = "testdata/sample-aes"
	want := decodedBy(nil, "-i "+folder+"/clear.mp4")
	for _, list := range []string{"/ts.m3u8", "/mp4.m3u8"} {
		s := openWeb(t, failingOnce(list, filesOf(folder)), at(list))
		if got := decodedBy(joined(s.take(t, 30)), "-f h264 -i -"); !bytes.Equal(got, want) || s.losses.Load() > 0 {
			t.Errorf("%s: its pictures differ, or %d losses are told of", list, s.losses.Load())
		}
	}
}

func TestMP4ThatIsEncryptedWithNoKeyIsToldAsLost(t *testing.T) {
	t.Parallel()
	s := openWeb(t, listOf("testdata/sample-aes", `#EXT-X-MAP:URI="init.mp4" 1.m4s 2.m4s 1.m4s`), at("/list"))
	if units := s.take(t, 20); !units[10].Lost || units[10].PTS != units[0].PTS || s.losses.Load() != 1 {
		t.Errorf("%d losses are told of %s", s.losses.Load(), outline(units))
	}
}

func FuzzEncryptedMP4(f *testing.F) {
	read := func(name string) []byte { return testkit.Must(os.ReadFile(filepath.Join("testdata/sample-aes", name))) }
	f.Add(append(read("init.mp4"), read("2.m4s")...))
	f.Fuzz(func(t *testing.T, said []byte) {
		r := fragments{key: anyKey()}
		r.emit = func(u Unit) {
			if len(u.Data) == 0 {
				t.Error("a unit is empty")
			}
		}
		r.read(bytes.NewReader(said))
		decryptH264(said, r.key)
	})
}

func anyKey() *hls.SampleKey {
	return &hls.SampleKey{Block: testkit.Must(aes.NewCipher(make([]byte, aes.BlockSize)))}
}
