package ingest

import (
	"bytes"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAPlaylistOfVP9IsTurnedAsItsMP4Says(t *testing.T) {
	if testkit.KnownBug(t, `nothing says that it is to be turned`) {
		return
	}
	const vp9 = "-c:v libvpx-vp9 -threads 1 -g 10"
	first := func(folder string) Unit { return openWeb(t, filesOf(folder), at("/v.m3u8")).take(t, 1)[0] }
	if u := first(turned(t, vp9)); u.Format == nil && bytes.Equal(u.Data, first(packaged(t, vp9+" -hls_segment_type fmp4")).Data) {
		t.Error("nothing says that it is to be turned")
	}
}

func TestAPlaylistOfSWFIsFollowedByTheAgent(t *testing.T) {
	if testkit.KnownBug(t, `nothing that the agent reads by itself`) {
		return
	}
	if err := firstOfPlaylist(t, "-c:v flv -f swf"); err != nil {
		t.Error(err)
	}
}
