package ingest

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestNoOtherFormatIsReadAwayAsABareStream(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"mpeg2video -f mpeg2video", "mpeg4 -f m4v", "mjpeg -f mjpeg", "libx264 -f mpegts", "libx264 -f vob", "libx264 -f asf", "libx264 -f h264"} {
		stream := encodedBy("-c:v " + format)
		if at := firstSet(stream); at >= 0 {
			stream = stream[:at]
		}
		for end := 0; end < min(len(stream), 16<<10); end += 50 {
			if slices := bareSlices(stream[:end]); slices > 2 {
				t.Fatalf("%s begins with %d slices", format, slices)
			}
		}
	}
}

func encodedBy(options string) []byte {
	return testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=duration=2:size=160x90 "+options+" -")...).Output())
}
