package camera

import (
	"bytes"
	"hash/crc32"
	"os"
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/source"
)

// openGroups makes every keyframe but the first an I picture that is no IDR picture.
const openGroups = "-frames:v 60 -g 15 -sc_threshold 0 -x264-params open-gop=1:b-adapt=0:repeat-headers=1"

// cutAtSecondKeyframe takes away what comes before a file's second SPS, in whole units.
func cutAtSecondKeyframe(file string, head, unit int) {
	const sps = "\x00" + startCode + "\x67"
	whole := testkit.Must(os.ReadFile(file))
	second := bytes.Index(whole, []byte(sps)) + len(sps)
	second += bytes.Index(whole[second:], []byte(sps))
	testkit.Must(0, os.WriteFile(file, append(whole[:head:head], whole[second/unit*unit:]...), 0o600))
	testkit.Must(0, os.Chtimes(file, time.Unix(1e9, 0), time.Unix(1e9, 0)))
}

func TestMPEGTSThatBeginsWithNoIDRPictureLoopsWhole(t *testing.T) {
	file := clip(t, "clip.ts", openGroups)
	cutAtSecondKeyframe(file, 3*tsLength, tsLength) // its tables stay
	d := testkit.Must(open(t.Context(), source.Source{Name: file}))
	defer d.End(nil)
	first := bytes.Clone(testkit.Must(d.Next()).Pixels.I420)
	for range 60 {
		if bytes.Equal(testkit.Must(d.Next()).Pixels.I420, first) {
			return
		}
	}
	t.Error("its first picture was not shown again")
}

func TestABareStreamWithNoIDRPictureLoopsWithoutABreak(t *testing.T) {
	if testkit.KnownBug(t, `its decoder ended after \d\d pictures`) {
		return
	}
	file := clip(t, "clip.h264", openGroups)
	cutAtSecondKeyframe(file, 0, 1)
	d := testkit.Must(open(t.Context(), source.Source{Name: file}))
	defer d.End(nil)
	for n := range 60 {
		if _, err := d.Next(); err != nil {
			t.Fatalf("its decoder ended after %d pictures: %v", n, err)
		}
	}
}

func TestNoPassOfAFileWithNoIDRPictureIsBuiltOnTheLast(t *testing.T) {
	file := clip(t, "clip.ts", openGroups)
	cutAtSecondKeyframe(file, 3*tsLength, tsLength)
	d := testkit.Must(open(t.Context(), source.Source{Name: file}))
	defer d.End(nil)
	var sums []uint32
	var last time.Duration
	for n := range 60 {
		p := testkit.Must(d.Next())
		if sums = append(sums, crc32.ChecksumIEEE(p.Pixels.I420)); n >= 45 && (sums[n] != sums[n-45] || p.Stamp-last > 5*frameTime) {
			t.Fatalf("picture %d differs from that of the pass before, or comes %v after the last", n, p.Stamp-last)
		}
		last = p.Stamp
	}
}
