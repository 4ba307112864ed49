package encode

import (
	"bytes"
	"log/slog"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
	"github.com/steadycast/steadycast/internal/camera/container"
)

// A hover is a camera over fine detail that pans, rests, is asked for a keyframe, and pans again. Times are in pictures.
const (
	hoverWidth, hoverHeight, hoverFPS         = 640, 360, 15
	restsAt, keyframeAt, movesAt, hoverLength = 30, 110, 190, 220
	hoverStated, hoverTrimmed                 = 300 * units.Kbps, 150 * units.Kbps
)

func hoverPicture(n int) []byte {
	const grain, speed = 4, 7
	left := speed * (min(n, restsAt) + max(n-movesAt, 0))
	picture := bytes.Repeat([]byte{128}, hoverWidth*hoverHeight*3/2)
	for i := range hoverWidth * hoverHeight {
		x, y := i%hoverWidth+left, i/hoverWidth
		picture[i] = byte(100 + rand.NewPCG(uint64(x/grain), uint64(y/grain)<<32).Uint64()%50)
	}
	return picture
}

// encodeHover returns its frames. Each picture waits for the frame of the one before, so it needs no clock.
func encodeHover(t *testing.T, thin func() bool) (made [][]byte) {
	t.Helper()
	var camera Encoders
	var buffers Buffers
	frames := make(chan client.Frame, 1)
	settings := Settings{
		Codec: client.VP8, Ladder: Ladder{{Lines: hoverHeight, FPS: hoverFPS, Bitrate: hoverStated}},
		Bitrate: func(int) int { return int(hoverTrimmed) }, Thin: thin, Log: slog.New(slog.DiscardHandler),
	}
	layers := camera.StartLayers(t.Context(), settings, settings.Ladder, hoverWidth, hoverHeight, hoverFPS, func(f client.Frame) { frames <- f })
	defer layers.Close()
	for n := range hoverLength {
		p := Picture{Pixels: buffers.Free(hoverWidth * hoverHeight * 3 / 2), Width: hoverWidth, Height: hoverHeight, Stamp: time.Duration(n) * time.Second / hoverFPS}
		copy(p.Pixels.I420, hoverPicture(n))
		if n == keyframeAt {
			camera.RequestKeyframe(0)
		}
		p.Captured, layers.encoders[0].overshoot.excess = time.Now(), 0
		layers.Offer(p, true)
		select {
		case f := <-frames:
			if f.Keyframe != (n == 0 || n == keyframeAt) {
				t.Fatalf("frame %d: keyframe %v", n, f.Keyframe)
			}
			made = append(made, f.Data)
		case <-time.After(2 * EncoderPatience):
			t.Fatalf("picture %d made no frame", n)
		}
	}
	return made
}

// longestQueue returns the longest wait, from the rest on, at a link with room for the stated rate.
func longestQueue(frames [][]byte) (longest time.Duration) {
	var queue time.Duration
	for _, frame := range frames[restsAt:] {
		queue = max(queue-time.Second/hoverFPS, 0) + hoverStated.TimeFor(units.Bytes(len(frame)))
		longest = max(longest, queue)
	}
	return longest
}

// restingPSNR returns that of the last picture before the camera moves again, in decibels.
func restingPSNR(frames [][]byte) float64 {
	var stream bytes.Buffer
	header := container.IVFHeader("VP80", hoverWidth, hoverHeight)
	for n, frame := range frames[keyframeAt:movesAt] {
		container.WriteIVF(&stream, header, int64(n*container.TicksPerSecond/hoverFPS), frame)
		header = nil
	}
	decoder := exec.Command("ffmpeg", "-i", "-", "-fps_mode", "passthrough", "-f", "rawvideo", "-")
	decoder.Stdin = &stream
	raw, want := testkit.Must(decoder.Output()), hoverPicture(restsAt)
	var squares float64
	for i, level := range raw[len(raw)-len(want):][:hoverWidth*hoverHeight] {
		off := float64(level) - float64(want[i])
		squares += off * off
	}
	return 10 * math.Log10(255*255*hoverWidth*hoverHeight/squares)
}

func TestAStillSceneMakesNoOutsizeFrameForAThinUplink(t *testing.T) {
	t.Parallel()
	plain, thin := encodeHover(t, nil), encodeHover(t, func() bool { return true })
	t.Logf("queue %v for %v, PSNR %.1f for %.1f", longestQueue(thin), longestQueue(plain), restingPSNR(thin), restingPSNR(plain))
	const freezes = 300 * time.Millisecond
	if queue := longestQueue(plain); queue < freezes {
		t.Errorf("the scene is too easy: libvpx by itself queues only %v", queue)
	}
	if queue := longestQueue(thin); queue >= freezes {
		t.Errorf("its frames queue for %v", queue)
	}
	if got, want := restingPSNR(thin), restingPSNR(plain); got < want-3 { // libvpx's cyclic refresh, which a region of interest turns off, polishes beyond the least quantiser
		t.Errorf("the still picture ends at %.1f dB, and at %.1f if it is refined all at once", got, want)
	}
	if roomy := encodeHover(t, func() bool { return false }); !slices.EqualFunc(roomy, plain, bytes.Equal) {
		t.Error("on an uplink with room, the filters change the frames")
	}
}

func TestAHoverFreezesNoLinkThatJustCarriesItsLayer(t *testing.T) {
	if t.Parallel(); testkit.KnownBug(t, "a viewer waits") {
		return
	}
	var sizes []units.Bytes
	for _, frame := range encodeHover(t, func() bool { return false }) {
		sizes = append(sizes, units.Bytes(len(frame)))
	}
	if gap := longestGap(Layer{FPS: hoverFPS, Bitrate: hoverStated}, sizes); gap > freeze {
		t.Errorf("a viewer waits %v for a frame", gap)
	}
}
