package recording

import (
	"bytes"
	"io"
	"os/exec"
	"testing"

	"github.com/steadycast/steadycast/client"
)

// slicedFrame returns an H.264 keyframe whose SPS is more than the parser can read.
func slicedFrame(ms, slices int) client.Frame {
	f := frame(ms, uint32(ms), true)
	f.Codec, f.Data = client.H264, append([]byte("\x00\x00\x00\x01\x67\x42\xc0\x1f\x00\x00\x01\x68\xce"), bytes.Repeat([]byte("\x00\x00\x01\x65\x88"), slices)...)
	return f
}

func TestAnSPSThatWeCannotReadIsLeftToThePlayer(t *testing.T) {
	if err := NewWriter(io.Discard).Write(slicedFrame(1, 1)); err != nil {
		t.Error(err)
	}
}

// Encoders for RTP often cut a picture into slices that each fit a packet. A relay forwards those, and browsers play them.
func TestAnH264FrameOfManySlicesIsSaved(t *testing.T) {
	ffmpeg := func(in []byte, args ...string) []byte {
		command := exec.Command("ffmpeg", append([]string{"-v", "error", "-xerror"}, args...)...)
		command.Stdin = bytes.NewReader(in)
		out, err := command.Output()
		if err != nil {
			t.Fatalf("ffmpeg %v: %v", args, err)
		}
		return out
	}
	f := slicedFrame(1, 0)
	f.Data = ffmpeg(nil, "-f", "lavfi", "-i", "testsrc2=size=1280x720,noise=alls=20", "-frames:v", "1", "-c:v", "libx264", "-profile:v", "baseline",
		"-tune", "zerolatency", "-b:v", "3500k", "-maxrate", "3500k", "-bufsize", "900k", "-x264-params", "slice-max-size=600", "-f", "h264", "-")
	units := bytes.Count(f.Data, []byte{0, 0, 1})
	if units <= 50 {
		t.Fatalf("the encoder made only %d units", units)
	}
	var file bytes.Buffer
	w := NewWriter(&file)
	if err := w.Write(f); err != nil {
		t.Fatalf("a keyframe of %d bytes in %d units ends the recording: %v", len(f.Data), units, err)
	}
	w.Flush()
	if sent, saved := ffmpeg(f.Data, "-f", "h264", "-i", "-", "-f", "rawvideo", "-"), ffmpeg(file.Bytes(), "-i", "-", "-f", "rawvideo", "-"); len(sent) == 0 || !bytes.Equal(sent, saved) {
		t.Error("the picture that was saved is not the one that was sent")
	}
}
