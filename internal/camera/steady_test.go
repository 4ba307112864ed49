package camera

import (
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/decode"
	"github.com/steadycast/steadycast/internal/camera/verify"
)

// A forwarder passes on some of the pictures, from the start, so their timestamps can be as even as a slower camera's.
func TestNoPictureOfAThinnedStreamPassesForWhole(t *testing.T) {
	const x264 = "-c:v libx264 -preset veryfast -threads 1 -sc_threshold 0 -g 30 -bf "
	const x265 = "-c:v libx265 -preset ultrafast -x265-params keyint=30:repeat-headers=1:frame-threads=1:pools=none:scenecut=0:log-level=error:bframes="
	const mpeg = " -g 30 -sc_threshold 1000000000 -bf "
	for name, encoder := range map[string]string{
		"x264": x264 + "0", "x264 with B-frames": x264 + "3", "x265": x265 + "0", "x265 with B-frames": x265 + "3",
		"MPEG-1": "-c:v mpeg1video" + mpeg + "0", "MPEG-2": "-c:v mpeg2video" + mpeg + "0", "MPEG-2 with B-frames": "-c:v mpeg2video" + mpeg + "2",
		"MPEG-2 of low delay": "-c:v mpeg2video -flags +low_delay" + mpeg + "0", "MPEG-4": "-c:v mpeg4" + mpeg + "0", "MPEG-4 with B-frames": "-c:v mpeg4" + mpeg + "2",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			file := generated(t, "flight.ts", pan+"-s 160x120 "+encoder+" -muxdelay 0")
			truth := judgedPictures(t, file)
			for n, p := range truth {
				if p.damaged && n > decode.LeastSteps+4 {
					t.Fatalf("with no loss, picture %d counts as damaged", n)
				}
			}
			if _, marked := soundIn(t, file); marked > 0 {
				t.Fatalf("with no loss, a recording marks %v", marked)
			}
			for _, dropped := range []string{`mod(n\,3)`, `mod(n\,2)`, `eq(mod(n\,5)\,1)`, `eq(mod(n\,30)\,25)`} {
				cut := filepath.Join(t.TempDir(), "cut.ts")
				testkit.Must(exec.Command("ffmpeg", strings.Fields(fmt.Sprintf(`-copyts -i %s -c copy -muxdelay 0 -bsf:v noise=amount=0:drop=(%s)*not(key) %s`, file, dropped, cut))...).Output())
				sound, _ := soundIn(t, cut)
				var shown, unmarked []int
				for n, p := range judgedPictures(t, cut) {
					if whole, known := truth[n]; !known || p.checksum == whole.checksum {
						continue
					}
					if !p.damaged {
						shown = append(shown, n)
					}
					if sound[n] {
						unmarked = append(unmarked, n)
					}
				}
				if len(shown)+len(unmarked) > 0 {
					t.Errorf("without %s, these differ and are shown: %v; and these are not marked in a recording: %v", dropped, shown, unmarked)
				}
			}
		})
	}
}

// soundIn returns the pictures that a recording of a file does not call garbled, by their timestamps, and how many it does.
func soundIn(t *testing.T, file string) (sound map[int]bool, marked int) {
	var c verify.Continuity
	var garbled bool
	nth := func(pts time.Duration) int { return int((pts + frameTime/2) / frameTime) }
	sound = map[int]bool{}
	var mendedAt time.Duration // the B-frames that lead a keyframe are built on any damage before it
	units := unitsIn(t, file)
	for _, u := range units {
		broken := garbled
		garbled = c.Garbled(u)
		back, spreads := c.Spreads()
		if garbled || spreads { // a hole has all that are shown after its start
			maps.DeleteFunc(sound, func(n int, _ bool) bool { return n >= nth(u.PTS-back) })
		}
		if u.Key && (broken || spreads) {
			mendedAt = u.PTS
		}
		if !garbled && u.PTS >= mendedAt {
			sound[nth(u.PTS)] = true
		}
	}
	return sound, len(units) - len(sound)
}
