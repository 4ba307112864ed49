package ingest

import (
	"testing"

	"github.com/steadycast/steadycast/internal/protocol/codec"
	"github.com/steadycast/steadycast/internal/protocol/media"
)

// beganThin returns a browser whose second stream began under its first one's rate, and has stopped, as Chromium's does on a poor uplink.
func beganThin(t *testing.T) *browser {
	b := publish(t, &media.Camera{}, 1000, 800, 0)
	b.encodings[0].height, b.encodings[1].height = 180, 360
	b.run(second)
	b.encodings[1].size = 0
	return b
}

func TestABrowsersSmallestStreamIsTheBaseThoughALargerOneBeganStarved(t *testing.T) {
	if got := beganThin(t).ranks(10 * second); got != "0--" {
		t.Errorf("the layers carry %q", got)
	}
}

func TestAStreamThatBeganStarvedMovesUpOnceItFlows(t *testing.T) {
	b := beganThin(t)
	b.run(10 * second)
	b.encodings[1].size, b.encodings[1].keyframe = 4000, true
	if got := b.ranks(3 * second); got != "01-" {
		t.Errorf("the layers carry %q", got)
	}
}

func TestALargerStreamStaysAboveTheSmallestThoughItSendsLess(t *testing.T) {
	b := publish(t, &media.Camera{}, 400, 800, 2000)
	b.encodings[0].height, b.encodings[1].height, b.encodings[2].height = 720, 360, 180
	if got := b.ranks(10 * second); got != "210" {
		t.Errorf("the layers carry %q", got)
	}
}

func TestTheSizeOfAStreamThatStoppedBeforeTheOthersGrewMovesNothing(t *testing.T) {
	b := publish(t, &media.Camera{}, 1000, 4000, 0)
	b.encodings[0].height, b.encodings[1].height = 90, 180
	b.run(second)
	b.encodings[1].size = 0
	b.run(second)
	b.encodings[0].height, b.encodings[0].keyframe = 270, true
	if got := b.ranks(10 * second); got != "0--" {
		t.Errorf("the layers carry %q", got)
	}
}

func TestTheSizeOfAnH264StreamIsItsParameterSets(t *testing.T) {
	sps := []byte{0x67, 0x42, 0xc0, 0x0d, 0xda, 0x05, 0x07, 0xe4} // baseline, 20 by 15 macroblocks
	var size pictureSize
	size.note(start, &codec.Piece{Packet: media.Packet{Codec: media.H264}}, sps)
	if size.pixels != 320*240 {
		t.Errorf("%d pixels, want 320 by 240", size.pixels)
	}
}
