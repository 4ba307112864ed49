package camera

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/testkit"
)

// clip returns a finished file of thirty pictures.
func clip(t *testing.T, name, options string) string {
	file := t.TempDir() + "/" + name
	testkit.Must(exec.Command("ffmpeg", strings.Fields("-f lavfi -i testsrc2=s=320x180:r=30 -frames:v 30 -c:v libx264 -preset veryfast "+options+" "+file)...).Output())
	testkit.Must(0, os.Chtimes(file, time.Unix(1e9, 0), time.Unix(1e9, 0)))
	return file
}

func TestAFileThatIsNamedByAURLIsPlayedAsAFile(t *testing.T) {
	agent := prepare(t, Source{Name: "file://" + clip(t, "clip.mp4", "")}, client.VP8)
	agent.start(func(client.Frame) {})
	agent.await(45)
}

func TestABareStreamInAFileLoopsWithoutABreak(t *testing.T) {
	if testkit.KnownBug(t, `its decoder ended`) {
		return
	}
	d := testkit.Must(Source{Name: clip(t, "clip.h264", "")}.open(t.Context()))
	defer d.close(nil)
	for n := range 45 {
		if _, err := d.next(); err != nil {
			t.Fatalf("its decoder ended after %d pictures: %v", n, err)
		}
	}
}

func TestMPEGTSWithBFramesInAFileLoopsWhole(t *testing.T) {
	if testkit.KnownBug(t, `pictures are missing`) {
		return
	}
	d := testkit.Must(Source{Name: clip(t, "clip.ts", "-g 15")}.open(t.Context()))
	defer d.close(nil)
	last := testkit.Must(d.next()).stamp
	for range 45 {
		p := testkit.Must(d.next())
		if p.stamp-last > 5*frameTime {
			t.Fatalf("%v of pictures are missing", p.stamp-last)
		}
		last = p.stamp
	}
}
