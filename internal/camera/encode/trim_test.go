package encode

import (
	"log/slog"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
)

// Each picture waits for the frame of the one before, so the test needs no clock.
func TestARunningEncoderFollowsItsBitrate(t *testing.T) {
	t.Parallel()
	const width, height, fps = 320, 180, 30
	layer := Layer{Lines: height, FPS: fps, Bitrate: 400 * units.Kbps}
	raw := testkit.Must(exec.Command("ffmpeg", "-f", "lavfi", "-i", "testsrc2=size=320x180:rate=30:duration=8,format=yuv420p", "-f", "rawvideo", "-").Output())
	pictures := slices.Collect(slices.Chunk(raw, width*height*3/2))

	var rate units.Bitrate
	var buffers Buffers
	frames := make(chan client.Frame, 1)
	settings := Settings{Codec: client.VP8, Ladder: Ladder{layer}, Bitrate: func(int) int { return int(rate) }, Log: slog.New(slog.DiscardHandler)}
	layers := new(Encoders).StartLayers(t.Context(), settings, settings.Ladder, width, height, fps, func(f client.Frame) { frames <- f })
	defer layers.Close()

	n := 0
	encodeSecond := func() (made units.Bytes) {
		for range fps {
			p := Picture{Pixels: buffers.Free(len(pictures[n])), Width: width, Height: height, Stamp: time.Duration(n) * time.Second / fps, Captured: time.Now()}
			copy(p.Pixels.I420, pictures[n])
			layers.Offer(p, true)
			select {
			case f := <-frames:
				if f.Keyframe != (n == 0) || !f.Captured.Equal(p.Captured) {
					t.Fatalf("frame %d: keyframe %v, and dated %v after its picture", n, f.Keyframe, f.Captured.Sub(p.Captured))
				}
				made += units.Bytes(len(f.Data))
			case <-time.After(2 * EncoderPatience):
				t.Fatalf("picture %d made no frame", n)
			}
			n++
		}
		return made
	}
	for _, rate = range []units.Bitrate{layer.Bitrate, 160 * units.Kbps, 280 * units.Kbps, layer.Bitrate} {
		encodeSecond()
		if made := encodeSecond().Over(time.Second); made < rate.Times(0.8) || made > rate.Times(1.1) {
			t.Errorf("set to %v, it made %v", rate, made)
		}
	}
}
