package camera

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/tap"
)

func TestBytesOfAJPEGAreNotTakenForAnSPS(t *testing.T) {
	video := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=0.2:size=160x90 -c:v libx264 -bf 2 -f h264 -")...).Output())
	packet := "\xff\xd8\x00\x00\x01" + string(findSPS(video))
	for codec, want := range map[string]bool{"h264": true, "mjpeg": false, "mpeg2video": false} {
		d := &decoder{tap: new(tap.Tap)}
		d.heedKeyframe(codec, []byte(packet))
		if o := d.opening.Load(); o.reordered > 0 != want {
			t.Errorf("%s is taken to hold back %d pictures", codec, o.reordered)
		}
	}
}
