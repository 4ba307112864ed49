package ingest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

// turned returns the folder of a playlist in MP4 whose track is to be turned clockwise.
func turned(t *testing.T, encoder string) string {
	const one, zero, minusOne = "\x00\x01\x00\x00", "\x00\x00\x00\x00", "\xff\xff\x00\x00"
	folder := packaged(t, encoder+" -hls_segment_type fmp4")
	init := testkit.Must(os.ReadFile(filepath.Join(folder, "init.mp4")))
	track := init[bytes.Index(init, []byte("tkhd")):]
	copy(track[bytes.Index(track, []byte(one+zero+zero+zero+one)):], zero+one+zero+minusOne+zero)
	testkit.Must(0, os.WriteFile(filepath.Join(folder, "init.mp4"), init, 0o600))
	return folder
}

func TestAPlaylistsPicturesAreTurnedAsItsMP4Says(t *testing.T) {
	for bare, encoder := range map[string]string{"h264": x264, "hevc": x265} {
		folder := turned(t, encoder)
		var video []byte
		for _, u := range openWeb(t, filesOf(folder), at("/v.m3u8")).take(t, pictures) {
			video = append(video, u.Data...)
		}
		var file []byte
		for _, name := range append([]string{filepath.Join(folder, "init.mp4")}, testkit.Must(filepath.Glob(folder+"/*.m4s"))...) {
			file = append(file, testkit.Must(os.ReadFile(name))...)
		}
		if want := decodedBy(file, "-i -"); len(want) == 0 || !bytes.Equal(decodedBy(video, "-f "+bare+" -i -"), want) {
			t.Errorf("%s is not shown as ffmpeg shows its file", bare)
		}
	}
}

func TestATurnedPlaylistOfVP9IsStillRecordedAsItComes(t *testing.T) {
	c := at("/v.m3u8")
	c.AnyFormat = true
	if u := openWeb(t, filesOf(turned(t, "-c:v libvpx-vp9 -g 10")), c).take(t, 1)[0]; u.Format != nil || u.Codec != VP9 {
		t.Errorf("it comes as %s, with the format %v", u.Codec, u.Format)
	}
}

func TestColoursThatOnlyAPlaylistsMP4NamesAreHeeded(t *testing.T) {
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

func TestAPixelsShapeThatOnlyAPlaylistsMP4StatesIsHeeded(t *testing.T) {
	for bare, encoder := range map[string]string{"h264": x264, "hevc": x265} {
		folder := packaged(t, encoder+" -vf setsar=0 -hls_segment_type fmp4")
		remux := exec.Command("ffmpeg", strings.Fields("-i v.m3u8 -c copy -aspect 3 -f hls -hls_segment_type fmp4 -hls_fmp4_init_filename wide.mp4 wide.m3u8")...)
		remux.Dir = folder
		testkit.Must(remux.Output())
		probe := exec.Command("ffmpeg", "-f", bare, "-i", "-", "-f", "null", "-")
		probe.Stdin = bytes.NewReader(openWeb(t, filesOf(folder), at("/wide.m3u8")).take(t, 1)[0].Data)
		if said := testkit.Must(probe.CombinedOutput()); !bytes.Contains(said, []byte("DAR 3:1")) {
			t.Errorf("%s: %s", bare, said)
		}
	}
}
