package decode

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAKeyframesOrientationHoldsForThePicturesAfterIt(t *testing.T) {
	t.Parallel()
	const topLeft = "color=black:s=1280x720,drawbox=0:0:640:360:white:fill -frames:v 8 -g 4 -c:v libx264 -preset ultrafast -tune zerolatency"
	for mark, corner := range map[string]int{"rotate=180": 3, "rotate=90": 2, "flip=horizontal": 1} {
		file := generated(t, "flight.ts", topLeft+" -bsf:v h264_metadata=display_orientation=insert:"+mark)
		// The second keyframe's mark follows its slices. In a copy it has moved to the next picture.
		testkit.Must(exec.Command("ffmpeg", "-i", file, "-c", "copy", file+".flv").Output())
		for _, name := range []string{file, file + ".flv"} {
			units := unitsIn(t, name)
			d := decodeHalvingOddOnes(t, units)
			for n := range units {
				p := testkit.Must(d.Next())
				var corners []byte
				for _, at := range [][2]int{{1, 1}, {3, 1}, {1, 3}, {3, 3}} {
					corners = append(corners, p.Pixels.I420[at[1]*p.height/4*p.width+at[0]*p.width/4])
				}
				if got := slices.Index(corners, slices.Max(corners)); got != corner || p.Damaged {
					t.Errorf("%s, %s: picture %d is white in corner %d, want %d; damaged: %v", filepath.Base(name), mark, n, got, corner, p.Damaged)
				}
			}
		}
	}
}
