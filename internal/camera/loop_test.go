package camera

import (
	"bytes"
	"hash/crc32"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

func TestAFileThatIsNamedByAURLIsPlayedAsAFile(t *testing.T) {
	agent := prepare(t, source.Source{Name: "file://" + clip(t, "clip.mp4", "")}, client.VP8)
	agent.start(func(client.Frame) {})
	agent.await(45)
}

func TestABareStreamInAFileLoopsWithoutABreak(t *testing.T) {
	d := testkit.Must(open(t.Context(), source.Source{Name: clip(t, "clip.h264", "")}))
	defer d.End(nil)
	for n := range 45 {
		if _, err := d.Next(); err != nil {
			t.Fatalf("its decoder ended after %d pictures: %v", n, err)
		}
	}
}

func TestMPEGTSWithBFramesInAFileLoopsWhole(t *testing.T) {
	d := testkit.Must(open(t.Context(), source.Source{Name: clip(t, "clip.ts", "-g 15")}))
	defer d.End(nil)
	last := testkit.Must(d.Next()).Stamp
	for range 45 {
		p := testkit.Must(d.Next())
		if p.Stamp-last > 5*frameTime {
			t.Fatalf("%v of pictures are missing", p.Stamp-last)
		}
		last = p.Stamp
	}
}

// Each pass must be the first over again, picture for picture: one that was built on the end of the last would be garbled.
func TestEachPassOfAFileIsLikeTheFirst(t *testing.T) {
	const x265 = "-c:v libx265 -preset ultrafast -x265-params pools=none:frame-threads=1:log-level=error"
	for _, tc := range []struct {
		name, options string
		cut           bool // within its first group of pictures
		pictures      int
	}{
		{"clip.h264", "-g 15", false, 30},
		{"clip.h264", "-frames:v 3", false, 3},
		{"clip.h264", "-g 15 -sc_threshold 0", true, 15},
		{"clip.hevc", x265, false, 30},
		{"clip.ts", "-g 15", false, 30},
		{"clip.ts", x265, false, 30},
		{"clip.ts", "-c:v mpeg2video -bf 2", false, 30},
	} {
		t.Run(tc.name+" "+tc.options, func(t *testing.T) {
			t.Parallel()
			file := clip(t, tc.name, tc.options)
			if tc.cut {
				whole := testkit.Must(os.ReadFile(file))
				testkit.Must(0, os.WriteFile(file, whole[bytes.Index(whole, []byte(startCode+"\x41")):], 0o600))
			}
			d := testkit.Must(open(t.Context(), source.Source{Name: file}))
			defer d.End(nil)
			var sums []uint32
			var last time.Duration
			for n := range 2*tc.pictures + 10 {
				p := testkit.Must(d.Next())
				if sums = append(sums, crc32.ChecksumIEEE(p.Pixels.I420)); n >= tc.pictures && sums[n] != sums[n-tc.pictures] {
					t.Fatalf("picture %d differs from that of the pass before", n)
				}
				if n > 0 && (p.Stamp-last-frameTime).Abs() > frameTime/2 {
					t.Fatalf("picture %d comes %v after the last", n, p.Stamp-last)
				}
				last = p.Stamp
			}
		})
	}
}

// ffmpeg joins timestamps only where they go back by over a tenth of a second.
func TestMPEGTSOfAFewPicturesInAFileLoops(t *testing.T) {
	d := testkit.Must(open(t.Context(), source.Source{Name: clip(t, "clip.ts", "-frames:v 3")}))
	defer d.End(nil)
	last := testkit.Must(d.Next()).Stamp
	for range 10 {
		p := testkit.Must(d.Next())
		if p.Stamp < last {
			t.Fatal("its timestamps go back")
		}
		last = p.Stamp
	}
}
