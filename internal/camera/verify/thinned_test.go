package verify

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/ingest"
)

// demuxed returns the units of a file in any format that ffmpeg reads.
func demuxed(t *testing.T, codec ingest.Codec, file string) (units []ingest.Unit) {
	bare := filepath.Join(t.TempDir(), "bare")
	table := testkit.Must(exec.Command("ffmpeg", strings.Fields("-i "+file+" -map 0 -c copy -f data "+bare+" -c copy -f framecrc -")...).Output())
	data := testkit.Must(os.ReadFile(bare))
	var ticks, second time.Duration
	for line := range strings.Lines(string(table)) {
		if line[0] == '#' {
			fmt.Sscanf(line, "#tb 0: %d/%d", &ticks, &second)
			continue
		}
		columns := strings.Fields(strings.ReplaceAll(line, ",", " "))
		at, size := time.Duration(testkit.Must(strconv.Atoi(columns[2])))*time.Second*ticks/second, testkit.Must(strconv.Atoi(columns[4]))
		units, data = append(units, ingest.Unit{Codec: codec, Data: data[:size], PTS: at, DTS: at, Key: !strings.Contains(line, "F=0x0")}), data[size:]
	}
	return units
}

// markedAmong returns the places of those that a recording says may be garbled.
func markedAmong(units []ingest.Unit) (marked []int) {
	var c Continuity
	for n, u := range units {
		if c.Garbled(u) {
			marked = append(marked, n)
		}
	}
	return marked
}

func TestARecordingOfAV1IsDoubtedFromEachMissingPictureToTheNextKeyframe(t *testing.T) {
	const aom = "libaom-av1 -cpu-used 8 "
	for _, encoder := range []string{
		aom + "-usage realtime -lag-in-frames 0", aom, aom + "-error-resilience default", aom + "-aom-params timing-info=model", aom + "-aom-params tune-content=screen",
		"libsvtav1 -preset 12", "librav1e -speed 10",
	} {
		t.Run(encoder, func(t *testing.T) {
			t.Parallel()
			if name, _, _ := strings.Cut(encoder, " "); !bytes.Contains(testkit.Must(exec.Command("ffmpeg", "-encoders").Output()), []byte(name)) {
				t.Skip("this ffmpeg lacks it")
			}
			units := demuxed(t, ingest.AV1, generated(t, "flight.ivf", "testsrc2=s=64x64:r=30:d=6 -threads 1 -g 150 -c:v "+encoder))
			if marked := markedAmong(units); marked != nil || len(units) != 180 {
				t.Fatalf("with no loss, these of %d are marked: %v", len(units), marked)
			}
			for _, oneIn := range []int{2, 3, 5} {
				var kept []ingest.Unit
				var want []int
				for n, u := range units {
					if !u.Key && n%oneIn != 0 {
						continue
					}
					if !u.Key {
						want = append(want, len(kept))
					}
					kept = append(kept, u)
				}
				if marked := markedAmong(kept); !slices.Equal(marked, want) {
					t.Errorf("of one picture in %d, these are marked: %v, and not %v", oneIn, marked, want)
				}
			}
		})
	}
}

// A third of a camera's pictures have the timestamps of a slower camera's, and nothing in them is out of place.
// So an encoder could have written those very bytes at that rate, of a scene that looks so. Neither may be called a loss.
func TestEveryThirdPictureOfACodecWithNoNumbersIsASlowerCamerasValidStream(t *testing.T) {
	for _, tc := range []struct {
		codec           ingest.Codec
		encoder, format string
	}{
		{ingest.Sorenson, "flv", "nut"}, {ingest.VP8, "libvpx -deadline realtime", "ivf"}, {ingest.VP9, "libvpx-vp9 -deadline realtime -cpu-used 8", "ivf"},
		{ingest.MPEG4, "mpeg4 -enc_time_base 1/30000 -vsync vfr -bsf:v dump_extra", "nut"},
	} {
		t.Run(string(tc.codec), func(t *testing.T) {
			t.Parallel()
			film := func(rate int) string {
				return generated(t, "flight."+tc.format, fmt.Sprintf("testsrc2=s=176x144:r=%d:d=4 -g %[1]d -keyint_min %[1]d -sc_threshold 1000000000 -c:v %s", rate, tc.encoder))
			}
			thinned := filepath.Join(t.TempDir(), "thinned."+tc.format)
			testkit.Must(exec.Command("ffmpeg", "-i", film(30), "-c", "copy", "-bsf:v", `noise=amount=0:drop=mod(n\,3)`, thinned).Output())
			strictly := "-v error -xerror -err_detect explode+aggressive+careful+compliant+bitstream -i " + thinned + " -f null -"
			if said, err := exec.Command("ffmpeg", strings.Fields(strictly)...).CombinedOutput(); err != nil || len(said) > 0 {
				t.Errorf("a decoder can tell, so docs/limits.md is wrong: %v %s", err, said)
			}
			third, slower := demuxed(t, tc.codec, thinned), demuxed(t, tc.codec, film(10))
			alike := func(a, b ingest.Unit) bool { return a.Key == b.Key && (a.PTS-b.PTS).Abs() < time.Millisecond }
			if len(third) != 40 || !slices.EqualFunc(third, slower, alike) {
				t.Errorf("its %d pictures can be told from the other's %d by their times or keyframes", len(third), len(slower))
			}
			if marked := slices.Concat(markedAmong(third), markedAmong(slower)); len(marked) > 0 {
				t.Errorf("these are marked: %v", marked)
			}
		})
	}
}

func FuzzAV1sHeaders(f *testing.F) {
	f.Add([]byte("\x0a\x0a\x00\x00\x00\x02\xaf\xff\x9b\x5f\x20\x08\x32\x04\x10\x00\xc0\x00"))
	f.Fuzz(func(_ *testing.T, data []byte) {
		markedAmong([]ingest.Unit{{Codec: ingest.AV1, Data: data, Key: true}, {Codec: ingest.AV1, Data: data[len(data)/2:]}})
	})
}
