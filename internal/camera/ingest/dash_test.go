package ingest

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

const vp9Options = "-c:v libvpx-vp9 -deadline realtime -cpu-used 8 -threads 1 -g 10"

// packagedAsDASH returns a folder in which ffmpeg has made v.mpd of the scene, in five segments.
func packagedAsDASH(t *testing.T, options string) string {
	folder := t.TempDir()
	packager := exec.Command("ffmpeg", strings.Fields(scene+options+" -f dash -seg_duration 0.4 v.mpd")...)
	packager.Dir = folder
	testkit.Must(packager.Output())
	return folder
}

func TestEachKindOfManifestYieldsEveryPictureThoughEachSegmentFailsOnce(t *testing.T) {
	const sound, byTime = "-f lavfi -i sine=d=2 ", " -media_seg_name $RepresentationID$-$Time$.m4s"
	for name, tc := range map[string]struct{ encoder, packager, bare string }{
		"a timeline by number": {x264 + " -bf 2", "", "h264"},
		"a timeline by time":   {x264, byTime, "h264"},
		"no timeline":          {x264, " -use_timeline 0", "h264"},
		"a list":               {x264, " -use_template 0", "h264"},
		"a single file":        {x264, " -single_file 1", "h264"},
		"a fragment a picture": {x264, " -streaming 1", "h264"},
		"after sound":          {sound + x264, " -map 1 -map 0", "h264"},
		"beside a lesser one":  {x264, " -map 0 -map 0 -s:v:0 80x48", "h264"},
		"H.265":                {x265, "", "hevc"},
		"MPEG-4":               {"-c:v mpeg4 -g 10", "", "m4v"},
		"MPEG-2":               {"-c:v mpeg2video -g 10", "", "mpegvideo"},
		"VP9 in MP4":           {vp9Options, " -dash_segment_type mp4", ""},
		"VP9 in WebM":          {vp9Options, " -dash_segment_type webm", ""},
		"VP8 in WebM":          {"-c:v libvpx -deadline realtime -threads 1 -g 10", " -dash_segment_type webm", ""},
		"one file of WebM":     {vp9Options, " -dash_segment_type webm -single_file 1", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			folder := packagedAsDASH(t, tc.encoder+tc.packager)
			s := openWeb(t, failingOnce("/v.mpd", filesOf(folder)), at("/v.mpd"))
			units := s.take(t, pictures)
			wantWhole(t, s, units)
			if tc.bare == "" {
				wantPackets(t, units, folder)
			} else if want := decodedBy(encoded(tc.encoder+" -an -f nut"), "-i -"); !bytes.Equal(decodedBy(joined(units), "-f "+tc.bare+" -i -"), want) {
				t.Error("its pictures differ")
			}
		})
	}
}

// wantWhole ends a stream, and fails unless its units follow each other with no loss.
func wantWhole(t *testing.T, s *webSource, units []Unit) {
	t.Helper()
	s.Close(nil)
	<-s.ended
	span := units[len(units)-1].DTS - units[0].DTS
	odd := marked(units, func(u Unit) bool { return u.Lost || u.Anew || !u.Segmented })
	if odd != nil || s.losses.Load() > 0 || (span-(pictures-1)*interval).Abs() > time.Millisecond {
		t.Errorf("%d losses are told of %s", s.losses.Load(), outline(units))
	}
}

// wantPackets fails unless the units are the packets that ffmpeg finds in a folder's segments. A second encoding might differ, since libvpx goes by the clock.
func wantPackets(t *testing.T, units []Unit, folder string) {
	t.Helper()
	names := slices.Concat(testkit.Must(filepath.Glob(folder+"/init*")), testkit.Must(filepath.Glob(folder+"/[cv]*-stream*")))
	sums := testkit.Must(exec.Command("ffmpeg", "-i", "concat:"+strings.Join(names, "|"), "-c", "copy", "-f", "framemd5", "-").Output())
	for n, u := range units {
		var found bool
		if _, sums, found = bytes.Cut(sums, fmt.Appendf(nil, "%x", md5.Sum(u.Data))); !found {
			t.Fatalf("unit %d differs", n)
		}
	}
}

func TestAManifestOfWholeFilesInSeveralPeriodsYieldsThemAll(t *testing.T) {
	t.Parallel()
	folder := t.TempDir()
	files := map[string][]byte{
		"a/film": encoded(x264 + " -movflags empty_moov+default_base_moof+frag_keyframe -f mp4"),
		"b/film": encoded(vp9Options + " -f webm"),
		"c/film": encoded(x264 + " -f mpegts"),
		"v.mpd":  []byte(`<MPD mediaPresentationDuration="PT6S">` + periodOf("a") + periodOf("b") + periodOf("c") + `</MPD>`),
	}
	for name, data := range files {
		os.Mkdir(filepath.Dir(filepath.Join(folder, name)), 0o700)
		os.WriteFile(filepath.Join(folder, name), data, 0o600)
	}
	s := openWeb(t, filesOf(folder), at("/v.mpd"))
	units := s.take(t, 3*pictures)
	anew, inVP9 := marked(units, func(u Unit) bool { return u.Anew }), marked(units, func(u Unit) bool { return u.Codec == VP9 })
	if !slices.Equal(anew, []int{pictures, 2 * pictures}) || len(inVP9) != pictures || s.losses.Load() > 0 {
		t.Errorf("%d losses are told of %s", s.losses.Load(), outline(units))
	}
}

func periodOf(folder string) string {
	return `<Period duration="PT2S"><BaseURL>` + folder + `/</BaseURL><AdaptationSet contentType="video">
		<Representation><BaseURL>film</BaseURL><SegmentBase indexRange="9-99"/></Representation></AdaptationSet></Period>`
}

func TestASegmentOfAManifestThatIsCutIsAskedForAgainOrToldAsLost(t *testing.T) {
	const fragmented, inWebM = x264 + " -streaming 1", vp9Options + " -dash_segment_type webm"
	beforeLastFragment := func(whole []byte) int { return bytes.LastIndex(whole, []byte("moof")) - 4 }
	for name, tc := range map[string]struct {
		options, segment string
		cut              func(whole []byte) int
	}{
		"between fragments":  {fragmented, "/chunk-stream0-00003.m4s", beforeLastFragment},
		"the first":          {fragmented, "/chunk-stream0-00001.m4s", beforeLastFragment},
		"within its cluster": {inWebM, "/chunk-stream0-00003.webm", func(whole []byte) int { return len(whole) - 1 }},
	} {
		for _, times := range []int32{1, 100} {
			t.Run(fmt.Sprint(name, ", ", times, " times"), func(t *testing.T) {
				t.Parallel()
				folder := packagedAsDASH(t, tc.options)
				whole := testkit.Must(os.ReadFile(folder + tc.segment))
				s := openWeb(t, cutting(folder, tc.segment, whole[:tc.cut(whole)], times), at("/v.mpd"))
				if times == 1 {
					wantWhole(t, s, s.take(t, pictures))
				} else if units := s.take(t, pictures-1); s.losses.Load() != 1 || len(marked(units, func(u Unit) bool { return u.Lost })) != 1 {
					t.Errorf("%d losses are told of %s", s.losses.Load(), outline(units))
				}
			})
		}
	}
}

// cutting serves a folder, but gives other bytes for one file so many times.
func cutting(folder, path string, instead []byte, times int32) http.HandlerFunc {
	var asked atomic.Int32
	return func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == path && asked.Add(1) <= times {
			w.Write(instead)
		} else {
			filesOf(folder).ServeHTTP(w, r)
		}
	}
}

func FuzzWebM(f *testing.F) {
	f.Add(encoded(vp9Options + " -frames:v 3 -s 16x16 -f webm"))
	f.Fuzz(func(t *testing.T, said []byte) {
		var r clusters
		r.emit = func(u Unit) {
			if len(u.Data) == 0 {
				t.Error("a unit is empty")
			}
		}
		r.read(bytes.NewReader(said))
	})
}
