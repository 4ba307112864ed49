package ingest

import (
	"bytes"
	"io"
	"slices"
	"testing"

	"github.com/bluenviron/gortmplib/pkg/message"
	"github.com/pion/rtp"

	"github.com/steadycast/steadycast/internal/base/testkit"
)

const (
	shortFlight       = " -vf loop=-1:10,noise=alls=40:allf=t -frames:v 20 -f mpegts"
	shortFlightFrames = 20
)

// withoutLastMark makes the last picture fill its last packet, as one in 184 does by chance. Zeros take the stuffing's place.
func withoutLastMark(ts []byte) []byte {
	const adapted = 0x20
	ts = bytes.Clone(ts)
	if last := ts[len(ts)-tsPacket:]; last[3]&adapted != 0 {
		last[3] &^= adapted
		clear(last[4+copy(last[4:], last[5+int(last[4]):]):])
	}
	return ts
}

func TestALastPictureWithNoEndMarkIsReadIfItIsWhole(t *testing.T) {
	t.Parallel()
	for _, codec := range []string{x264, "-c:v libx265 -bf 0 -x265-params log-level=none"} {
		ts := encoded(codec + shortFlight)
		if units, w := readAll(t, withoutLastMark(ts)); units != shortFlightFrames || w.losses != nil {
			t.Errorf("%s: got %d units of %d, and was told %+v", codec, units, shortFlightFrames, w)
		}
		if units, w := readAll(t, ts[:len(ts)-tsPacket]); units != shortFlightFrames-1 || w.losses == nil {
			t.Errorf("%s: with the last cut off, got %d units, and was told %+v", codec, units, w)
		}
	}
}

func TestALastPictureOfMPEG2WithNoEndMarkIsReadOrCountedAsLost(t *testing.T) {
	t.Parallel()
	if units, w := readAll(t, withoutLastMark(encoded("-c:v mpeg2video"+shortFlight))); units != shortFlightFrames && w.losses == nil {
		t.Errorf("got %d units of %d, and was told of no loss", units, shortFlightFrames)
	}
}

func TestALastPictureWithNoEndMarkIsReadInRTPToo(t *testing.T) {
	t.Parallel()
	const mp2t = 33
	s := bench(t)
	v, units := s.newRTPVideo(staticFormats[mp2t], reorderedOverTCP), 0
	for n, packet := range slices.Collect(slices.Chunk(withoutLastMark(encoded(x264+shortFlight)), tsPacket)) {
		v.take(&rtp.Packet{Header: rtp.Header{PayloadType: mp2t, SequenceNumber: uint16(n)}, Payload: packet}, true)
		units += len(waiting(s))
	}
	s.rtp.Load().end()
	if last := len(waiting(s)); units != shortFlightFrames-1 || last != 1 {
		t.Errorf("got %d units of %d, and %d more at the end", units, shortFlightFrames, last)
	}
}

func TestAnEndWithNoPictureOrByOurOwnStopIsNoLoss(t *testing.T) {
	t.Parallel()
	for _, tc := range []struct {
		rule, last string
		ours, lost bool
	}{
		{"the source leaves a picture open", "\x00\x00\x01\x00\x00\x0f\xff\xf8\x00\x00\x01\x01slice", false, true},
		{"we stop", "\x00\x00\x01\x00\x00\x0f\xff\xf8\x00\x00\x01\x01slice", true, false},
		{"only the end of a sequence is open", "\x00\x00\x01\xb7", false, false},
	} {
		s, w := bench(t), new(told)
		w.heed(&s.config)
		s.finishing.Store(tc.ours)
		d := demuxer{assembler: s.assembler()}
		d.codec, d.open, d.unit.Data, d.left = MPEG2, true, []byte(tc.last), 1
		if d.end(); (w.losses != nil) != tc.lost {
			t.Errorf("%s: it was told %+v", tc.rule, w)
		}
	}
}

func TestAWholeLastPictureOfMPEG2IsReadThoughNothingMarksItsEnd(t *testing.T) {
	if units, _ := readAll(t, withoutLastMark(encoded("-c:v mpeg2video"+shortFlight))); units != shortFlightFrames {
		t.Errorf("got %d units of %d", units, shortFlightFrames)
	}
}

func TestALastPictureThatAHangUpCutsOffIsCountedAsLost(t *testing.T) {
	t.Parallel()
	for _, container := range []string{"", " -f flv", " -f mp4 -movflags empty_moov+frag_every_frame+skip_trailer"} {
		stream := encoded(x264 + shortFlight + container)
		for cut, want := range map[int]int{0: shortFlightFrames, tsPacket: shortFlightFrames - 1} {
			c, w, units := Config{AnyFormat: true}, new(told), 0
			w.heed(&c)
			s := testkit.Must(OpenPipe(t.Context(), c, io.NopCloser(bytes.NewReader(stream[:len(stream)-cut]))))
			for _, err := s.Read(); err == nil; _, err = s.Read() {
				units++
			}
			if units != want || (w.losses != nil) != (cut > 0) {
				t.Errorf("%q without %d bytes: got %d units, and was told %+v", container, cut, units, w)
			}
		}
	}
	s, w, flight := bench(t), new(told), rtmpPictures(3)
	w.heed(&s.config)
	newRTMPReader(bytes.NewReader(flight[:len(flight)-1]), func(message.Message) error { return nil }).readVideo(s.assembler())
	if units := len(waiting(s)); units != 2 || w.losses == nil {
		t.Errorf("RTMP: got %d units, and was told %+v", units, w)
	}
}

func TestAHangUpWithinTheEndOfASequenceLosesNoPicture(t *testing.T) {
	t.Parallel()
	stream, c, w, units := encoded(x264+shortFlight+" -f flv"), Config{AnyFormat: true}, new(told), 0
	w.heed(&c)
	s := testkit.Must(OpenPipe(t.Context(), c, io.NopCloser(bytes.NewReader(stream[:len(stream)-tagTrailer-1]))))
	for _, err := s.Read(); err == nil; _, err = s.Read() {
		units++
	}
	if units != shortFlightFrames || w.losses != nil {
		t.Errorf("FLV: got %d units, and was told %+v", units, w)
	}
	s, w = bench(t), new(told)
	w.heed(&s.config)
	const headerOfFiveBytes = "\x06\x00\x00\x80\x00\x00\x05\x09\x01\x00\x00\x00"
	newRTMPReader(bytes.NewReader(append(rtmpPictures(3), headerOfFiveBytes...)), func(message.Message) error { return nil }).readVideo(s.assembler())
	if units := len(waiting(s)); units != 3 || w.losses != nil {
		t.Errorf("RTMP: got %d units, and was told %+v", units, w)
	}
}
