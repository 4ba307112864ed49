package ingest

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/container"
)

// writes gives each of its parts in reads of random sizes, and pauses between two parts.
type writes struct {
	parts [][]byte
	luck  *rand.Rand
}

func (w *writes) Read(p []byte) (int, error) {
	for len(w.parts) > 0 && len(w.parts[0]) == 0 {
		w.parts = w.parts[1:]
		time.Sleep(2 * container.Pause)
	}
	if len(w.parts) == 0 {
		return 0, io.EOF
	}
	n := copy(p[:min(len(p), 16+w.luck.IntN(3000))], w.parts[0])
	w.parts[0] = w.parts[0][n:]
	return n, nil
}

// anyUnits reads what some writers put in a pipe.
func anyUnits(t *testing.T, parts ...[]byte) (units []Unit, remuxed bool) {
	config := Config{AnyFormat: true, Lost: func(why error) { t.Errorf("it is told that %v", why) }}
	s := testkit.Must(OpenPipe(t.Context(), config, io.NopCloser(&writes{slices.Clone(parts), rand.New(rand.NewPCG(1, 2))})))
	defer s.Close(nil)
	for u, err := s.Read(); err == nil; u, err = s.Read() {
		units = append(units, u)
	}
	return units, s.Remuxed()
}

const (
	filmed     = 50
	withSound  = "-f lavfi -i sine=d=2 -threads 1 "
	fragmented = " -movflags frag_keyframe+empty_moov -f mp4"
)

// formats say whether ffmpeg must read each.
var formats = map[string]bool{
	"-c:v libx264 -f h264": false, "-c:v libx264 -slices 3 -aud 1 -f h264": false, "-c:v libx265 -preset ultrafast -x265-params log-level=error -f hevc": false,
	"-bf 2 -f mpeg2video": false, "-bf 2 -f m4v": false, "-f mjpeg": false, "-f mpjpeg": false, "-f yuv4mpegpipe": false, "-c:v libvpx -f ivf": false,
	withSound + "-c:v libx264 -c:a mp2 -f matroska": false, "-c:v libvpx -live 1 -f webm": false, "-c:v rawvideo -f matroska": false,
	withSound + "-c:v libx264 -c:a mp2 -f nut": false, withSound + "-c:v mpeg4 -c:a mp2 -f nut": false, "-c:v rawvideo -f nut": false,
	withSound + "-c:v mpeg4 -f avi": false, "-c:v libx264 -f avi": false, withSound + "-f flv": false, "-f mpegts": false,
	withSound + "-c:v libx264 -map 1 -map 0" + fragmented: false, "-c:v mpeg4" + fragmented: false,
	"-c:v libx264 -g 10 -movflags frag_keyframe -f mp4": true, "-c:v ffv1 -f matroska": true, "-c:v png -f image2pipe": true, "-c:v wmv2 -f asf": true,
	"-bf 2 -c:v mpeg2video -f vob": true, "-pix_fmt yuv420p10le -strict -1 -f yuv4mpegpipe": true,
}

func TestEachPictureOfAnyFormatIsAUnit(t *testing.T) {
	for options, needsFFmpeg := range formats {
		t.Run(options, func(t *testing.T) {
			t.Parallel()
			units, remuxed := anyUnits(t, encodedBy(options))
			if len(units) != filmed || remuxed != needsFFmpeg || !units[0].Key {
				t.Fatalf("it has %d units of %d; by ffmpeg: %v", len(units), filmed, remuxed)
			}
			var stamps []time.Duration
			for n, u := range units {
				if stamps = append(stamps, u.PTS); u.Format == nil || u.Format != units[0].Format || u.Lost {
					t.Fatalf("unit %d has the format %v, and follows a loss: %v", n, u.Format, u.Lost)
				}
			}
			slices.Sort(stamps)
			for n := 2; n < filmed && units[0].Codec != MJPEG; n++ { // those are stamped as they come
				if step := stamps[n] - stamps[n-1]; (step - time.Second/25).Abs() > time.Millisecond {
					t.Fatalf("picture %d is %v after the last", n, step)
				}
			}
		})
	}
}

func TestAWriterInAnyFormatMayFollowAnother(t *testing.T) {
	const x264 = "-c:v libx264 -preset ultrafast"
	films := map[string][]byte{}
	for _, options := range []string{x264 + " -f h264", "-f mpeg2video", "-f mjpeg", "-f yuv4mpegpipe", "-c:v libvpx -f ivf", x264 + " -f matroska",
		x264 + " -f nut", "-c:v mpeg4 -f avi", "-f flv", x264 + fragmented, "-c:v ffv1 -f nut", "-f mpegts"} {
		films[options] = encodedBy(options)
	}
	for first := range films {
		t.Run(first, func(t *testing.T) {
			t.Parallel()
			for next := range films {
				units, _ := anyUnits(t, films[first], films[next])
				if len(units) != 2*filmed {
					t.Errorf("with %s after it, there are %d units of %d", next, len(units), 2*filmed)
				} else if goesOn := first == next && !units[0].Format.Headed(); !goesOn && units[filmed].Format == units[filmed-1].Format {
					t.Errorf("%s after it passes for the same writer's", next)
				}
			}
		})
	}
}

func TestAHeaderThatFollowsItsOwnKindWithNoPauseIsAnotherWriters(t *testing.T) {
	for _, options := range []string{"-c:v libx264" + fragmented, "-c:v libx264 -f matroska", "-c:v mpeg4 -f nut", "-c:v mpeg4 -f avi", "-f flv", "-c:v libvpx -f ivf", "-f yuv4mpegpipe"} {
		film := encodedBy(options)
		if units, _ := anyUnits(t, slices.Concat(film, film)); len(units) != 2*filmed || units[filmed].Format == units[0].Format {
			t.Errorf("%s: there are %d units of %d, or all are one writer's", options, len(units), 2*filmed)
		}
	}
}

func TestAWriterWhoseHeaderFFmpegWouldPassOverHasItsOwnSize(t *testing.T) {
	for _, options := range []string{"-c:v wmv2 -f asf", "-c:v rv10 -f rm"} {
		units, _ := anyUnits(t, encodedBy("-s 160x96 "+options), encodedBy("-s 320x192 "+options))
		if len(units) != 2*filmed {
			t.Fatalf("%s: there are %d units of %d", options, len(units), 2*filmed)
		}
		if first, next := units[filmed-1].Format.Width, units[filmed].Format.Width; first != 160 || next != 320 {
			t.Errorf("%s: the pictures are said to be %d and %d wide", options, first, next)
		}
	}
}

func TestVideoThatFFmpegCannotReadIsToldOfAsALoss(t *testing.T) {
	file := filepath.Join(t.TempDir(), "indexed-at-its-end.mp4")
	testkit.Must(exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=d=2:s=640x360", "-c:v", "mpeg4", "-q", "2", file).Output())
	for name, c := range map[string]struct {
		sent   []byte
		losses int32
	}{
		"an MP4 file":        {testkit.Must(os.ReadFile(file)), 1},
		"no header":          {encodedBy("-c:v ffv1 -f matroska")[2000:], 1},
		"a stranger's bytes": {bytes.Repeat([]byte("x"), 5000), 0},
	} {
		var losses atomic.Int32
		config := Config{AnyFormat: true, Lost: func(error) { losses.Add(1) }}
		s := testkit.Must(OpenPipe(t.Context(), config, io.NopCloser(bytes.NewReader(c.sent))))
		if _, err := s.Read(); err == nil || losses.Load() != c.losses {
			t.Errorf("%s: it ends with %v, and %d losses", name, err, losses.Load())
		}
		s.Close(nil)
	}
}

func TestAContainersWordOnHowItsPicturesLookIsKept(t *testing.T) {
	const look = "-vf setsar=2,setfield=tff -color_range pc -colorspace bt709 "
	for options, want := range map[string]container.Look{
		look + "-f yuv4mpegpipe":                                   {Aspect: [2]int{2, 1}, FullRange: true, Fields: "tt"},
		look + "-c:v libvpx -f webm":                               {Aspect: [2]int{2, 1}, FullRange: true, Matrix: "bt709"},
		look + "-c:v ffv1 -f matroska":                             {Aspect: [2]int{2, 1}, FullRange: true, Matrix: "bt709"},
		look + "-c:v mpeg4 -movflags write_colr+empty_moov -f mp4": {Aspect: [2]int{2, 1}, FullRange: true, Matrix: "bt709"},
		"-vf setsar=2 -c:v mpeg4 -f nut":                           {Aspect: [2]int{2, 1}},
		"-vf setsar=2 -c:v mpeg4 -f avi":                           {Aspect: [2]int{2, 1}},
	} {
		units, _ := anyUnits(t, encodedBy(options))
		got := units[0].Format.Look
		if got.Aspect[0] == 2*got.Aspect[1] && got.Aspect[0] > 0 {
			got.Aspect = want.Aspect
		}
		if want.Fields == "" { // the codec may say
			got.Fields = ""
		}
		if got != want {
			t.Errorf("%s: got %+v", options, got)
		}
	}
}

func TestAnMP4ThatIsToBeTurnedSaysSo(t *testing.T) {
	const upright, turned = "\x00\x01\x00\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" + "\x00\x00\x00\x00" + "\x00\x01\x00\x00", "\x00\x00\x00\x00" + "\x00\x01\x00\x00" + "\x00\x00\x00\x00" + "\xff\xff\x00\x00" + "\x00\x00\x00\x00"
	for _, flags := range []string{"empty_moov", "frag_keyframe"} { // ffmpeg reads the second
		film := encodedBy("-c:v libx264 -g 10 -movflags " + flags + " -f mp4")
		track := bytes.Index(film, []byte("tkhd"))
		copy(film[track+bytes.Index(film[track:], []byte(upright)):], turned)
		if units, _ := anyUnits(t, film); units[0].Format.Turns != 1 {
			t.Errorf("%s: it is turned %d times", flags, units[0].Format.Turns)
		}
	}
}

// ffmpeg would hold them still.
func TestTimestampsThatGoBackInWhatFFmpegReadsAreKept(t *testing.T) {
	film := func(offset int) []byte {
		return testkit.Must(exec.Command("ffmpeg", strings.Fields(fmt.Sprintf("-f lavfi -i testsrc2=d=2:s=160x90 -c:v mpeg2video -q 2 -output_ts_offset %d -f vob -", offset))...).Output())
	}
	units, _ := anyUnits(t, slices.Concat(film(100), film(50)))
	if last := units[len(units)-1].PTS; len(units) != 2*filmed || last < 51*time.Second || last > 53*time.Second {
		t.Errorf("the last of %d units is at %v", len(units), last)
	}
}

func TestABareStreamsPictureCameWithItsLastByte(t *testing.T) {
	film := encodedBy("-c:v libx264 -aud 1 -f h264")
	second := 1 + bytes.Index(film[1:], []byte("\x00"+startCode+"\x09"))
	units, _ := anyUnits(t, film[:second], film[second:])
	if waited := units[0].Arrived.Sub(units[0].Came); waited < container.Pause || !units[0].Unmarked {
		t.Errorf("it was known to have ended %v after it came", waited)
	}
}

func TestAPictureThatFFmpegHeldThroughASilenceCameBeforeThat(t *testing.T) {
	var v packetVideo
	zero := time.Unix(1, 0)
	for n, at := range []time.Duration{0, 40, 80, 3000, 4000, 5000} { // the last are a slow camera's
		if came := v.heldSince(zero.Add(at * time.Millisecond)); came.IsZero() == (n == 3) || n == 3 && came.Sub(zero) != 80*time.Millisecond {
			t.Errorf("picture %d came at %v", n, came)
		}
	}
}

func TestBareH264ThatBeginsWithItsEncodersSettingsNeedsNoFFmpeg(t *testing.T) {
	film := slices.Concat([]byte("\x00"+startCode+"\x06\x05\x10sixteen letters.\x80"), encodedBy("-c:v libx264 -f h264"))
	if units, remuxed := anyUnits(t, film); len(units) != filmed || remuxed {
		t.Errorf("it has %d units of %d; by ffmpeg: %v", len(units), filmed, remuxed)
	}
}

func FuzzAnyFormat(f *testing.F) {
	for options, needsFFmpeg := range formats {
		if !needsFFmpeg && !strings.Contains(options, "raw") && !strings.Contains(options, "yuv4") {
			f.Add(encodedBy(strings.Replace(options, "-threads 1", "-t 0.1", 1) + " -frames:v 2 -s 16x16"))
		}
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		s := bench(t)
		s.units, s.afterlife = make(chan Unit, len(stream)+1), s.life
		if read, _ := s.readerOf(stream, time.Hour); read != nil {
			_ = read(piecesOf(bytes.NewReader(stream))) // only a panic is wrong
		}
	})
}

// sips gives so many bytes at a time.
type sips struct {
	io.Reader
	size int
}

func (s sips) Read(p []byte) (int, error) { return s.Reader.Read(p[:min(len(p), s.size)]) }

func TestAnotherWritersHeaderIsFoundHoweverItsBytesAreSplit(t *testing.T) {
	film := encodedBy("-c:v libx264 -preset ultrafast" + fragmented)
	synctest.Test(t, func(t *testing.T) { // in which no stall of the host passes for a pause
		for size := 1; size < 140; size++ {
			s := testkit.Must(OpenPipe(t.Context(), Config{AnyFormat: true}, io.NopCloser(sips{bytes.NewReader(slices.Concat(film, film)), size})))
			var units []Unit
			for u, err := s.Read(); err == nil; u, err = s.Read() {
				units = append(units, u)
			}
			if s.Close(nil); len(units) != 2*filmed || units[filmed].Format == units[0].Format {
				t.Fatalf("read by %d bytes, there are %d units of %d, or all are one writer's", size, len(units), 2*filmed)
			}
		}
	})
}
