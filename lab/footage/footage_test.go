package footage_test

import (
	"bytes"
	"encoding/binary"
	"os/exec"
	"testing"

	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/protocol/media"
	"github.com/steadycast/steadycast/lab/footage"
)

func TestEachLayerHasItsRateAndSmallKeyframes(t *testing.T) {
	camera := footage.Pipeline().Camera(0)
	var total, largest [media.MaxLayers]units.Bytes
	for range footage.Frames {
		for l, frame := range camera.Next() {
			size := units.Bytes(len(frame.Data))
			total[l], largest[l] = total[l]+size, max(largest[l], size)
		}
	}
	for l, format := range footage.Formats {
		rate := total[l].Over(footage.Frames * footage.FrameInterval)
		if rate < format.Rate.Times(0.98) || rate > format.Rate.Times(1.02) {
			t.Errorf("layer %d runs at %v, want %v", l, rate, format.Rate)
		}
		if mean := total[l] / footage.Frames; largest[l] > 5*mean {
			t.Errorf("layer %d has a frame of %d bytes, over five times its mean of %d", l, largest[l], mean)
		}
	}
}

func TestAKeyframeFollowsARequestAtAnyPointOfTheLoop(t *testing.T) {
	for l, format := range footage.Formats {
		for asked := range footage.Frames {
			camera := footage.Pipeline().Camera(0.5)
			for range asked {
				camera.Next()
			}
			camera.RequestKeyframe(media.Layer(l))
			waited := 1
			for !camera.Next()[l].Keyframe {
				waited++
			}
			if limit := format.Period / format.Takes; waited > limit {
				t.Fatalf("layer %d, asked at frame %d: waited %d frames, want at most %d", l, asked, waited, limit)
			}
		}
	}
}

func TestChangingTakesDecodesCleanly(t *testing.T) {
	h264, err := footage.PipelineH264(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for _, clip := range []*footage.Clip{footage.Pipeline(), h264} {
		var file []byte
		if clip.Codec == media.VP8 {
			file = append([]byte("DKIF\x00\x00\x20\x00VP80\x40\x01\xb4\x00\x1e\x00\x00\x00\x01"), make([]byte, 11)...)
		}
		const frames = 2 * footage.Frames
		camera := clip.Camera(0.3)
		for n := range frames {
			if n%37 == 0 {
				camera.RequestKeyframe(media.Base)
			}
			frame := camera.Next()[media.Base]
			keyframe := bytes.HasPrefix(frame.Data, []byte{0, 0, 0, 1, 0x67}) // a sequence parameter set
			if clip.Codec == media.VP8 {
				keyframe = frame.Data[0]&1 == 0
				file = binary.LittleEndian.AppendUint32(file, uint32(len(frame.Data)))
				file = binary.LittleEndian.AppendUint64(file, uint64(n))
			}
			if keyframe != frame.Keyframe {
				t.Fatalf("%v frame %d: Keyframe is %v, but its bytes say %v", clip.Codec, n, frame.Keyframe, keyframe)
			}
			file = append(file, frame.Data...)
		}
		ffmpeg := exec.Command("ffmpeg", "-v", "error", "-i", "pipe:0", "-fps_mode", "passthrough", "-f", "rawvideo", "pipe:1")
		var complaint bytes.Buffer
		ffmpeg.Stdin, ffmpeg.Stderr = bytes.NewReader(file), &complaint
		pictures, err := ffmpeg.Output()
		base := footage.Formats[media.Base]
		if got := len(pictures) / (base.Width * base.Height * 3 / 2); err != nil || complaint.Len() > 0 || got != frames {
			t.Errorf("%v: decoded %d of %d frames: %v %s", clip.Codec, got, frames, err, &complaint)
		}
	}
}
