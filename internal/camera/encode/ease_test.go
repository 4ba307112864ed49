package encode

import (
	"fmt"
	"io"
	"log/slog"
	"os/exec"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/base/testkit"
	"github.com/steadycast/steadycast/internal/base/units"
)

// encodeFlight returns the sizes of a layer's frames of a flight along a pipeline, with keyframes where they are asked for.
// Each picture waits for the frame of the one before, so it needs no clock. Those that the layer would leave out are not made.
func encodeFlight(t *testing.T, codec client.Codec, layer Layer, sourceRate float64, pictures int, asks func(n int) bool) (sizes []units.Bytes) {
	t.Helper()
	width, height := layer.LongSide(), layer.Lines
	flight := exec.CommandContext(t.Context(), "ffmpeg", "-stream_loop", "-1", "-threads", "1", "-i", "../../../lab/footage/pipeline/layer2-take0.ivf", "-filter_threads", "1",
		"-vf", fmt.Sprintf("fps=%d,scale=%d:%d,noise=c0s=4:c0f=t", layer.FPS, width, height), "-frames:v", fmt.Sprint(pictures), "-f", "rawvideo", "-")
	raw := testkit.Must(flight.StdoutPipe())
	testkit.Must(0, flight.Start())
	t.Cleanup(func() { flight.Wait() })

	var camera Encoders
	var buffers Buffers
	frames := make(chan client.Frame, 1)
	settings := Settings{Codec: codec, Ladder: Ladder{layer}, Thin: func() bool { return false }, Log: slog.New(slog.DiscardHandler)}
	layers := camera.StartLayers(t.Context(), settings, settings.Ladder, width, height, sourceRate, func(f client.Frame) { frames <- f })
	defer layers.Close()
	for n := range pictures {
		p := Picture{Pixels: buffers.Free(width * height * 3 / 2), Width: width, Height: height, Stamp: time.Duration(n) * time.Second / time.Duration(layer.FPS)}
		testkit.Must(io.ReadFull(raw, p.Pixels.I420))
		if asks(n) {
			camera.RequestKeyframe(0)
		}
		p.Captured, layers.encoders[0].overshoot.excess = time.Now(), 0 // so that no picture is left out
		layers.Offer(p, true)
		select {
		case f := <-frames:
			sizes = append(sizes, units.Bytes(len(f.Data)))
		case <-time.After(4 * EncoderPatience):
			t.Fatalf("picture %d made no frame", n)
		}
	}
	return sizes
}

// safeGap leaves a quarter of a freeze for jitter, and for footage with more detail than this.
const safeGap = freeze * 3 / 4

// longestGap returns that between two frames, beyond a link with a fifth more room for payload than the layer's rate.
func longestGap(layer Layer, sizes []units.Bytes) (longest time.Duration) {
	var last time.Duration
	for n, size := range sizes {
		arrives := max(last, time.Duration(n)*time.Second/time.Duration(layer.FPS)) + layer.Bitrate.Times(1.2).TimeFor(size)
		longest, last = max(longest, arrives-last), arrives
	}
	return longest
}

func rateOf(layer Layer, sizes []units.Bytes) units.Bitrate {
	var total units.Bytes
	for _, size := range sizes {
		total += size
	}
	return total.Over(time.Duration(len(sizes)) * time.Second / time.Duration(layer.FPS))
}

// There is a keyframe on request, and then the periodic one, by when libvpx has come to rely on its mean quantiser.
func TestNoKeyframeFreezesALinkThatJustCarriesItsLayer(t *testing.T) {
	const asked = 30
	for _, c := range []struct {
		codec      client.Codec
		layer      Layer
		sourceRate float64
	}{
		{client.VP8, detail[0], 30}, {client.VP8, detail[1], 30}, {client.VP8, motion[0], 30}, {client.VP8, detail[0], 15},
		{client.H264, detail[0], 30}, {client.H264, detail[1], 30}, {client.H264, detail[0], 15},
	} {
		t.Run(fmt.Sprint(c.codec, " ", Ladder{c.layer}, " of ", c.sourceRate), func(t *testing.T) {
			pictures := asked + (int(KeyframeEvery.Seconds())+1)*c.layer.FPS
			sizes := encodeFlight(t, c.codec, c.layer, c.sourceRate, pictures, func(n int) bool { return n == asked })
			gap, rate := longestGap(c.layer, sizes), rateOf(c.layer, sizes)
			t.Logf("the longest gap is %v, at %v", gap, rate)
			if gap > safeGap || rate > c.layer.Bitrate.Times(bitrateMargin) {
				t.Error("a viewer would freeze")
			}
			if c.codec == client.VP8 && rate < c.layer.Bitrate.Times(0.9) {
				t.Error("it leaves bits unused")
			}
		})
	}
}

func TestKeyframesTwiceASecondKeepToTheBitrate(t *testing.T) {
	layer := detail[0]
	sizes := encodeFlight(t, client.VP8, layer, mostFPS, 200, func(n int) bool { return n%8 == 0 })
	if gap, rate := longestGap(layer, sizes), rateOf(layer, sizes); gap > safeGap || rate > layer.Bitrate.Times(bitrateMargin) {
		t.Errorf("the longest gap is %v, at %v", gap, rate)
	}
}
