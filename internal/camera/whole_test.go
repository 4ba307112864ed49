package camera

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
)

// pan is a scene that moves against a refresh, which is the hardest for one.
const pan = "testsrc2=s=320x240:r=30,trim=end_frame=1,loop=-1:1,setpts=N/30/TB,scroll=h=0.03 -frames:v 170 "

type judged struct {
	checksum uint32
	damaged  bool
}

// judgedPictures returns what our decoder makes of a file that is played to it at five times its speed, by each picture's timestamp.
func judgedPictures(t *testing.T, file string) map[int]judged {
	source, pipe := standingPipe(t)
	player := exec.CommandContext(t.Context(), "ffmpeg", strings.Fields("-readrate 5 -copyts -i "+file+" -c copy -copyinkf -muxdelay 0 -flush_packets 1 -f mpegts -")...)
	player.Stdout = pipe
	background(t, func(context.Context) { player.Run() })
	d := testkit.Must(open(t.Context(), source))
	defer d.End(nil)
	pictures := map[int]judged{}
	for n := 0; n < 150; {
		p := testkit.Must(d.Next())
		n = int((p.Stamp + frameTime/2) / frameTime)
		pictures[n] = judged{crc32.ChecksumIEEE(p.Pixels.I420), p.Damaged || len(pictures) < decode.LeastSteps} // those are never sent
	}
	return pictures
}

func TestNoPicturePassesForWholeThatDiffersFromTheSources(t *testing.T) {
	const x264 = "-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -sc_threshold 0 -g 30"
	const x265 = "-c:v libx265 -preset ultrafast -tune zerolatency -x265-params keyint=30:repeat-headers=1:frame-threads=1:pools=none:scenecut=0:log-level=error"
	for name, tc := range map[string]struct {
		encoder string
		mends   bool
	}{
		"x264":                       {x264, true},
		"x264's refresh":             {x264 + " -intra-refresh 1", true},
		"x265":                       {x265, true},
		"x265's refresh":             {x265 + ":intra-refresh=1", false},
		"x265's constrained refresh": {x265 + ":intra-refresh=1:constrained-intra=1", false},
		"MPEG-2":                     {"-c:v mpeg2video -g 30 -sc_threshold 1000000000", true},
		"MPEG-4":                     {"-c:v mpeg4 -g 30 -sc_threshold 1000000000", true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := generated(t, "flight.ts", pan+tc.encoder+" -muxdelay 0")
			truth := judgedPictures(t, file)
			for n, p := range truth {
				if p.damaged && n > decode.LeastSteps+1 {
					t.Fatalf("with no loss, picture %d counts as damaged", n)
				}
			}
			for _, lost := range [][2]int{{0, 29}, {40, 40}, {40, 48}, {35, 49}, {35, 50}} {
				cut := filepath.Join(t.TempDir(), "cut.ts")
				testkit.Must(exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(`-copyts -i %s -c copy -muxdelay 0 -bsf:v noise=amount=0:drop=between(n\,%d\,%d) %s`, file, lost[0], lost[1], cut))...).Output())
				var wrong, withheld []int
				for n, p := range judgedPictures(t, cut) {
					if !p.damaged && p.checksum != truth[n].checksum {
						wrong = append(wrong, n)
					} else if p.damaged && (tc.mends && n > 122 || n > decode.LeastSteps+1 && n < lost[0]-15) {
						withheld = append(withheld, n)
					}
				}
				if slices.Sort(wrong); len(wrong)+len(withheld) > 0 {
					t.Errorf("without pictures %v, these differ and pass for whole: %v; these are withheld for nothing: %v", lost, wrong, withheld)
				}
			}
		})
	}
}

// The server that made the container had lost the end of one picture, so no count shows it.
func TestAPictureThatTheDecoderPatchedIsDamaged(t *testing.T) {
	file := encodeTo(t, "flight.h264", "-c:v libx264 -preset veryfast -tune zerolatency -threads 1 -sc_threshold 0 -g 60 -slices 2")
	units := bytes.Split(testkit.Must(os.ReadFile(file)), []byte(startCode+"\x41"))
	const cut = 30
	testkit.Must(0, os.WriteFile(file, bytes.Join(slices.Delete(units, 2*cut, 2*cut+1), []byte(startCode+"\x41")), 0o600))
	testkit.Must(exec.Command("ffmpeg", "-r", "30", "-i", file, "-c", "copy", "-bsf:v", "setts=ts=N/30/TB", file+".flv").Output())
	if _, got := playThrough(t, file+".flv", 100); !slices.Contains(got, cut) || !slices.Contains(got, 59) || slices.Contains(got, 5) || slices.Contains(got, 62) {
		t.Errorf("these count as damaged: %v", got)
	}
}

// ffmpeg's decoder of H.265 does not check that a slice ends where its bytes do.
func TestAPictureOfH265ThatLostAPartBeforeItsContainerIsDamaged(t *testing.T) {
	file := encodeTo(t, "flight.hevc", eagerEncoders["H.265"])
	const cut, trailing = 30, startCode + "\x02\x01"
	units := bytes.Split(testkit.Must(os.ReadFile(file)), []byte(trailing))
	units[cut] = slices.Delete(units[cut], len(units[cut])/3, len(units[cut])*2/3)
	testkit.Must(0, os.WriteFile(file, bytes.Join(units, []byte(trailing)), 0o600))
	if _, got := playThrough(t, file, 60); !slices.Contains(got, cut+10) {
		t.Error("it passes for whole")
	}
}
