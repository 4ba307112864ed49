package ingest

import (
	"bytes"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/camera/hls"
)

func TestASegmentIsPlacedByItsTimestampsInAnyContainer(t *testing.T) {
	t.Parallel()
	const moving = " -vf loop=-1:10,noise=alls=40:allf=t -frames:v 50"
	segments, inMP4 := packagedSegments(t, x264+moving), packaged(t, x264+moving+" -hls_segment_type fmp4")
	file := func(name string) []byte { return testkit.Must(os.ReadFile(filepath.Join(inMP4, name))) }
	var g given
	picturesOf(new(hls.Segment), bytes.NewReader(segments[1]), unwrapper{}, func(u Unit) { g.newest = u.PTS })
	for rule, tc := range map[string]struct {
		segment      hls.Segment
		data         []byte
		known, later bool
	}{
		"the same":        {data: segments[1], known: true},
		"in MP4":          {segment: hls.Segment{MP4: true, Init: file("init.mp4")}, data: file("v1.m4s"), known: true},
		"the one before":  {data: segments[0], known: true},
		"the next":        {data: segments[2], known: true, later: true},
		"with no picture": {},
	} {
		if by, known := g.after(&tc.segment, bytes.NewReader(tc.data)); known != tc.known || by > 0 != tc.later {
			t.Errorf("%s: it is %v later, and that is known: %v", rule, by, known)
		}
	}
}

func TestASecondFlightIsReadThoughASegmentShowsTheSamePicturesAsTheFirstsLast(t *testing.T) {
	t.Parallel()
	const entry, perSegment = "#EXTINF:0.4, v%d.ts ", pictures / 5
	var ended atomic.Bool
	flights := map[bool]http.Handler{
		false: listOf(packaged(t, x264), fmt.Sprintf(entry, 0)),
		true:  listOf(packaged(t, x264+" -output_ts_offset 100"), fmt.Sprintf(entry+entry, 0, 1)),
	}
	s := openWeb(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { flights[ended.Load()].ServeHTTP(w, r) }), at("/list"))
	first := s.take(t, perSegment)
	ended.Store(true)
	if second := s.take(t, perSegment); !bytes.Equal(second[1].Data, first[1].Data) {
		t.Error("the second flight is not read from its start")
	}
}
