package web_test

import (
	"bytes"
	"image"
	"image/color"
	"image/png"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/steadycast/steadycast/client"
	"github.com/steadycast/steadycast/internal/protocol/token"
	"github.com/steadycast/steadycast/lab/testcard"
)

// cards is a publisher whose frames carry its number and their own, and which knows when it captured each.
type cards struct {
	*client.Publisher
	holder   string
	basis    client.Basis
	captured sync.Map // a time.Time for each testcard.Label's Stamp
}

// publishCards sends "mast" in three layers of VP8, with keyframes only on request, or in one of H.264.
func publishCards(relays []relay, number int, holder string, basis client.Basis, h264 [][]byte) *cards {
	t := relays[0].t
	signed, err := relays[0].signer.Sign(holder, token.Everything, time.Now().Add(time.Hour))
	must(t, err)
	var encoders [3]testcard.Encoder
	var asked [3]atomic.Bool
	config := client.PublishConfig{Camera: "mast", Token: signed, Basis: basis, Codec: client.VP8, Layers: 3, OnKeyframeRequest: func(layer int) { asked[layer].Store(true) }}
	if h264 != nil {
		config.Codec, config.Layers = client.H264, 1
	}
	for _, r := range relays {
		config.Relays = append(config.Relays, r.url)
	}
	c := &cards{holder: holder, basis: basis}
	c.Publisher, err = client.Publish(config)
	must(t, err)
	t.Cleanup(c.Close)
	go func() {
		n := 0
		for captured := range time.Tick(time.Second / 30) {
			c.captured.Store(uint32(n), captured)
			for layer := range config.Layers {
				frame := client.Frame{Layer: layer, Captured: captured}
				if h264 != nil {
					frame.Keyframe, frame.Data = n%h264Period == 0, h264[n%len(h264)]
				} else {
					frame.Keyframe = asked[layer].Swap(false) || n == 0
					frame.Data = encoders[layer].Encode(testcard.Label{Camera: number, Layer: layer, Stamp: uint32(n)}, frame.Keyframe, 1200<<layer)
				}
				if c.Write(frame) != nil {
					return
				}
			}
			n++
		}
	}()
	return c
}

const h264Period = 10

// h264Cards returns a minute of a camera's cards, as access units.
func h264Cards(t *testing.T, camera int) [][]byte {
	var cells []byte
	for n := range 1800 {
		card := testcard.Ideal(testcard.Label{Camera: camera, Stamp: uint32(n)}, n)
		for i := range 20 * 12 {
			cells = append(cells, card(i%20, i/20))
		}
	}
	ffmpeg := exec.CommandContext(t.Context(), "ffmpeg", "-v", "error", "-f", "rawvideo", "-pix_fmt", "gray", "-s", "20x12", "-r", "30", "-i", "-",
		"-vf", "scale=320:192:flags=neighbor,crop=320:180:0:0", "-pix_fmt", "yuv420p", "-c:v", "libx264", "-preset", "ultrafast", "-tune", "zerolatency",
		"-x264-params", "aud=1:keyint=10:scenecut=0:repeat-headers=1", "-f", "h264", "-")
	ffmpeg.Stdin, ffmpeg.Stderr = bytes.NewReader(cells), t.Output()
	stream, err := ffmpeg.Output()
	must(t, err)
	units := bytes.Split(stream, []byte{0, 0, 0, 1, 9})[1:]
	for i := range units {
		units[i] = units[i][1:] // the rest of the delimiter
	}
	return units
}

type greyImage struct{ image.Image }

func (g greyImage) Size() (int, int)    { return g.Bounds().Dx(), g.Bounds().Dy() }
func (g greyImage) Grey(x, y int) uint8 { return color.GrayModel.Convert(g.At(x, y)).(color.Gray).Y }

// readCard returns the label in a PNG, which must be intact.
func readCard(t *testing.T, file []byte) testcard.Label {
	t.Helper()
	picture, err := png.Decode(bytes.NewReader(file))
	must(t, err)
	reading, found := new(testcard.Reader).Read(greyImage{picture})
	if !found || !reading.Intact {
		t.Fatalf("the picture is no whole card: found %v, intact %v", found, reading.Intact)
	}
	return reading.Label
}
