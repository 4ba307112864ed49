package ingest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/hls"
)

func TestASegmentIsKnownByItsPicturesInAnyContainer(t *testing.T) {
	t.Parallel()
	const moving = " -vf loop=-1:10,noise=alls=40:allf=t -frames:v 50"
	segments, inMP4 := packagedSegments(t, x264+moving), packaged(t, x264+moving+" -hls_segment_type fmp4")
	file := func(name string) []byte { return testkit.Must(os.ReadFile(filepath.Join(inMP4, name))) }
	var g given
	picturesOf(new(hls.Segment), bytes.NewReader(segments[1]), unwrapper{}, func(u Unit) {
		g.add(u)
		g.newest = u.PTS
	})
	remux := exec.Command("ffmpeg", strings.Fields("-i - -c copy -metadata service_name=archive -muxdelay 0 -f mpegts -")...)
	remux.Stdin = bytes.NewReader(segments[1])
	remuxed := testkit.Must(remux.Output())
	for rule, tc := range map[string]struct {
		segment      hls.Segment
		data         []byte
		given, later bool
	}{
		"the same":        {data: segments[1], given: true},
		"remuxed":         {data: remuxed, given: true},
		"in MP4":          {segment: hls.Segment{MP4: true, Init: file("init.mp4")}, data: file("v1.m4s"), given: true},
		"the one before":  {data: segments[0]},
		"the next":        {data: segments[2], later: true},
		"with no picture": {},
	} {
		if c := g.compare(&tc.segment, bytes.NewReader(tc.data)); c.Given != tc.given || c.After > 0 != tc.later {
			t.Errorf("%s: %+v", rule, c)
		}
	}
}
