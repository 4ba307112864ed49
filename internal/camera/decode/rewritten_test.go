package decode

import (
	"bytes"
	"fmt"
	"hash/crc32"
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

const (
	// whiteCorner is upright if that is its top left.
	whiteCorner = "color=black:s=160x96:r=30,drawbox=0:0:80:48:white:fill -frames:v 12 -g 4 -sc_threshold 0 -c:v libx264 -preset veryfast"
	marked      = " -bsf:v h264_metadata=display_orientation=insert:"
)

// copied returns a file that ffmpeg has made of another's packets.
func copied(t *testing.T, name, arguments string) string {
	file := filepath.Join(t.TempDir(), name)
	testkit.Must(exec.Command("ffmpeg", strings.Fields(arguments+" -c copy "+file)...).Output())
	return file
}

// joined returns one file of several: their bytes in a row, a list of them, or ffmpeg's copy of that list in another container.
func joined(t *testing.T, name string, parts ...string) string {
	file, whole, list := filepath.Join(t.TempDir(), name), []byte(nil), "ffconcat version 1.0\n"
	for n, part := range parts {
		data, listed := testkit.Must(os.ReadFile(part)), fmt.Sprint(n, filepath.Ext(part))
		testkit.Must(0, os.WriteFile(filepath.Join(filepath.Dir(file), listed), data, 0o600))
		whole, list = append(whole, data...), list+"file "+listed+"\n"
	}
	if filepath.Ext(name) != filepath.Ext(parts[0]) {
		whole = []byte(list)
	}
	testkit.Must(0, os.WriteFile(file, whole, 0o600))
	if ext := filepath.Ext(name); ext != filepath.Ext(parts[0]) && ext != ".ffconcat" {
		return copied(t, name, "-f concat -i "+file)
	}
	return file
}

func decodersOfFile(t *testing.T, file string) *Decoders {
	return &Decoders{Line: source.NewLine(t.Context(), source.Source{Name: file}, source.Options{})}
}

// play shows judge so many pictures of a looped file, which must come from one decoder at an even pace.
func play(t *testing.T, file string, pictures int, judge func(n int, p Picture)) *Decoder {
	t.Helper()
	d := testkit.Must(decodersOfFile(t, file).Open(t.Context()))
	t.Cleanup(func() { d.End(nil) })
	var last time.Duration
	for n := range pictures {
		p, err := d.Next()
		if err != nil {
			t.Fatalf("its decoder ended after %d pictures: %v", n, d.End(err))
		}
		if step := p.Stamp - last; n > 0 && (step < frameTime/2 || step > 4*frameTime+frameTime/2) || p.Damaged {
			t.Errorf("picture %d comes %v after the last; damaged: %v", n, step, p.Damaged)
		}
		last = p.Stamp
		judge(n, p)
	}
	return d
}

// brightestCorner counts from the top left to the bottom right.
func brightestCorner(p Picture) int {
	var corners []byte
	for _, at := range [][2]int{{1, 1}, {3, 1}, {1, 3}, {3, 3}} {
		corners = append(corners, p.Pixels.I420[at[1]*p.height/4*p.width+at[0]*p.width/4])
	}
	return slices.Index(corners, slices.Max(corners))
}

func TestEveryPictureOfAFileIsTurnedAsItsKeyframeIs(t *testing.T) {
	for _, name := range []string{"a.mp4", "a.ts", "a.flv", "a.mkv", "a.avi", "a.h264"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, generated(t, name, whiteCorner+marked+"rotate=90"), 30, func(n int, p Picture) {
				if got := brightestCorner(p); got != 2 || p.width != 96 {
					t.Errorf("picture %d is %d wide, and white in corner %d", n, p.width, got)
				}
			})
		})
	}
}

// turnedByAQuarter has an MP4 file say that its track is to be turned clockwise. No option does that in both ffmpeg 5.1 and 9.
func turnedByAQuarter(t *testing.T, file string) string {
	const zero, one, minusOne = "\x00\x00\x00\x00", "\x00\x01\x00\x00", "\xff\xff\x00\x00"
	data := testkit.Must(os.ReadFile(file))
	track := data[bytes.LastIndex(data, []byte("tkhd")):]
	copy(track[bytes.Index(track, []byte(one+zero+zero+zero+one)):], zero+one+zero+minusOne+zero)
	testkit.Must(0, os.WriteFile(file, data, 0o600))
	return file
}

func TestAMarkTakesThePlaceOfItsContainersRotation(t *testing.T) {
	for mark, corner := range map[string]int{"rotate=-90": 1, "rotate=180": 3, "rotate=0": 0} {
		t.Run(mark, func(t *testing.T) {
			t.Parallel()
			parts := []string{generated(t, "a.mov", whiteCorner+marked+mark), generated(t, "b.mov", whiteCorner)}
			play(t, turnedByAQuarter(t, joined(t, "ab.mp4", parts...)), 30, func(n int, p Picture) {
				if got, want := brightestCorner(p), []int{corner, 1}[n/12%2]; got != want {
					t.Errorf("picture %d is white in corner %d, want %d", n, got, want)
				}
			})
		})
	}
}

func TestEachPartOfAJoinedFileIsTurnedItsOwnWay(t *testing.T) {
	t.Parallel()
	file := joined(t, "abc.ts", generated(t, "a.ts", whiteCorner), generated(t, "b.ts", whiteCorner+marked+"rotate=180"), generated(t, "c.ts", whiteCorner))
	play(t, file, 50, func(n int, p Picture) {
		if got, want := brightestCorner(p), []int{0, 3, 0}[n/12%3]; got != want {
			t.Errorf("picture %d is white in corner %d, want %d", n, got, want)
		}
	})
}

func TestATurnedPictureKeepsTheShapeOfItsPixels(t *testing.T) {
	t.Parallel()
	play(t, generated(t, "a.mp4", whiteCorner+" -aspect 10:3"+marked+"rotate=90"), 6, func(n int, p Picture) {
		if p.height < 3*p.width {
			t.Errorf("picture %d is %dx%d, want 3:10", n, p.width, p.height)
		}
	})
}

const (
	inBT709 = green + "bt709,format=yuv420p -colorspace bt709"
	inFull  = green + "bt601:out_range=pc,format=yuvj420p"
	unnamed = green + "bt601,format=yuv420p,setparams=colorspace=unknown:range=unknown"
	sixOf   = " -r 30 -frames:v 6 -c:v "
)

func wantGreen(t *testing.T) func(int, Picture) {
	return func(n int, p Picture) {
		i420 := p.Pixels.I420
		if got, want := []byte{i420[len(i420)/3], i420[len(i420)*3/4], i420[len(i420)*11/12]}, []byte{123, 96, 75}; !within(got, want, 2) {
			t.Errorf("picture %d is %v, want %v", n, got, want)
		}
	}
}

func TestAPartOfAFileThatNamesNoColoursHasNotThoseOfAnother(t *testing.T) {
	const x264, x265 = "libx264 -preset veryfast", "libx265 -preset ultrafast -x265-params pools=none:frame-threads=1:log-level=error"
	for _, tc := range []struct{ whole, parts, encoder, first, second string }{
		{"ab.ts", ".ts", x264, inBT709, unnamed},
		{"ba.ts", ".ts", x264, unnamed, inBT709}, // which shows in the second pass
		{"range.ts", ".ts", x264, inFull, unnamed},
		{"ab.h264", ".h264", x264, inBT709, unnamed},
		{"ab.mp4", ".ts", x264, inBT709, unnamed},
		{"ab.mkv", ".ts", x264, inBT709, unnamed},
		{"ab.ffconcat", ".mp4", x264, inBT709, unnamed},
		{"ab.hevc", ".hevc", x265, inBT709, unnamed},
		{"hevc.mkv", ".ts", x265, inBT709, unnamed},
		{"mpeg2.ts", ".ts", "mpeg2video -bf 2", inBT709, unnamed},
	} {
		t.Run(tc.whole, func(t *testing.T) {
			t.Parallel()
			file := joined(t, tc.whole, generated(t, "a"+tc.parts, tc.first+sixOf+tc.encoder), generated(t, "b"+tc.parts, tc.second+sixOf+tc.encoder))
			play(t, file, 26, wantGreen(t))
		})
	}
}

// FLV has each header beside the packets, as an MP4 file with several sample entries does.
func TestARewrittenFileFollowsAHeaderThatItsPacketsLack(t *testing.T) {
	t.Parallel()
	const flvHeader = 13
	file := generated(t, "a.flv", inBT709+sixOf+"libx264")
	second := testkit.Must(os.ReadFile(generated(t, "b.flv", unnamed+" -s 160x120"+sixOf+"libx264 -profile:v baseline -output_ts_offset 0.3 -flvflags no_metadata")))
	testkit.Must(0, os.WriteFile(file, append(testkit.Must(os.ReadFile(file)), second[flvHeader:]...), 0o600))
	play(t, file, 26, func(n int, p Picture) {
		if wantGreen(t)(n, p); p.width != []int{320, 160}[n/6%2] {
			t.Errorf("picture %d is %d wide", n, p.width)
		}
	})
}

// ffmpeg's encoder of MPEG-4 names no colours, so the first part's are written in.
func TestMPEG4ThatNamesNoColoursHasNotThoseOfThePartBefore(t *testing.T) {
	t.Parallel()
	const silent, named = startCode + "\xb5\x89\x13", startCode + "\xb5\x89\x1d\x40\x40\x40\x5f"
	first := generated(t, "a.m4v", inBT709+sixOf+"mpeg4 -f m4v")
	testkit.Must(0, os.WriteFile(first, bytes.Replace(testkit.Must(os.ReadFile(first)), []byte(silent), []byte(named), 1), 0o600))
	play(t, joined(t, "ab.m4v", first, generated(t, "b.m4v", unnamed+sixOf+"mpeg4 -f m4v")), 26, wantGreen(t))
}

// sumsOf returns the checksums of a file's pictures, as ffmpeg alone decodes them with those filters and no heed to marks.
func sumsOf(file, filters string, pictureBytes int) (sums []uint32) {
	raw := testkit.Must(exec.Command("ffmpeg", strings.Fields("-noautorotate -i "+file+" -vf "+filters+",limiter=min=1:planes=1 -fps_mode passthrough -f rawvideo -")...).Output())
	for picture := range slices.Chunk(raw, pictureBytes) {
		sums = append(sums, crc32.ChecksumIEEE(picture))
	}
	return sums
}

const smallAndMarked, smallBytes = "-s 64x64 -aspect 1 -sc_threshold 0" + marked + "rotate=180", 64 * 64 * 3 / 2

func TestARewrittenFileShowsWhatItsEditListDoesInEachPass(t *testing.T) {
	t.Parallel()
	file := copied(t, "trimmed.mp4", "-ss 0.4 -i "+clip(t, "clip.mp4", "-g 20 "+smallAndMarked))
	sums := sumsOf(file, "hflip,vflip", smallBytes)
	if len(sums) != 18 {
		t.Fatalf("ffmpeg alone shows %d pictures", len(sums))
	}
	play(t, file, 40, func(n int, p Picture) {
		if crc32.ChecksumIEEE(p.Pixels.I420) != sums[n%len(sums)] || (p.Stamp-time.Duration(n)*frameTime).Abs() > frameTime/4 {
			t.Errorf("picture %d is another, or is at %v", n, p.Stamp)
		}
	})
}

func TestARewrittenFileThatIsNotKeptIsReadAgainForEachPass(t *testing.T) {
	t.Parallel()
	file := clip(t, "clip.mkv", "-frames:v 10 -b:v 300M -minrate 300M -maxrate 300M -bufsize 10M -nal-hrd cbr "+smallAndMarked)
	if size := testkit.Must(os.Stat(file)).Size(); size < keptPass {
		t.Fatalf("it has only %d bytes", size)
	}
	sums := sumsOf(file, "hflip,vflip", smallBytes)
	play(t, file, 25, func(n int, p Picture) {
		if crc32.ChecksumIEEE(p.Pixels.I420) != sums[n%len(sums)] || (p.Stamp-time.Duration(n)*frameTime).Abs() > frameTime/4 {
			t.Errorf("picture %d is another, or is at %v", n, p.Stamp)
		}
	})
}

func TestNoPassOfARewrittenFileIsBuiltOnTheLast(t *testing.T) {
	t.Parallel()
	whole := clip(t, "clip.ts", "-g 10 -x264-params open-gop=1:b-adapt=0:repeat-headers=1 "+smallAndMarked)
	decoders, sums := decodersOfFile(t, copied(t, "cut.ts", "-i "+whole+" -ss 0.2")), sumsOf(whole, "hflip,vflip", smallBytes)
	for pass := range 2 {
		d := testkit.Must(decoders.Open(t.Context()))
		var got []uint32
		p, err := d.Next()
		for ; err == nil && len(got) < len(sums); p, err = d.Next() {
			got = append(got, crc32.ChecksumIEEE(p.Pixels.I420))
		}
		if d.End(err); !slices.Equal(got, sums[10:]) {
			t.Errorf("pass %d has %d pictures, which are not the file's last 20", pass, len(got))
		}
	}
}

func TestARewrittenFileIsResumedAtThePictureThatItWasLeftAt(t *testing.T) {
	t.Parallel()
	file := clip(t, "clip.mp4", "-frames:v 450 -g 20 "+smallAndMarked)
	sums := sumsOf(file, "hflip,vflip", smallBytes)
	for _, nth := range []int{27, 407} { // the second takes a seek
		d := testkit.Must(resuming(t, file, bookmark{at: time.Duration(nth) * frameTime, checksum: sums[nth], wanted: true}).Open(t.Context()))
		if p := testkit.Must(d.Next()); crc32.ChecksumIEEE(p.Pixels.I420) != sums[nth+1] || p.Stamp > 2*frameTime {
			t.Errorf("the picture after %d is another, or is at %v", nth, p.Stamp)
		}
		d.End(nil)
	}
}

func TestADecoderThatHasOpenedAFileEndsOnceALaterPartIsFoundToNeedRewriting(t *testing.T) {
	t.Parallel()
	file := clip(t, "clip.mp4", "")
	decoders := decodersOfFile(t, file)
	decoders.survey = &survey{file: testkit.Must(os.Stat(file)), ahead: make(chan struct{}), needed: make(chan struct{})}
	close(decoders.survey.ahead)
	d := testkit.Must(decoders.Open(t.Context()))
	_, err := d.Next()
	for close(decoders.survey.needed); err == nil; {
		_, err = d.Next()
	}
	if err = d.End(err); err != errNeedsRewriting {
		t.Fatal("it ends with", err)
	}
	d = testkit.Must(decoders.Open(t.Context()))
	defer d.End(nil)
	if d.Input.rewritten == nil {
		t.Error("the next has opened the file too")
	}
}

func TestAFileThatNeedsNoRewritingIsLeftToItsDecoder(t *testing.T) {
	for name, options := range map[string]string{"a.mp4": "", "b.ts": "-colorspace bt709 -g 5", "c.mp4": "-c:v mpeg4", "d.avi": "-c:v mjpeg"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if d := play(t, clip(t, name, options), 2, func(int, Picture) {}); d.Input.rewritten != nil {
				t.Error("it is rewritten")
			}
		})
	}
}

func TestAFileOfH265HasItsContainersColoursUnlessItNamesItsOwn(t *testing.T) {
	const inAContainerOf709 = ",format=yuv420p,setparams=colorspace=bt709:color_primaries=bt709:color_trc=bt709 -colorspace bt709 -color_primaries bt709 -color_trc bt709" +
		sixOf + "libx265 -preset ultrafast -x265-params pools=none:frame-threads=1:log-level=error -movflags +write_colr -bsf:v hevc_metadata=matrix_coefficients="
	for _, tc := range []struct{ name, matrix, stated string }{
		{"unnamed.mp4", "bt709", "2"}, {"unnamed.mkv", "bt709", "2"}, {"own.mp4", "bt601", "6"}, {"own.mkv", "bt601", "6"},
	} {
		t.Run(tc.name, func(t *testing.T) {
			t.Parallel()
			play(t, generated(t, tc.name, green+tc.matrix+inAContainerOf709+tc.stated), 8, wantGreen(t))
		})
	}
}
