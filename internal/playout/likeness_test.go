package playout

import (
	"testing"
	"time"

	"github.com/steadycast/steadycast/internal/media"
	"github.com/steadycast/steadycast/internal/testkit"
)

// keyframeOf returns a keyframe whose size of picture goes by size, and whose contents by at.
func keyframeOf(c media.Codec, label media.Layer, size byte, at time.Duration) media.Frame {
	data := []byte{0x10, 0, 0, 0x9d, 0x01, 0x2a, 0, size, 0, size, byte(at / time.Second)}
	if c == media.H264 {
		data = []byte{0, 0, 0, 1, 0x09, 0xf0, 0, 0, 0, 1, 0x67, 0x42, size, 0, 0, 0, 1, 0x65, byte(at / time.Second)}
	}
	return media.Frame{Codec: c, Layer: label, Keyframe: true, Captured: start.Add(at), Data: data}
}

func TestAKeyframeOfAnotherSizeIsDoubtedUnlessItWasAnnounced(t *testing.T) {
	for _, c := range []media.Codec{media.VP8, media.H264} {
		var l likeness
		for i, step := range []struct {
			what      string
			label     media.Layer
			size      byte
			announced bool
			doubted   bool
		}{
			{"the first", 0, 1, false, false},
			{"another like it", 0, 1, false, false},
			{"a larger one", 0, 2, false, true},
			{"a second larger one", 0, 2, false, true},
			{"a larger one that was announced", 0, 2, true, false},
			{"another like that", 0, 2, false, false},
			{"one on a layer that a Pong has named since", 1, 3, false, false},
		} {
			keyframe := keyframeOf(c, step.label, step.size, time.Duration(i)*time.Second)
			if step.announced {
				l.announced = keyframe.Captured.Add(50 * ms)
			}
			if doubted := l.doubts(keyframe); doubted != step.doubted {
				t.Errorf("%v: %s: doubted = %v", c, step.what, doubted)
			}
		}
	}
}

func TestAClimbBetweenLayersOfOneSizeDoesNotPassForTheLayerBefore(t *testing.T) {
	if testkit.KnownBug(t, "passes for layer 0") {
		return
	}
	var l likeness
	l.doubts(keyframeOf(media.VP8, 0, 1, 0))
	if !l.doubts(keyframeOf(media.VP8, 0, 1, time.Second)) { // on layer 1, and all the Pongs that said so were lost
		t.Error("a keyframe of layer 1 passes for layer 0")
	}
}
