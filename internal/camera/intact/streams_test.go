package intact

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// stream is an encoder's pictures, as ffmpeg would hand them to its decoder.
type stream struct {
	codec    string
	pictures [][]byte
}

// scene has flat parts, sharp edges, movement and a fade, and noise in one corner, so that an encoder uses all its tools.
func scene(size string, pictures int) string {
	return fmt.Sprintf("-f lavfi -i testsrc2=s=%s:r=30,scroll=h=0.01:v=0.007,split[a][b];[b]crop=iw/2:ih/2,noise=alls=30:allf=t[n];[a][n]overlay,fade=out:4:30 -frames:v %d ", size, pictures)
}

func encode(t testing.TB, options string) (s stream) {
	t.Helper()
	dir := t.TempDir()
	lines, data := filepath.Join(dir, "lines"), filepath.Join(dir, "data")
	cmd := exec.Command("ffmpeg", append(strings.Fields("-v error "+options+" -map 0:v:0 -f tee"), "[f=framecrc]lines|[f=data]data")...)
	cmd.Dir = dir
	if said, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", options, err, said)
	}
	rest := testkit.Must(os.ReadFile(data))
	for line := range strings.Lines(string(testkit.Must(os.ReadFile(lines)))) {
		var other, size int
		if _, err := fmt.Sscanf(line, "0, %d, %d, %d, %d,", &other, &other, &other, &size); err == nil {
			s.pictures, rest = append(s.pictures, rest[:size:size]), rest[size:]
		}
		fmt.Sscanf(line, "#codec_id 0: %s", &s.codec)
	}
	if len(s.pictures) == 0 {
		t.Fatalf("%s: no pictures", options)
	}
	return s
}

var startCode = []byte{0, 0, 1}

func (s stream) check(c *Checker, picture []byte) Verdict {
	switch s.codec {
	case "h264":
		return c.H264(bytes.Split(picture, startCode))
	case "hevc":
		return c.H265(bytes.Split(picture, startCode))
	}
	return c.JPEG(picture)
}

func (s stream) verdicts() map[Verdict]int {
	c, verdicts := new(Checker), map[Verdict]int{}
	for _, picture := range s.pictures {
		verdicts[s.check(c, picture)]++
	}
	return verdicts
}
