package ingest

import (
	"bytes"
	"context"
	"crypto/md5"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/mjpeg"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

// packaged returns a folder in which ffmpeg has made v.m3u8 of the scene, in five segments.
func packaged(t *testing.T, options string) string {
	folder := t.TempDir()
	os.WriteFile(filepath.Join(folder, "key"), []byte("sixteen letters."), 0o600)
	os.WriteFile(filepath.Join(folder, "keys"), []byte("key\nkey\n"), 0o600)
	packager := exec.Command("ffmpeg", strings.Fields(scene+options+" -f hls -hls_time 0.4 -hls_list_size 0 v.m3u8")...)
	packager.Dir = folder
	testkit.Must(packager.Output())
	return folder
}

func filesOf(folder string) http.Handler { return http.FileServer(http.Dir(folder)) }

// webSource is a stream from a server of the test's.
type webSource struct {
	*Stream
	losses atomic.Int32
}

func openWeb(t *testing.T, server http.Handler, c Config) *webSource {
	listening, w := httptest.NewServer(server), new(webSource)
	ctx, stop := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(func() { stop(); listening.Close() })
	c.URL, c.Lost = *testkit.Must(url.Parse(listening.URL)), func(error) { w.losses.Add(1) }
	w.Stream = testkit.Must(Open(ctx, c))
	return w
}

func at(path string) Config { return Config{Access: tap.Access{Rest: path}} }

func (w *webSource) take(t *testing.T, n int) (units []Unit) {
	t.Helper()
	for len(units) < n {
		u, err := w.Read()
		if err != nil {
			t.Fatalf("after %d units: %v", len(units), err)
		}
		units = append(units, u)
	}
	return units
}

func decodedBy(stdin []byte, input string) []byte {
	decoder := exec.Command("ffmpeg", strings.Fields(input+" -an -fps_mode passthrough -f rawvideo -")...)
	decoder.Stdin = bytes.NewReader(stdin)
	return testkit.Must(decoder.Output())
}

func TestEachKindOfPlaylistYieldsEveryPictureOfTheSource(t *testing.T) {
	const bFrames, sound, fragmented = x264 + " -bf 2", "-f lavfi -i sine=d=2 ", " -hls_segment_type fmp4"
	const apart = " -an"
	for name, tc := range map[string]struct{ encoder, packager, bare string }{
		"MPEG-TS":              {bFrames, "", "h264"},
		"MPEG-TS with sound":   {sound + x264, "", "h264"},
		"H.265":                {x265, "", "hevc"},
		"MPEG-2":               {"-c:v mpeg2video -g 10", "", "mpegvideo"},
		"byte ranges":          {x264, " -hls_flags single_file", "h264"},
		"AES-128":              {x264, " -hls_key_info_file keys", "h264"},
		"cut between keys":     {x264 + " -g 25", " -hls_flags split_by_time", "h264"},
		"numbered by the date": {x264, " -hls_start_number_source datetime", "h264"},
		"MP4":                  {bFrames, fragmented, "h264"},
		"MP4 after sound":      {sound + x264, " -map 1 -map 0" + fragmented, "h264"},
		"MP4 of H.265":         {x265, fragmented, "hevc"},
		"MP4 in byte ranges":   {x264, " -hls_flags single_file" + fragmented, "h264"},
		"separate sound":       {sound + x264, apart, "h264"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			folder, list := packaged(t, tc.encoder+tc.packager), "/v.m3u8"
			if tc.packager == apart {
				list = "/master"
				os.WriteFile(folder+list, []byte(`#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="a",URI="sound.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=1,CODECS="avc1.42c00a,mp4a.40.2",AUDIO="a"
v.m3u8`), 0o600)
			}
			s := openWeb(t, filesOf(folder), at(list))
			var video []byte
			var stamps []time.Duration
			for n, u := range s.take(t, pictures) {
				if u.Lost || u.Anew || u.Unmarked || !u.Segmented || u.Arrived.IsZero() || u.Held != 0 {
					t.Fatalf("unit %d is lost: %v, anew: %v, unmarked: %v", n, u.Lost, u.Anew, u.Unmarked)
				}
				video, stamps = append(video, u.Data...), append(stamps, u.PTS)
			}
			if slices.Sort(stamps); (stamps[pictures-1] - stamps[1] - (pictures-2)*interval).Abs() > time.Millisecond {
				t.Errorf("they are stamped %v", stamps)
			}
			if want := decodedBy(encoded(tc.encoder+" -an -f nut"), "-i -"); len(want) == 0 || !bytes.Equal(decodedBy(video, "-f "+tc.bare+" -i -"), want) {
				t.Error("its pictures differ")
			}
		})
	}
}

// listOf returns a handler with a playlist that has ended at /list, and the folder's files.
func listOf(folder, lines string) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("/", filesOf(folder))
	mux.HandleFunc("/list", func(w http.ResponseWriter, _ *http.Request) {
		io.WriteString(w, "#EXTM3U\n#EXT-X-TARGETDURATION:1\n"+strings.ReplaceAll(lines, " ", "\n")+"\n#EXT-X-ENDLIST\n")
	})
	return mux
}

func marked(units []Unit, is func(Unit) bool) (places []int) {
	for n, u := range units {
		if is(u) {
			places = append(places, n)
		}
	}
	return places
}

func TestTimestampsBeginAnewOnlyWhereTheyDoNotGoOn(t *testing.T) {
	t.Parallel()
	const tag = " #EXT-X-DISCONTINUITY "
	units := openWeb(t, listOf(packaged(t, x264), "v0.ts"+tag+"v1.ts"+tag+"v0.ts v1.ts v0.ts"+tag+"v4.ts"), at("/list")).take(t, 60)
	anew, lost := marked(units, func(u Unit) bool { return u.Anew }), marked(units, func(u Unit) bool { return u.Lost })
	if !slices.Equal(anew, []int{20, 40, 50}) || lost != nil {
		t.Errorf("they begin anew at %v, and follow a loss at %v", anew, lost)
	}
}

func TestSegmentsThatAreCutAtAnyByteLoseNothing(t *testing.T) {
	t.Parallel()
	folder, film, names := t.TempDir(), encoded(x264+" -omit_video_pes_length 0 -f mpegts"), ""
	for n, part := range slices.Collect(slices.Chunk(film, len(film)/3+7)) {
		os.WriteFile(filepath.Join(folder, fmt.Sprint(n)), part, 0o600)
		names += fmt.Sprint(n, " ")
	}
	if units := openWeb(t, listOf(folder, names), at("/list")).take(t, pictures); marked(units, func(u Unit) bool { return u.Lost }) != nil {
		t.Errorf("they are %s", outline(units))
	}
}

func TestAChangeOfPIDBetweenSegmentsIsALossOnlyWithNoKeyframe(t *testing.T) {
	t.Parallel()
	const otherPIDs = " -hls_segment_options mpegts_start_pid=300"
	for options, want := range map[string][]int{x264: nil, x264 + " -g 25 -hls_flags split_by_time": {10}} {
		folder := packaged(t, options)
		testkit.Must(0, os.Rename(filepath.Join(packaged(t, options+otherPIDs), "v1.ts"), filepath.Join(folder, "other.ts")))
		units := openWeb(t, listOf(folder, "v0.ts other.ts"), at("/list")).take(t, 20)
		if lost := marked(units, func(u Unit) bool { return u.Lost }); !slices.Equal(lost, want) {
			t.Errorf("%s: units %v follow a loss", options, lost)
		}
	}
}

func TestASegmentThatIsCutBetweenTwoPacketsIsAskedForAgainOrToldAsLost(t *testing.T) {
	t.Parallel()
	folder := packaged(t, x264)
	whole := testkit.Must(os.ReadFile(filepath.Join(folder, "v2.ts")))
	var cuts []int // before each picture but the first, and within each that has several packets
	for at := 4 * tsPacket; at < len(whole); at += tsPacket {
		if begins := whole[at+1]&0x40 != 0; (begins || len(cuts) == 0 || at == len(whole)-tsPacket) && (len(whole)-at)/tsPacket%16 != 0 {
			cuts = append(cuts, at)
		}
	}
	for _, cut := range cuts {
		for _, times := range []int32{1, 100} {
			t.Run(fmt.Sprint(cut, " bytes, ", times, " times"), func(t *testing.T) {
				t.Parallel()
				var asked atomic.Int32
				s := openWeb(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					if r.URL.Path == "/v2.ts" && asked.Add(1) <= times {
						w.Write(whole[:cut])
					} else {
						filesOf(folder).ServeHTTP(w, r)
					}
				}), at("/v.m3u8"))
				units := s.take(t, 1)
				for units[len(units)-1].DTS-units[0].DTS < (pictures-1)*interval {
					units = append(units, s.take(t, 1)...)
				}
				lost := marked(units, func(u Unit) bool { return u.Lost })
				mended := len(units) == pictures && lost == nil && s.losses.Load() == 0
				if told := len(lost) == 1 && s.losses.Load() == 1; mended != (times == 1) || told == mended {
					t.Errorf("%d losses are told of %s", s.losses.Load(), outline(units))
				}
			})
		}
	}
}

func TestAWholeSegmentIsNeverToldAsCutAndSeldomAskedForAgain(t *testing.T) {
	t.Parallel()
	const paused = " -vf select=not(between(n\\,25\\,29)) -fps_mode passthrough -force_key_frames 0.4,0.8,1.2,1.6"
	for name, tc := range map[string]struct {
		options, length string
		units, again    int
	}{
		"as it is made":         {x264, "0.4", pictures, 0},
		"with B-frames":         {x264 + " -bf 2", "0.4", pictures, 0},
		"its length rounded up": {x264, "1", pictures, 1},
		"a camera's pause":      {x264 + paused, "0.4", pictures - 5, 1},
	} {
		var asked atomic.Int32
		list := listOf(packaged(t, tc.options), strings.ReplaceAll("@v0.ts @v1.ts @v2.ts @v3.ts @v4.ts", "@", "#EXTINF:"+tc.length+", "))
		s := openWeb(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if strings.HasSuffix(r.URL.Path, ".ts") {
				asked.Add(1)
			}
			list.ServeHTTP(w, r)
		}), at("/list"))
		lost := marked(s.take(t, tc.units), func(u Unit) bool { return u.Lost })
		if again := int(asked.Load()) - 5; lost != nil || s.losses.Load() > 0 || again > tc.again {
			t.Errorf("%s: units %v follow a loss, %d are told of, and %d segments are asked for again", name, lost, s.losses.Load(), again)
		}
	}
}

func TestASegmentThatCannotBeReadIsToldAsLost(t *testing.T) {
	t.Parallel()
	folder := packaged(t, x264+" -hls_segment_type fmp4")
	second := filepath.Join(folder, "v1.m4s")
	testkit.Must(0, os.Truncate(second, testkit.Must(os.Stat(second)).Size()-1))
	s := openWeb(t, filesOf(folder), at("/v.m3u8"))
	if lost := marked(s.take(t, pictures-1), func(u Unit) bool { return u.Lost }); !slices.Equal(lost, []int{19}) || s.losses.Load() != 1 {
		t.Errorf("units %v follow a loss, and %d are told of", lost, s.losses.Load())
	}
}

func TestAPlaylistsDateProvesATimeOnlyIfItsClockIsVouchedForAndIsNotAhead(t *testing.T) {
	t.Parallel()
	folder, now := packaged(t, x264), time.Now().Truncate(time.Second)
	for _, tc := range []struct {
		date                 time.Time
		synchronised, proved bool
	}{{now.Add(-time.Hour), true, true}, {now.Add(-time.Hour), false, false}, {now.Add(time.Hour), true, false}} {
		c := at("/list")
		c.Synchronised = tc.synchronised
		list := "#EXT-X-PROGRAM-DATE-TIME:" + tc.date.Format(time.RFC3339) + " #EXTINF:0.4, v0.ts #EXTINF:0.4, v1.ts #EXT-X-DISCONTINUITY v0.ts"
		for n, u := range openWeb(t, listOf(folder, list), c).take(t, 30) {
			var stated, proved time.Time
			if n < 20 {
				stated = tc.date.Add(time.Duration(n) * interval)
			}
			if tc.proved {
				proved = stated
			}
			if !u.Reported.Equal(stated) || !u.Captured.Equal(proved) || u.Arrived.Before(now) {
				t.Fatalf("%+v: unit %d is reported at %v, and captured at %v", tc, n, u.Reported, u.Captured)
			}
		}
	}
}

func TestAPasswordGoesOnlyToTheSourceAndOnlyAsItAsks(t *testing.T) {
	t.Parallel()
	folder := packaged(t, x264)
	elsewhere := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "" || r.Referer() != "" {
			t.Errorf("another server is told %v", r.Header)
		}
		filesOf(folder).ServeHTTP(w, r)
	}))
	defer elsewhere.Close()
	sum := func(s string) string { return fmt.Sprintf("%x", md5.Sum([]byte(s))) }
	for challenge, answers := range map[string]func(*http.Request) bool{
		`Basic realm="r"`: func(r *http.Request) bool { _, password, _ := r.BasicAuth(); return password == "a/b" },
		`Digest realm="r", nonce="n"`: func(r *http.Request) bool {
			if _, _, inClear := r.BasicAuth(); inClear {
				t.Error("the password is sent in clear")
			}
			return strings.Contains(r.Header.Get("Authorization"), sum(sum("ada:r:a/b")+":n:"+sum("GET:"+r.RequestURI)))
		},
	} {
		var challenges atomic.Int32
		server := func(w http.ResponseWriter, r *http.Request) {
			switch _, noCookie := r.Cookie("session"); {
			case !answers(r):
				challenges.Add(1)
				w.Header().Set("WWW-Authenticate", challenge)
				w.WriteHeader(http.StatusUnauthorized)
			case r.URL.Path == "/door":
				http.SetCookie(w, &http.Cookie{Name: "session", Value: "1"})
				http.Redirect(w, r, "/live/list", http.StatusFound)
			case noCookie != nil:
				w.WriteHeader(http.StatusForbidden)
			case r.URL.Path == "/live/v2.ts":
				http.Redirect(w, r, elsewhere.URL+"/v2.ts", http.StatusFound)
			default:
				http.StripPrefix("/live", listOf(folder, "v0.ts "+elsewhere.URL+"/v1.ts v2.ts v3.ts")).ServeHTTP(w, r)
			}
		}
		openWeb(t, http.HandlerFunc(server), Config{Access: tap.Access{User: "ada:a%2Fb@", Rest: "/door?key=secret"}}).take(t, 40)
		if challenges.Load() != 1 {
			t.Errorf("%s is made %d times", challenge, challenges.Load())
		}
	}
}

func TestWhatIsNotReadHereIsLeftToAnotherReader(t *testing.T) {
	t.Parallel()
	folder := packaged(t, "-c:v mjpeg")
	os.WriteFile(filepath.Join(folder, "manifest"), []byte(`<?xml version="1.0"?><smil/>`), 0o600)
	os.WriteFile(filepath.Join(folder, "snapshot"), []byte(mjpeg.Start+"a single picture\xff\xd9"), 0o600)
	os.WriteFile(filepath.Join(folder, "file"), []byte("\x00\x00\x00\x10ftypisom, whose index may come last"), 0o600)
	for _, path := range []string{"/v.m3u8", "/list", "/manifest", "/snapshot", "/file"} {
		_, err := openWeb(t, listOf(folder, `#EXT-X-KEY:METHOD=AES-256,URI="key" v0.ts`), at(path)).Read()
		if _, is := errors.AsType[OtherSource](err); !is {
			t.Errorf("%s ends with %v", path, err)
		}
	}
	if _, err := openWeb(t, filesOf(folder), at("/absent")).Read(); err != tap.Status(http.StatusNotFound) {
		t.Errorf("one that is absent ends with %v", err)
	}
}

// camera sends a picture with each X-Timestamp, and another only once the last has been taken.
func camera(taken <-chan bool, stamps ...string) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		for _, stamp := range stamps {
			fmt.Fprintf(w, "--b\r\nX-Timestamp: %s\r\n\r\n%s\xe0\x00\x02\xff\xd9", stamp, mjpeg.Start)
			w.(http.Flusher).Flush()
			select {
			case <-taken:
			case <-r.Context().Done():
			}
		}
	}
}

func TestAJPEGWithNoTimestampIsStampedWithItsArrival(t *testing.T) {
	t.Parallel()
	taken := make(chan bool)
	s := openWeb(t, camera(taken, "", "", ""), at("/"))
	var first time.Time
	for n := range 3 {
		u := s.take(t, 1)[0]
		if n == 0 {
			first = u.Arrived
		}
		if !u.Untimed || u.Unmarked || !u.Key || (u.PTS-u.Arrived.Sub(first)).Abs() > 2*time.Millisecond {
			t.Errorf("picture %d came after %v, and is %+v", n, u.Arrived.Sub(first), u)
		}
		taken <- true
	}
}

func TestAJPEGsTimestampChangesNothingUnlessItsClockIsVouchedFor(t *testing.T) {
	t.Parallel()
	always := make(chan bool)
	close(always)
	for name, stamps := range map[string]string{
		"true":     "1700006401.0 1700006401.1 1700006401.2",
		"fast":     "1700006401.0 1700006402.0 1700006403.0",
		"slow":     "1700006401.00 1700006401.01 1700006401.02",
		"unpadded": "7.900000 7.950000 8.50000",
	} {
		units := openWeb(t, camera(always, strings.Fields(stamps)...), at("/")).take(t, 3)
		for n, u := range units {
			if byArrival := u.Arrived.Sub(units[0].Arrived); !u.Untimed || !u.Reported.IsZero() || (u.PTS-byArrival).Abs() > 2*time.Millisecond {
				t.Errorf("%s: picture %d came after %v, and is %+v", name, n, byArrival, u)
			}
		}
	}
}

func TestAnotherJPEGWithTheLastOnesTimestampGoesByItsArrival(t *testing.T) {
	t.Parallel()
	const later = 50 * time.Millisecond
	c := at("/")
	c.Synchronised = true
	s := openWeb(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for n, stamp := range []string{"1700006401.00", "1700006401.04", "1700006401.04"} {
			fmt.Fprintf(w, "--b\r\nX-Timestamp: %s\r\n\r\n%s\xe0\x00\x03%d\xff\xd9", stamp, mjpeg.Start, n)
			w.(http.Flusher).Flush()
			time.Sleep(later)
		}
	}), c)
	units := s.take(t, 3)
	before, u := units[1], units[2]
	if (u.PTS-before.PTS-u.Arrived.Sub(before.Arrived)).Abs() > 2*time.Millisecond || !u.Captured.IsZero() || before.Captured.IsZero() {
		t.Errorf("it gives %+v after %+v", u, before)
	}
}

func TestAJPEGsTimestampIsUsedOnlyIfItKeepsTime(t *testing.T) {
	t.Parallel()
	always := make(chan bool)
	close(always)
	for stamps, want := range map[string]string{
		"7.00 7.04 7.04 7.20":                       "7000 7040 7041 7200",
		"1700006401.00 1700006401.04 1700006401.08": "1000 1040 1080 dated",
		"7.00 7.00 7.00":                            "untimed",
		"7000.0 7040.0 7080.0":                      "untimed",
		"7000 7040 7080":                            "untimed",
	} {
		c := at("/")
		c.Synchronised = true
		units := openWeb(t, camera(always, strings.Fields(stamps)...), c).take(t, len(strings.Fields(stamps)))
		got := outline(units)
		if units[0].Untimed {
			got = "untimed"
		}
		if units[2].Captured.Equal(time.UnixMilli(1700006401080)) {
			got += " dated"
		} else if !units[2].Reported.IsZero() {
			got += " misdated"
		}
		if got != want {
			t.Errorf("%s gives %s", stamps, got)
		}
	}
}

func FuzzFragmentedMP4(f *testing.F) {
	f.Add(encoded(x264 + " -frames:v 3 -s 16x16 -movflags empty_moov+default_base_moof -f mp4"))
	f.Fuzz(func(t *testing.T, said []byte) {
		var r fragments
		r.emit = func(u Unit) {
			if len(u.Data) == 0 {
				t.Error("a unit is empty")
			}
		}
		r.read(bytes.NewReader(said))
	})
}

// firstOfPlaylist reads one whose only segment is of some container.
func firstOfPlaylist(t *testing.T, options string) error {
	folder := t.TempDir()
	testkit.Must(0, os.WriteFile(filepath.Join(folder, "0.seg"), encoded(options), 0o600))
	c := at("/list")
	c.AnyFormat = true
	u, err := openWeb(t, listOf(folder, "0.seg"), c).Read()
	if err == nil && (!u.Segmented || u.Listed == 0) {
		return errors.New("its pictures pass for those of a stream")
	}
	return err
}

func TestAPlaylistOfAnyContainerIsFollowedByTheAgent(t *testing.T) {
	for _, options := range []string{x264 + " -f flv", x264 + " -f nut", "-c:v mpeg2video -f mpeg"} {
		if err := firstOfPlaylist(t, options); err != nil {
			t.Errorf("%s: %v", options, err)
		}
	}
}
