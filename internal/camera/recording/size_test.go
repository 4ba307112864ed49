package recording

import (
	"bytes"
	"encoding/binary"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/at-wat/ebml-go"
	"github.com/at-wat/ebml-go/webm"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// A viewer begins on the base layer, and a player sizes its window by what the file declares.
func TestARecordingDeclaresItsLargestPicture(t *testing.T) {
	t.Run("which is its last", func(t *testing.T) { declares720(t, 180, 720) })
	t.Run("which a smaller follows", func(t *testing.T) { declares720(t, 180, 720, 360) })
}

func TestFFmpegConvertsARecordingAtItsLargestSize(t *testing.T) {
	if testkit.KnownBug(t, `converted at W320 H180`) {
		return
	}
	name := filepath.Join(t.TempDir(), "flight.mkv")
	files := testkit.Must(Create(name))
	r := Start(files)
	for i, size := range []string{"320x180", "1280x720"} {
		f := frame(40*i, uint32(40*i), true)
		f.Data = testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i color=s="+size+" -frames:v 1 -c:v libvpx -f rawvideo -")...).Output())
		r.Add(f)
	}
	r.Close()
	files.Close()
	converted := testkit.Must(exec.Command("ffmpeg", "-i", name, "-f", "yuv4mpegpipe", "-").Output())
	if size := strings.Join(strings.Fields(string(converted[:40]))[1:3], " "); size != "W1280 H720" {
		t.Errorf("it is converted at %s", size)
	}
}

func declares720(t *testing.T, heights ...uint16) {
	name := filepath.Join(t.TempDir(), "flight.mkv")
	files := testkit.Must(Create(name))
	r := Start(files)
	for i, height := range heights {
		f := frame(40*i, uint32(40*i), true)
		binary.LittleEndian.PutUint16(f.Data[6:], height*16/9)
		binary.LittleEndian.PutUint16(f.Data[8:], height)
		r.Add(f)
	}
	r.Close()
	files.Close()
	var file struct {
		Segment struct{ Tracks webm.Tracks }
	}
	if err := ebml.Unmarshal(bytes.NewReader(testkit.Must(os.ReadFile(name))), &file, ebml.WithIgnoreUnknown(true)); err != nil {
		t.Fatal(err)
	}
	if height := file.Segment.Tracks.TrackEntry[0].Video.PixelHeight; height != 720 {
		t.Errorf("the file declares a height of %d", height)
	}
	if got := times(t, testkit.Must(os.ReadFile(name))); len(got) != len(heights) {
		t.Errorf("the file has frames at %v", got)
	}
}
