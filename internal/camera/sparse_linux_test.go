package camera

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// withoutTimestamps takes them out of the PES headers of ffmpeg's video, but for one in every.
func withoutTimestamps(stream []byte, every int) []byte {
	stream = bytes.Clone(stream)
	for at, n := 0, 0; at < len(stream); at += tsLength {
		if string(stream[at+1:at+3]) != "\x41\x00" {
			continue
		}
		if _, header, _ := bytes.Cut(stream[at+4:], []byte("\x00\x00\x01\xe0")); n%every != 0 {
			header[3] = 0
			copy(header[5:], bytes.Repeat([]byte{0xff}, int(header[4])))
		}
		n++
	}
	return stream
}

func TestAPipeIsLeftToFFmpegUnlessEachPictureHasATimestamp(t *testing.T) {
	t.Parallel()
	for name, encoder := range map[string]string{
		"H.264":                     "s=160x96 -c:v libx264 -bf 2",
		"H.265":                     "s=160x96 -c:v libx265 -x265-params pools=none:log-level=error",
		"a keyframe that fills one": "s=640x360,noise=alls=50 -c:v libx264 -qp 20",
	} {
		stream := testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2="+encoder+" -preset ultrafast -threads 1 -frames:v 6 -f mpegts -")...).Output())
		for _, every := range []int{1, 2, 15} {
			source := Source{Name: filepath.Join(t.TempDir(), "pipe")}
			testkit.Must(0, syscall.Mkfifo(source.Name, 0o600))
			pipe := testkit.Must(os.OpenFile(source.Name, os.O_RDONLY|syscall.O_NONBLOCK, 0))
			writer := testkit.Must(os.OpenFile(source.Name, os.O_WRONLY, 0))
			go writer.Write(withoutTimestamps(stream, every))
			if codec, err := source.awaitCodec(t.Context(), pipe); err != nil || (codec == "") != (every > 1) {
				t.Errorf("%s, with a timestamp on one picture in %d: it is read as %q: %v", name, every, codec, err)
			}
			writer.Close()
			pipe.Close()
		}
	}
}
