package camera

import (
	"bytes"
	"flag"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
)

var spoilt = flag.Int("spoilt", 1, "how many times to spoil each stream at random")

const (
	shortH264 = "-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -sc_threshold 0 -g 10 -qp 14"
	shortH265 = "-c:v libx265 -preset ultrafast -tune zerolatency -x265-params keyint=10:qp=14:open-gop=0:info=0:frame-threads=1:pools=none:scenecut=0:log-level=error"
)

// shown returns the checksums of the pictures that pass for whole, when a stream of 120 is written to a pipe in a second or so.
func shown(t *testing.T, stream []byte, unchecked bool) (checksums []uint32) {
	source, pipe := standingPipe(t)
	source.Unchecked = unchecked
	go func() {
		for part := range slices.Chunk(stream, len(stream)/120) {
			pipe.Write(part)
			time.Sleep(8 * time.Millisecond)
		}
	}()
	d := testkit.Must(open(t.Context(), source))
	defer d.End(nil)
	for n := range 75 { // a decoder may give no picture from a loss until the next keyframe
		if p := testkit.Must(d.Next()); !p.Damaged && n >= decode.LeastSteps { // those before are never sent
			checksums = append(checksums, crc32.ChecksumIEEE(p.Pixels.I420))
		}
	}
	return checksums
}

// The losses fall anywhere, within a picture or across two. Sixteen packets of MPEG-TS leave its count as it was.
func TestNoPictureIsShownThatALossWithNoCountHasChanged(t *testing.T) {
	for name, tc := range map[string]struct {
		file, encoder string
		packet, lost  int
	}{
		"H.265":             {"flight.hevc", shortH265, 1400, 1},
		"H.265 in MPEG-TS":  {"flight.ts", shortH265 + " -pat_period 9 -sdt_period 9", 188, 16},
		"CABAC":             {"flight.h264", shortH264, 1400, 1},
		"CAVLC in MPEG-TS":  {"flight.ts", shortH264 + " -coder 0 -pat_period 9 -sdt_period 9", 188, 16},
		"MPEG-2":            {"flight.m2v", "-g 10 -q 2", 1400, 1},
		"MPEG-4 in MPEG-TS": {"flight.ts", "-c:v mpeg4 -g 10 -q 2 -pat_period 9 -sdt_period 9", 188, 16},
		"JPEG":              {"flight.mjpeg", "-q 2", 1400, 1},
	} {
		t.Run(name, func(t *testing.T) {
			stream := testkit.Must(os.ReadFile(encodeTo(t, tc.file, tc.encoder)))
			truth := everyPicture(t, stream)
			for seed := range uint64(*spoilt) {
				random, cut := rand.New(rand.NewPCG(seed, 0)), slices.Clone(stream)
				for _, tenth := range []int{6, 4, 2} {
					from := (tenth*len(stream) + random.IntN(len(stream))) / 10 / tc.packet * tc.packet
					cut = slices.Delete(cut, from, from+tc.lost*tc.packet)
				}
				got := shown(t, cut, false)
				if wrong := slices.DeleteFunc(slices.Clone(got), func(sum uint32) bool { return truth[sum] }); len(wrong) > 0 || len(got) == 0 {
					t.Errorf("seed %d: %d pictures pass for whole, of which %d are not the source's", seed, len(got), len(wrong))
				}
			}
		})
	}
}

func everyPicture(t *testing.T, stream []byte) map[uint32]bool {
	source, pipe := standingPipe(t)
	go pipe.Write(bytes.Repeat(stream, 2))
	d := testkit.Must(open(t.Context(), source))
	defer d.End(nil)
	checksums := map[uint32]bool{}
	for n := range 120 {
		p := testkit.Must(d.Next())
		if checksums[crc32.ChecksumIEEE(p.Pixels.I420)] = true; p.Damaged && n < 60 {
			t.Errorf("with no loss, picture %d counts as damaged", n)
		}
	}
	return checksums
}

func TestALostPartIsFoundInAContainerWithAHeaderUnlessTheCheckIsOff(t *testing.T) {
	const trailing = startCode + "\x02\x01"
	file := encodeTo(t, "flight.hevc", eagerEncoders["H.265"])
	units := bytes.Split(testkit.Must(os.ReadFile(file)), []byte(trailing))
	units[30] = slices.Delete(units[30], len(units[30])/3, len(units[30])*2/3)
	testkit.Must(0, os.WriteFile(file, bytes.Join(units, []byte(trailing)), 0o600))
	stream := testkit.Must(exec.Command("ffmpeg", "-r", "30", "-i", file, "-c", "copy", "-bsf:v", "setts=ts=N/30/TB", "-f", "matroska", "-").Output())
	if checked, unchecked := shown(t, stream, false), shown(t, stream, true); len(checked) > 30-decode.LeastSteps || len(unchecked) != 75-decode.LeastSteps {
		t.Errorf("%d pictures pass for whole, and %d unchecked", len(checked), len(unchecked))
	}
}

// ffmpeg gives a later header only to its decoder. Pictures that the first one cannot prove whole are withheld.
func TestPicturesAreStillReadAfterFLVHasSentAnotherHeader(t *testing.T) {
	const fileHeader, all = 13, 75 - decode.LeastSteps
	first := testkit.Must(os.ReadFile(encodeTo(t, "first.flv", shortH264+" -frames:v 30")))
	for _, tc := range []struct {
		rule, settings string
		unchecked      bool
		least, most    int
	}{
		{"the same header", "", false, all, all},
		{"another, which its keyframes repeat", "-s 160x120 -coder 0 -x264-params repeat-headers=1", false, all, all},
		{"another", "-s 160x120 -coder 0", false, all, all},
		{"another, unchecked", "-s 160x120 -coder 0", true, all, all},
	} {
		second := testkit.Must(os.ReadFile(encodeTo(t, "second.flv", shortH264+" -output_ts_offset 1 "+tc.settings)))
		if got := shown(t, slices.Concat(first, second[fileHeader:]), tc.unchecked); len(got) < tc.least || len(got) > tc.most {
			t.Errorf("%s: %d pictures pass for whole, want %d", tc.rule, len(got), tc.most)
		}
	}
}

func TestACodecInWhichNoLossShowsIsWithheldUnlessTheCheckIsOff(t *testing.T) {
	const vpx, all = " -deadline realtime -cpu-used 8 -lag-in-frames 0", 75 - decode.LeastSteps
	for encoder, want := range map[string]int{"libvpx" + vpx: 0, "libvpx-vp9" + vpx: 0, "ljpeg -strict -1": 0, "rawvideo": all, "png": all, "ffv1": all, "prores": all} {
		stream := testkit.Must(os.ReadFile(encodeTo(t, "flight.nut", "-s 160x120 -g 10 -c:v "+encoder)))
		if checked, unchecked := shown(t, stream, false), shown(t, stream, true); len(checked) != want || len(unchecked) != all {
			t.Errorf("%s: %d pictures pass for whole, and %d unchecked", encoder, len(checked), len(unchecked))
		}
	}
}
