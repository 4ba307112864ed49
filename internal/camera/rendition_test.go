package camera

import (
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestTheBestRenditionOfAnyListIsRead(t *testing.T) {
	t.Parallel()
	const three = "-f lavfi -i testsrc2=s=160x96:d=2 -f lavfi -i sine=d=2 -map 1 -map 0 -map 0 -map 0 -s:v:0 80x48 -s:v:2 96x64 -b:v 100k -c:v libx264 -preset ultrafast -g 25 "
	folder := t.TempDir()
	for _, output := range [][]string{
		{"-f", "hls", "-master_pl_name", "master.m3u8", "-var_stream_map", "a:0,agroup:a v:0,agroup:a v:1,agroup:a v:2,agroup:a", "%v.m3u8"},
		{"-f", "dash", "-adaptation_sets", "id=0,streams=a id=1,streams=1,2 id=2,streams=3", "manifest.mpd"},
	} {
		packager := exec.Command("ffmpeg", append(strings.Fields(three), output...)...)
		packager.Dir = folder
		testkit.Must(packager.Output())
	}
	server := httptest.NewServer(http.FileServer(http.Dir(folder)))
	defer server.Close()
	for _, name := range []string{server.URL + "/master.m3u8", server.URL + "/manifest.mpd", filepath.Join(folder, "master.m3u8")} {
		d, err := open(t.Context(), source.Source{Name: name})
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if d.End(nil); d.Width != 160 {
			t.Errorf("%s is read at %dx%d", name, d.Width, d.Height)
		}
	}
}

func TestASegmentThatFFmpegReadsTwiceGivesItsPicturesOnce(t *testing.T) {
	t.Parallel()
	folder := t.TempDir() // for a codec that only ffmpeg reads
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=64x64:d=3 -c:v png -f dash -seg_duration 1 "+filepath.Join(folder, "m.mpd"))...).Output())
	manifest := `<MPD profiles="urn:mpeg:dash:profile:isoff-live:2011" type="static" mediaPresentationDuration="PT4S"><Period><AdaptationSet contentType="video">
		<Representation id="0" mimeType="video/mp4"><SegmentList duration="1"><Initialization sourceURL="init-stream0.m4s"/>`
	for _, n := range "1223" {
		manifest += `<SegmentURL media="chunk-stream0-0000` + string(n) + `.m4s"/>`
	}
	os.WriteFile(filepath.Join(folder, "m.mpd"), []byte(manifest+"</SegmentList></Representation></AdaptationSet></Period></MPD>"), 0o600)
	server := httptest.NewServer(http.FileServer(http.Dir(folder)))
	defer server.Close()
	var stamps []time.Duration
	for decoders, calls := decodersOf(t.Context(), source.Source{Name: server.URL + "/m.mpd"}, source.Options{}), 0; calls < 2; calls++ {
		d, err := decoders.Open(t.Context())
		if err != nil && calls > 0 { // it has nothing new
			continue
		}
		for p, err := testkit.Must(d, err).Next(); err == nil; p, err = d.Next() {
			stamps = append(stamps, p.Stamp)
		}
		d.End(nil)
	}
	if len(stamps) != 75 || !slices.IsSorted(stamps) {
		t.Errorf("it gives %d pictures: %v", len(stamps), stamps)
	}
}
