package ingest

import (
	"bytes"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/bytecounter"
	"github.com/bluenviron/gortmplib/pkg/message"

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

func TestALastPictureThatAHangUpCutsOffIsCountedAsLost(t *testing.T) {
	if testkit.KnownBug(t, `got 19 units of 20, and was told of no loss`) {
		return
	}
	ts := encoded(x264 + shortFlight)
	if units, w := readAll(t, ts[:len(ts)-tsPacket]); units != shortFlightFrames && w.losses == nil {
		t.Errorf("got %d units of %d, and was told of no loss", units, shortFlightFrames)
	}
}

// closingSender models a socket that is closed once its kernel holds the rest of a flight. An acknowledgement then resets it.
type closingSender struct {
	unsent *bytes.Reader
	reset  bool
}

func (c *closingSender) Read(b []byte) (int, error) {
	if c.reset {
		return 0, syscall.ECONNRESET
	}
	return c.unsent.Read(b)
}

func (c *closingSender) hear(m message.Message) error {
	const kernelHolds = 1 << 20
	if _, is := m.(*message.Acknowledge); is && c.unsent.Len() < kernelHolds {
		c.reset = true
	}
	return nil
}

func TestAnRTMPSenderThatAsksForAcknowledgementsKeepsItsQueueAsItCloses(t *testing.T) {
	if testkit.KnownBug(t, `it ended after 1\d of 20 pictures`) {
		return
	}
	var flight bytes.Buffer
	w := message.NewWriter(&flight, bytecounter.NewWriter(&flight), false)
	testkit.Must(0, w.Write(&message.SetWindowAckSize{Value: firstWindow}))
	flight.Write(rtmpPictures(20))
	s, sender := bench(t), &closingSender{unsent: bytes.NewReader(flight.Bytes())}
	r := newRTMPReader(sender, sender.hear)
	r.acks.setWindow(wideWindow) // as for a caller, until it asks
	err := r.readVideo(s.assembler())
	if got := len(waiting(s)); got != 20 {
		t.Errorf("it ended after %d of 20 pictures: %v", got, err)
	}
}
