package ingest

import (
	"bytes"
	"testing"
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
		if units, _ := readAll(t, withoutLastMark(ts)); units != shortFlightFrames {
			t.Errorf("%s: got %d units of %d", codec, units, shortFlightFrames)
		}
		if units, w := readAll(t, ts[:len(ts)-tsPacket]); units != shortFlightFrames-1 || w.losses != nil {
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
