package ingest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

func TestAWholeLastPictureOfMPEG2IsReadThoughNothingMarksItsEnd(t *testing.T) {
	if testkit.KnownBug(t, `19 units of 20`) {
		return
	}
	if units, _ := readAll(t, withoutLastMark(encoded("-c:v mpeg2video"+shortFlight))); units != shortFlightFrames {
		t.Errorf("got %d units of %d", units, shortFlightFrames)
	}
}

func TestAPlaylistOfAnyContainerIsFollowedByTheAgent(t *testing.T) {
	if testkit.KnownBug(t, `nothing that the agent reads by itself`) {
		return
	}
	folder := t.TempDir()
	testkit.Must(0, os.WriteFile(filepath.Join(folder, "0.flv"), encoded(x264+" -f flv"), 0o600))
	c := at("/list")
	c.AnyFormat = true
	if _, err := openWeb(t, listOf(folder, "0.flv"), c).Read(); err != nil {
		t.Error(err)
	}
}

func TestColoursThatOnlyAPlaylistsMP4NamesAreHeeded(t *testing.T) {
	if testkit.KnownBug(t, `names no matrix`) {
		return
	}
	plain := packaged(t, x264+" -hls_segment_type fmp4")
	named := packaged(t, x264+" -colorspace bt709 -color_primaries bt709 -color_trc bt709 -bsf:v h264_metadata=matrix_coefficients=2:colour_primaries=2:transfer_characteristics=2 -hls_segment_type fmp4")
	if !bytes.Contains(testkit.Must(os.ReadFile(filepath.Join(named, "init.mp4"))), []byte("colrnclx")) {
		t.Skip("this ffmpeg writes no colours into MP4")
	}
	first := func(folder string) Unit { return openWeb(t, filesOf(folder), at("/v.m3u8")).take(t, 1)[0] }
	shown := func(u Unit) []byte { return decodedBy(u.Data, "-f h264 -i - -pix_fmt rgb24") }
	if u := first(named); u.Format == nil && bytes.Equal(shown(u), shown(first(plain))) {
		t.Error("its first picture names no matrix")
	}
}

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
